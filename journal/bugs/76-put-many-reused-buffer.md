# 76. Python's `put_many` saves the wrong bytes from a generator that reuses its buffer

Status: fixed

**Found by** the connectors tester, a model.

**How it showed.** A generator filled one `bytearray` for each fragment. Every key got the last value, and `SAVED`.

**Cause.** `put_command` collected views of the whole iterable before it copied any.

**Fix.** Each buffer is copied as it is yielded, by the function that the writer uses. C++ takes a vector of views, and Java a single array, so neither has the case.

**Cost.** One more copy of each value that isn't `bytes`, in `put_many` and `send_batch`.

**Test.** `test_a_batch_holds_what_a_reused_buffer_held_at_each_yield` in `test_link.py`.
