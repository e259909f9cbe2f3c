# The native hash leaves its folder behind

Status: fixed

**Found by** an independent tester, a model.

**How it showed.** After 20 minutes of tests, a machine's temporary folder held twelve folders named `evbuf-xxh3*`, of up to 532 KB each.

**Cause.** A second after it connects, every program unpacks the library on a daemon thread, which then removes the folder. A program that ends meanwhile, even normally, cuts that short.

**Fix.** During the load, a shutdown hook waits for it. `deleteOnExit` was tried first, and failed the test.

**Test.** `NativeXxh3FolderTest`.
