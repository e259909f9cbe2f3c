# 40. A healthy node is declared lost while the controller fails over

Status: fixed

**Found by** the tester of the operator's tools, a model. A mistaken `declare-lost` was being refused and repeated, while the controller's node froze for a second. The new controller accepted it.

**Cause.** A node that the new controller had not heard yet counted as silent.

**Fix.** The controller answers `NO_MAJORITY` until it has listened for 3 s. A node may take longer than that to find it, so the command first asks the node itself, and refuses if it answers.

**Cost.** An order that meets a new controller takes up to 3 s longer, and the command tries a second time for that. It waits up to a second for a silent node.

**Test.** `PlannerTest.aNewControllerListensForANodeBeforeItIsDeclaredLost`.
