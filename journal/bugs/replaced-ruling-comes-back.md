# A range got two holders if a restored disk brought back a ruling that was never committed

Status: fixed

**Found by** a fixer, a model, while arguing that [lost rulings](one-range-has-two-holders.md) are harmless now.

**How it showed.** A stand-in's disk is copied while it alone has an AWAY. A new owner replaces that with a HOME, and the home saves events. The copy is restored, and the only other disk with the HOME is declared lost.
The group then committed the AWAY, and took other values for the home's keys. It takes two failed disks of three, and was shown only in the simulator.

**Cause.** After a give-up, the last entries of the best log are committed like any others, though the witness may have replaced them.

**Fix.** A stand-in proposes an AWAY only on a range for which it has applied a *pledge*. Later owners follow the referee on a pledged range, so no HOME replaces an AWAY.
A pledge that a restored disk brings back gives no right, and after a give-up it binds nobody.

**What failed.** At first the pledge followed the referee's ruling, which made three commits in a row. Beside a killed node, slow nodes then saved nothing for 6 s. It now commits while the referee's ruling does.

**What was rejected,** on paper. Dropping the AWAY: every replica applies it before the entry that shows the give-up. Refusing AWAY ranges that have no guest yet: that loses them after every power cut that kills a node while a stand-in is at work.
Taking guests on the pledge alone: a give-up could then send their range home.

**Cost.** One more small entry for each span that a stand-in seeks. If its owner changes between a pledge and its ruling, those ranges wait for the referee. Disk format 13.

**Tests.** `ForgottenRulingScenarioTest.norDoesAStandInThatGetsAReplacedAwayBack` and `aNewOwnerKeepsAPledgeThoughTheHomeIsFitAgain`.
