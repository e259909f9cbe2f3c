# After a neighbour's stalls, a former majority confirmed puts that a salvage had ruled out

Status: fixed

**Found by** the tester of flow control and repair, a model. It came with edb136b8, and was in no release.

**What failed.** Of three nodes C hung, and B stalled three times. B stalled again, A was cut off from C, and the operator salvaged on C. When the cut healed and B woke, A and B answered `SAVED` for 957 puts that no read found, and for 60 if C answered at once.

**Cause, as read.** A took B's silence for one of its usual stalls, so it asked nobody whether it had missed a salvage, and vouched for B. It also stayed an owner for up to 20 s, with puts that B's first acknowledgement confirmed.

**Wrong guess.** That undoing the excuse in `ReturnCheck` would do. Two runs still lost 322 and 23 puts.

**Fix.** The commit is undone, and three runs of three then lose nothing. The cost is that [its stall](events-go-unclaimed-beside-a-stalling-node.md) is open again. [A race](woken-node-takes-a-timeout-for-a-refusal.md) with the same harm is older, and stays.

**Test.** Only the tester's script, on real processes. The simulator missed this, and has yet to be taught the case.
