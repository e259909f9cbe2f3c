# A new node at a witness's address ended the wait for it

Status: fixed

**Found** as a lead by a model that read the code, and shown on real processes by the core tester and the operator tester, both models.

**How it showed.** One disk was rolled back. The other holder was intact, but an empty node ran at its address, as when a service starts before its disk
is mounted. Scans at once succeeded with 100 of 400 saved fragments. When the holder returned, no "two histories" was reported, and healthy nodes crashed.

**Cause.** A node answered `Gone` for any other identity that was sought at its address. And `Gone` excused a witness without a change of era, so terms and indexes were used twice.

**Fix.** Only a node itself can say that it distrusts its disk. That counts as giving it up, so it starts a new era, and ends when the node is heard again.

**Cost.** A power cut that costs a disk now takes `declare-lost`, even if the machine comes back on an empty one. The status gives the old identity's id.

**Tests.** `RestartScenarioTest.aPowerCutThatCostsADiskTakesTheCommandThatTheStatusNames`, `RestartWaitTest.itWaitsForAVoterThatItsOwnLogHasForgotten`.
