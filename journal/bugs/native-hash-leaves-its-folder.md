# The native hash leaves its folder behind

Status: open

**Found by** an independent tester, a model.

**How it showed.** After 20 minutes of tests, a machine's temporary folder held twelve folders named `evbuf-xxh3*`, of up to 532 KB each.

**Cause.** A second after it connects, every program unpacks the library on a daemon thread, which then removes the folder. A program that ends meanwhile, even normally, cuts that short.

**A way to fix it.** A shutdown hook that waits for the loader.

**Test.** `NativeXxh3FolderTest` is expected to fail.
