# A flipped bit passes the hash, and a read returns bytes that nobody sent

Status: fixed

**Found by** the simulator, with seeds 1820059 and 9109321. A tester of seeds, a model, traced the second and showed it on real processes.

**How it showed.** Three nodes saved 120 values of 32 bytes that begin with `b8fe6c3923a44bbe`. One bit of their byte 15 was flipped on one disk. 40 of 120 reads then gave the wrong bytes, with no error, and the node reported no damage.

Seed 1820059 is the same bug. The put of 1/5963779/0 was one of the simulator's forged values, and got `SAVED` at 6,536 ms. `BIT_ROT` struck n0 at 6,614, and a read failed the check at 8,810. Byte 9 had become `04`:

    sent  b8fe6c3923a44bbe 0000000000000001 000000000b05041e 0000000000000000
    read  b8fe6c3923a44bbe 0004000000000001 000000000b05041e 0000000000000000

With another first word in the forged values and nothing else changed, the seed passed. The `NO_MAJORITY` of the put's first try and its trigger type, which the first report named, had no part in it.

**Cause.** XXH3 alone judged a copy: in reads, the scrubber, repair, dumps and the client. From 17 to 240 bytes it multiplies pairs of words, each mixed with a word of its public secret. A word that equals the secret's so hides its partner. Random data has one with a chance of about 2^-64 at each place.

**Fix.** From level 15 on, a value's [checksum](../decisions/checksums.md) is half its XXH3 and its CRC32C, from the readout to the worker. A copy that was saved earlier must also match its keyed fingerprint, or in a dropped put its entry's CRC.
A replay now compares two files' values by SHA-256, and an archiver knows an event that it has stored by a CRC too.

A copy from before format 14 has nothing but its XXH3, so nothing better can judge it. One of level 14 is checked by XXH3 alone while it is in its node's memory.

**Cost.** No bytes, and [a CRC at each check](../decisions/checksums.md#what-it-costs).

**Tests.** `ChecksumTest`, `BlindSpotTest` and `DroppedPutsScenarioTest.aDumpMarksOneWithAFlippedBitThatXxh3IsBlindTo`. The simulator's `ROTTEN_PAYLOAD` now aims at the hidden word, where it had always flipped the first byte.
