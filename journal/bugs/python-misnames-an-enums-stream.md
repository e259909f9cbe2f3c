# Python keeps events in the wrong stream

Status: fixed

**Found by** the libraries' tester, a model.

**How it shows.** Keeps with a member of `class Stream(str, Enum)` went to `Stream.MUONS`, and the archiver of `muons` got none.

**Cause.** Each word went through `str`, which also made a name of `None` or any other object.

**Fix.** A string is sent as its own characters, and an integer as its digits. Anything else but bytes raises `TypeError`.

**Test.** `test_a_name_is_sent_as_its_text_and_anything_else_is_refused` in `test_worker.py`.
