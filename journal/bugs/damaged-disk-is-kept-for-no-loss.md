# A damaged disk was kept for a loss that never was

Status: fixed

**Found by** the simulator, with seed 9111162 on `a0c91769`. A tester, a model, traced it.

**How it showed.** A group gave up a witness, which is a fork in its log. A voter followed, and its log was then damaged just before that change of term. It stayed out until an operator emptied it, and said that it might have events that its group lacked. It had none.

**Cause.** The node asks whether a fork has left out what it knows to be committed. It took the index from the intact entries beyond the damage, but the term from the log before it. No such entry ever existed, so the fork seemed to have left it out.
A term that is too early could also hide a true loss, of a later term at an index before the fork. That was only reasoned.

**Fix.** Each entry beyond the damage gives its commit with its own term, which is that of the owner who knew of the commit. An owner from the fork on has the fork in its log, so it knows of nothing that the fork left out. The replayed log's own commit is checked as well.

The first patch took the term of the entry at the committed index. That still kept the disk if the damage had taken that very entry.

**Cost.** An owner's term may be later than that of the entry that it knows to be committed. If the group has gone on without all of that owner's entries, the disk is kept, which errs on the safe side.

**Test.** `WitnessScenarioTest.aDiskThatFollowedTheForkAndIsDamagedBeforeItRejoinsEmpty`.
