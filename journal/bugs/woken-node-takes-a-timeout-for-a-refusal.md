# A former majority can confirm puts after a salvage, if one of its nodes wakes from a hang

Status: open

Harm: loss

Meanwhile: After a salvage, restart a lost node that hangs, and don't let it wake.

**Found by** the tester of flow control and repair, a model. 0.17.0 has it too.

**When.** Of three nodes C is cut off, B hangs 5 s later, the operator salvages on C, and all return. In 3 of 12 runs A and B then answered `SAVED` for puts that no read found: 538, 418 and 26. The advice above follows from the likely cause, and wasn't tried.

**Likely cause, read and not shown.** `PeerLinks` notes a refusal for every link that never opened, also after a timeout. B's dial from before its hang times out as it wakes. So its `ReturnCheck` waits for C no longer, and it vouches for A.

**Not tried.** Counting only a real refusal, of a dial that began after the check did.

**Test.** None yet. The tester's script needs real processes and a network namespace.
