# A running gateway serves no new program once its seed is dead

Status: fixed

**Found by** the libraries' tester, a model.

**How it shows.** The first readout went on, but a new filter got 0 of 3,100 events, and a new writer lost all its fragments.

**Cause.** Each of a gateway's clients first dialled when it got a program, and then knew only the seeds.

**Fix.** Each client fetches the map as the gateway starts, and checks it every 10 s. Sharing one client's map was not chosen: it does nothing for a gateway that has had no program yet. The archiver and the page have one client each, which they use from the start.

**Test.** `LongLivedGatewayTest.itServesItsFirstProgramsAfterTheDeathOfItsOnlySeed`.
