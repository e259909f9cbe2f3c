# C++ can't dial with TLS from a global's destructor

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** A writer that had to dial then saved none of 100 fragments, and blamed the certificate's file. After a gateway's restart it crashed.

**Cause.** OpenSSL cleans up in an exit function, which runs before the destructors of globals that were made earlier.

**Fix.** The library tells OpenSSL not to, as it is loaded.

**Cost.** OpenSSL's memory is left to the system at exit. A program that starts OpenSSL before it loads the library with `dlopen` must give `OPENSSL_INIT_NO_ATEXIT` itself.

**Test.** `a_globals_destructor_may_dial` in `client_test.cpp`. Without the fix it aborts with "can't read a certificate".
