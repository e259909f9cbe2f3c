# A C++ writer that is made during the exit loses fragments in silence

Status: fixed

**Found by** a tester of the fixes, a model. 0.6.0 has it too.

**How it showed.** Of 14,791 puts that returned, 907 were saved, with exit code 0 and nothing printed.

**Cause,** as read in the code. Only the writers that existed when the exit began knew of it.

**Fix.** That is now the library's state, so any later put waits for its outcome.

**Tests.** `a_writer_that_is_made_during_the_exit_waits_for_its_outcomes` in `ending_test.cpp`. It was seen to fail with the fix taken out.
