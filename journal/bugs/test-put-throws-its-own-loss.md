# A test of the C++ writer's endings failed now and then

Status: fixed

**Found by** a model that repeated the tests on four busy cores. It failed 2 of 50 runs of `ending_test`, and 11 of 300 runs of this case alone.

**How it showed.** `a_loss_that_nobody_catches_ends_the_program_at_once` saw its child exit with 1 and print `CONFLICT event 1`, where it expected an abort.

**Cause.** The test was wrong. Its gateway refused the fragment at once. A put wakes the writer's thread, and then throws the losses that are known. If the scheduler held it up in between, it threw its own fragment's loss. The test's `main` caught that, so the `flush` that was meant to throw never ran.

**Fix.** The gateway answers only once the put has returned, as it does in `writer_test`. The checks are the same.

**Test.** The case passed 300 of 300 runs under the same load. With threads held up at random for up to 15 ms after each wake-up, the old form failed 29 of 200 runs, and the new one none.
