# 84. The page and the status said false things

Status: fixed

**Found** by a tester who used the page as a shifter would, a model. What is left of it is in [a file of its own](84-false-status-left.md).
The fixes were tried in these tests, most of them on a model of the nodes' reports. The tester's own steps were not repeated.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Green while a worker claimed again and again, and finished nothing | A backlog was judged by the wait of the queue's head, which any claim ends | While none is finished, the number of ready and claimed events counts too. Counting only the ready ones missed a worker that takes them all, and so did waiting for claims to fail | `BlameTest.claimsThatKeepFailingHideNoBacklog`, `LiveClusterTest` |
| Events showed as 0 while a majority was frozen | Only owners count events | Counts are shown as unknown while any group has no owner | `StatusPageTest.countsThatNoOwnerGivesAreUnknown` |
| The farm or the readouts were blamed after a thaw | An outage was recognised only by its elections | Any node's word that groups were stopped counts, if puts paused | `BlameTest.neitherFarmNorReadoutsAreBlamedForAnOutage` |
| "25% of puts are refused", though none was | The share was of all groups | It is of the open runs' groups | `BlameTest.stoppedGroupsThatNoOpenRunUsesRefuseNoPuts` |
| Waiting groups had "all their replicas" | The page left them out of its sum | They count as stopped | `StatusPageTest.groupsThatWaitAfterARestartAreNotWhole` |
| A gap's costs went to an unrelated row | A freeze was not noticed, and any open episode was charged | A gap of over 6 s is a row, unless an episode spans it | `ConditionHistoryTest` |
| A row dated a second node's failure at the first's | A condition kept only its worst text | A later change of the nodes that are down begins a new row | `ConditionHistoryTest.aNodeThatFailsLaterIsNotDatedAtTheFirstOnesFailure` |
| Resends showed as refused fragments, in red | Nodes count refusals, and can't know of a later save | They are called refusals, and are not red | `StatusPageTest` |
| A run without workers was "the farm is too slow" | Only the sum of all runs was judged | A run that was never claimed from is named | `LiveClusterTest.namesARunThatTheFarmDoesNotClaim` |
| "Down or cut off" before `cluster init` | Every `NO_MAJORITY` was read so | The nodes' own reason is told | `LiveClusterTest.nodesBeforeTheirFirstClusterAreNotCalledDown` |
| An outage of all had 295 ms of dead time | Nodes that are down count nothing | Such a row says "at least" | `StatusPageTest` |
| "Nothing has gone wrong yet" after a restart | The first view had no rows | It has the file's | `StatusPageTest` |
| "0 quarantined" beside a quarantine | The figure is of events still held | It says so | `StatusPageTest` |
| A readout was silent while it was refused | Refusals aren't counted by subdetector | None is named while as many fragments are shed as events begin. Naming none at any shedding hid a readout that was really silent | `BlameTest.aReadoutWhoseFragmentsAreRefusedIsNotSilent` |
| A node was down when only the controller couldn't hear it | Only reports were read | A node that answers the status is `cut_off` | `RestartScenarioTest`, with a partition |

**Cost.** In a heavy overload, a readout that is really silent shows only by its stuck events.
