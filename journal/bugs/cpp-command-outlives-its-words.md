# C++ sends freed memory as a run's stages

Status: fixed

**Found by** the libraries' tester, a model.

**How it shows.** `open_run_with` got `INVALID` for the stages `hlt1,hlt2,calibration`.

**Cause.** `Command` only pointed to its words, and this one was a temporary.

**Fix.** `Command` encodes each word as it is added, and holds no pointer. Fragments are copied no more often than before.

**Test.** `SanitizedLibraryTest` runs the C++ tests under the address and undefined-behaviour sanitizers. Without the fix it reports the use after free.
