# A range got two holders if a restored disk brought back a ruling that was never committed

Status: fixed

**Found by** a fixer, a model, while arguing that [lost rulings](one-range-has-two-holders.md) are harmless now.

**How it showed.** A stand-in's disk is copied while it alone has an AWAY. A new owner replaces that with a HOME, and the home saves events. The copy is restored, and the only other disk with the HOME is declared lost.
The group then committed the AWAY, and took other values for the home's keys. It takes two failed disks of three, and was shown only in the simulator.

**Cause.** After a give-up, the last entries of the best log are committed like any others, though the witness may have replaced them.

**Fix.** On the referee's AWAY, a stand-in first commits a *pledge*, and proposes its own AWAY only once it has applied that. Any owner that finds a pledge follows it with the AWAY, so no HOME replaces one.
A pledge that a restored disk brings back gives no right, and after a give-up it is followed by a HOME.

**What failed.** To save a commit, the pledge was first landed as one that commits while the referee rules. A later owner then had to ask the referee, and one that has given a witness up says nothing for the rest of the run.
A tester, a model, cut the power of seven real nodes and declared one lost, and some ranges refused puts for good.

**A wrong guess** had led to that. With the extra commit, one case of `LateRulingsScenarioTest` stalled for 6 s, where 5 s are allowed. But that case varies widely: over six seeds its longest stall was 1.3 to 3.7 s with the pledge, and 1.4 to 5.5 s without.

**What was rejected,** on paper. Dropping the AWAY: every replica applies it before the entry that shows the give-up. Refusing AWAY ranges that have no guest yet: that loses them after every power cut that kills a node while a stand-in is at work.

**Cost.** A span that goes to a stand-in takes one more entry and one more commit. Disk format 13.

**Tests.** `ForgottenRulingScenarioTest.norDoesAStandInThatGetsAReplacedAwayBack`, and `aNewOwnerKeepsAPledgeThoughTheHomeIsFitAgain`, in which the referee is stopped.
