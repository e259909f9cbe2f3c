# Giving up a damaged event deletes fragments that are intact again

Status: fixed

**Found by** the archive's tester, a model, on real processes.

**How it showed.** While `archive --give-up-damaged` searched an event, its readout repeated the rotten fragments, or the node with the good copies started. All 8 fragments could be read. The archiver deleted the event, and 2 or 3 were in no file.

**Cause.** `DamageFinder`'s verdict on a fragment was never looked at again, though the rest of the search, the file and its shipping came before the delete.

**Fix.** Once the file is durable, the archiver reads all the damaged fragments again, at once. It deletes the event only if each gets `DAMAGED`. Otherwise the event goes back, and is archived anew.

**A window remains.** The reads and the delete are separate calls. A fragment that is mended after its last read, and before the delete is applied, is still given up. That is usually within one deadline, 5 s, and longer on a slow link or in a failover. To close it, the owner would have to refuse the delete.

**Cost.** One more read of each damaged fragment, and a deadline for each event that is given up. An event that is only partly mended gets a second, fuller row in `_damaged`, and the manual's `read_events` yields only the first that it meets.

**Test.** `DamagedEventTest.aFragmentThatIsMendedAfterTheSearchIsNotGivenUp`.
