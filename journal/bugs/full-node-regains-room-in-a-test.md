# The test of keeps that wait for room lost its full buffer

Status: fixed

**Found by** a model that ran the tests on busy cores.

**How it showed.** `WorkerScenariosTest.keepsThatWaitForRoomKeepTheirClaims` failed about once in ten runs, because no keep waited.

**Cause.** The set-up stopped once new events had been refused for 3 s, which leaves a node at the very edge. A trace of a failure showed a full group take eight keeps,
then go back to taking new events, and so take the other sixteen. A node's room moves by whole segments as late copies are made and garbage is collected. The trace doesn't show which it was.

**Wrong guesses.** That some group wasn't full. And that a worker sent all keeps in one message, which holds only four.

**Fix.** The set-up also uses up the reserves, which leaves the owner over two segments short of room for new events. The assertions and times are the same.

**Test.** In each of 30 traced runs on busy cores, sixteen keeps waited. Before, one run of twelve had none.
