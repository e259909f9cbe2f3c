# A stopped stand-in failed the ledger or mark of an open run's span that had ranges which had not begun

Status: fixed

**Found by** a model, while it fixed [the case of begun ranges](stopped-stand-in-hides-a-home.md).

**How it showed.** With a group stopped, a span got `NO_MAJORITY` if that group was the stand-in of a range in it whose home had neither an event of it nor a ruling on it.
So did a span of over 4,096 rounds, or of over 16 ranges in a slot whose first numbers were skipped, at a home that had a new owner. A stopped home did the same to ranges that nobody had been given.

**Cause.** The home can't tell such a range from one that the stand-in holds.

**Fix.** The client asks the judges (`SpanHolders`). A stand-in has nothing where the referee has not ruled AWAY, and a home nothing where neither judge has ruled HOME. The question makes no ruling, so a wide span costs a run none of its stand-ins.
The judges and the serving group each say for how many rounds they can answer, and take turns until the span ends. A judge that may have lost rulings answers for none.

Closed runs and blocks' ledgers are [a bug of their own](stopped-stand-in-hides-skipped-ranges.md).

**Cost.** A span within one range that has not begun takes two more round trips.

**Tests.** In `StoppedPartnerScenarioTest`: `aHomeCountsARangeThatHasNotBegunWithoutItsStandIn`, `soDoesAStandInWithoutItsHome`, and the three after them, in which the stopped group is needed.
