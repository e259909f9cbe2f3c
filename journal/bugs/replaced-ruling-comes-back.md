# A range gets two holders if a restored disk brings back a ruling that was never committed

Status: open

Harm: wrong answer

Meanwhile: If a disk may have been rolled back, close the open runs before you declare another node lost.

**Found by** a fixer, a model, while arguing that [lost rulings](one-range-has-two-holders.md) are harmless now.

**How it shows.** A stand-in's disk is copied while it alone has an AWAY. A new owner replaces that with a HOME, and the home saves events. The copy is restored, and the only other disk with the HOME is declared lost.
The group now commits the AWAY, and takes other values for the home's keys. It takes two failed disks of three, and was shown only in the simulator.

**Cause.** After a give-up, the last entries of the best log are committed like any others, though the witness may have replaced them.

**What was tried,** on paper. No guest follows such an AWAY, so the group could drop it. But every replica applies it before the entry that shows the give-up.
Refusing all AWAY ranges that have no guest yet is safe. It would lose those ranges after every power cut that kills a node while a stand-in is at work.

Then a *pledge* was built, in two ways. A stand-in proposes an AWAY only on a range for which it has applied one, and no later owner rules HOME there on its own. Both ways passed the test below, and both were undone.

- **After the referee's ruling.** That makes three commits in a row. Beside a killed node, slow nodes saved nothing for 6 s in `LateRulingsScenarioTest`, which allows 5 s.
- **While the referee rules.** That costs no time, but a later owner must ask the referee, and one that has given a witness up says nothing for the rest of the run.
  A tester, a model, cut the power of seven real nodes and declared one lost. Some ranges then refused puts for good, which is worse than this bug.

Not built: keep an AWAY in doubt until a later entry of an owner that had applied it, and drop such a one at a give-up. The home may have heard of it by then, so it would have to unlearn a ruling.

**Test.** `ForgottenRulingScenarioTest.norDoesAStandInThatGetsAReplacedAwayBack` is expected to fail.
