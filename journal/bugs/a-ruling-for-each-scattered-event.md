# A flood of hashed or sparse event numbers collapsed a healthy cluster

Status: fixed

**Found by** the tester of the fixes for room and stand-ins, a model. It came with the fix for [far numbers](far-numbers-end-stand-ins.md), and was in no release.

**How it showed.** Eight writers put batches of 2,000 hashed numbers to seven nodes. One put was saved, where 0.14.0 saved 418,000, and another run's puts failed too. Numbers that rose a million apart did the same.

**Cause.** Each event took a ruling of its own, with its messages and its commit. That cost had been taken for moderate without a trial, and the test that guarded against it had been replaced.

**Fix.** A slot may seek 64 such rulings at once, and ten a second. Beyond that, all rounds that wait share one wide ruling, one at a time (`ScatteredRounds`). The same load then had 966,000 puts saved, and none refused.

**Tests.** `StandInScenarioTest.aFloodOfScatteredNumbersTakesFewRulings`, and `hashedNumbersAreSoonAllRuled`, which is back.
