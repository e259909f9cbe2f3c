# C++ misses a new password after a change of folder

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** A readout with a relative `EVBUF_PASSWORD_FILE` called `chdir`. Once the credentials had been replaced, its fragments were `DENIED`.

**Cause.** The file is read at each dial, and the old password stays while it is missing. [Only the authority's file](endless-timeout-and-relative-ca-file.md) had been made absolute.

**Fix.** Both are.

**Test.** `relative_files_outlast_a_change_of_folder` in `client_test.cpp`.
