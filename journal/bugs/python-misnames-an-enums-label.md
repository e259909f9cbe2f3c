# Python stores an enum's name as a label

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** A run that was opened with members of a `(str, Enum)` had the label `Key.BEAM=Beam.STABLE` for good.

**Cause.** An f-string joined key and value. [The fix for streams](python-misnames-an-enums-stream.md) had changed only how whole words are sent.

**Fix.** Both go through `word_of`, and no other f-string reaches a command with a caller's value. Two neighbours also guessed: any object that was no string held every stage, and a single partial stream was split into letters. C++ and Java take only strings.

**Test.** `test_a_runs_texts_are_sent_as_they_are_and_anything_else_is_refused` in `test_client.py`.
