# 79. With several groups stopped, writers give up their oldest fragments

Status: fixed

**Found by** the connectors tester, a model.

**How it showed.** With two of three nodes dead, Python gave up all of its oldest 1,000 fragments, and C++ over half.

**Causes.** A writer emptied one stopped group before it touched the next. It also began as soon as one group was known to be stopped, while newer fragments were still on their way.

**Fix.** Each group's fragments are kept in the order of their puts, and the newest of all stopped groups goes first. Nothing is given up while more than the missing room is undecided:
unsent, in flight, or waiting for a group that has no owner but isn't stopped yet. Java gives up the oldest by design.

**What failed.** The first try left out the groups that aren't stopped yet. One group's probe is always the first to hear `STOPPED`, and it lost its whole range of 64 events.

**Cost.** With a full buffer, a put may wait up to 3 s more for a second group's outage to be decided.

**Test.** `withSeveralGroupsStoppedTheNewestFragmentsAreGivenUp` in `StoppedGroupScenariosTest`.
