# Python saves memory addresses for an array of objects

Status: fixed

**Found by** a tester of sites' habits, a model.

**How it showed.** A readout put three pulses of uneven length, as a NumPy array of dtype `object`. It was answered `SAVED`, and 24 bytes of addresses were stored in place of 2,060 of samples. A filter's result fared alike.

**Cause.** Such an array is a contiguous buffer like any other. Only its format says that the items are pointers.

**Fix.** Fragments and results pass one check, which raises `TypeError` for any pointer in the format: objects, also as a record's field, and the pointers, strings and functions of `ctypes`.
The format alone was not enough. A cast view shows only bytes, so its source is checked. `ctypes` leaves out unions' fields, inherited ones, and before Python 3.12 packed ones, so its types are walked.
An address in an array of integers can't be told from data.

**Test.** `test_buffers.py`. All its 41 buffers were taken before.
