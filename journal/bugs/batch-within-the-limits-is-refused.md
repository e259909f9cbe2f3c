# A batch within the stated limits is refused

Status: fixed

**Found by** the libraries' tester, a model.

**How it shows.** 4,096 fragments of 4,000 bytes got `INVALID`.

**Cause.** The gateway counted keys, and 32 bytes for each word, against the 16 MiB.

**Fix.** It counts only the words' own bytes, and allows 240 KiB more for keys.

**Test.** `ConnectionTest.theKeysOfAFullBatchDoNotCountAgainstItsSize`.
