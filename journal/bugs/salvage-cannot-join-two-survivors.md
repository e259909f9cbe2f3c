# Salvage can't keep what two survivors hold, if the newer can't fit both

Status: fixed

**Found by** the salvage fixer, a model, as what [its fix](salvage-into-a-full-heir.md) can't do. The repair tester, a model, showed it on real processes.

**How it shows.** Two of five replicas survive. One is small, and was down while 3,200 fragments were saved. The other has those, but missed the last 100. Salvage refuses two groups as `FULL`, and says to stop either node.
Stopping the holder lost 774 fragments, and stopping the heir 40. Each of them had a copy on a running node.

**Cause.** A new generation begins as one replica, and all others discard theirs. Survivors can fetch payloads from each other, but not entries, so the one with room can't take the newer log.

**Tried.** The heir now fetches into its reserves, and gives way to a log that has all its puts. That leaves this case.

**Not done at first.** The holder would have to take the heir's state first, and keep its own payloads. Only an owner sends a state, so that needs a new exchange between nodes, which there was no time to verify.

**Fix.** [A salvage discards nothing](../decisions/salvage.md). The heir needs no room for the other's payloads: that one stays as a learner, and the heir serves them from it.

**Test.** `FullHeirScenarioTest.anHeirWithPutsOfItsOwnKeepsThoseAndTheHolders`. The earlier test asked for 32 fragments that neither survivor had, so its small heir now takes those puts itself.
