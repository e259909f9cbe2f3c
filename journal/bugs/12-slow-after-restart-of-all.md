# 12. Puts were slow for over 10 s after a restart of all nodes

Status: fixed

**Found by** an audit of the known limits, in the record of [that restart on 30 machines](../decisions/restart-of-all.md).

**How it showed.** Puts were refused or slow until 13.3 s after the last node listened. The target is 10 s.

**Cause.** Cold nodes must shake hands with every client, and work off the puts that readouts held, beside the new ones. The 13 false elections of that run are not explained.

**An attempt.** The model's calls were counted. Once puts are late, each batch draws two comparisons, one at each of its slot's groups, and about one ping or question about the owner. That is four calls in place of one, so the nodes never catch up.
The client was changed to leave the comparisons out. These are the puts that ended unsaved from 10 to 12 s after the start, while 16,000 were made:

| Client | Unsaved |
|---|--:|
| As it is | 16,024 |
| Asks the other group only if the owner is silent | 13,426 |
| Compares no batch that is in flight | 14,884 |
| Both | 7,686 |

None ended the collapse, and none was kept. The first question is how a range leaves a hung owner, and the second is how an overloaded one learns what to shed.

**Fix.** [Clients no longer ask a slow node ever more](../decisions/needless-calls.md), and a backlog has one message for each range. The model is normal after 8 or 9 s.
**It has not been measured again on machines,** and the false elections remain unexplained.

**Tests.** `StallScenarioTest.putsAreNormalTenSecondsAfterARestartOfAll`. The model has no handshakes or cold code, so each frame costs 700 µs instead. Before the fix, puts still ran out their 5 s when it ended.
