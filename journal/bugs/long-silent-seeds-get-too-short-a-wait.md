# A former cluster could confirm a put if the client's seeds had been silent before they were formed anew

Status: fixed

Harm: wrong answer

**Found by** the lead, a model, when one more random draw in the client made `SeedCheckTest.seedsThatWereSilentAreStillHeardOnceFormedAnew` fail. It was seen only against fake nodes. 0.17.0 has the same code.

**How it showed.** All of a client's seeds were frozen, and then formed anew, while other nodes of the former cluster went on. The client's next put got `SAVED` from the former cluster, and not `WRONG_CLUSTER`.

**Cause.** A seed that has missed a round is awaited for 250 ms, or while it shakes hands. After a longer handshake it had no time left to answer its ping, so a sweep that fell within that round trip ended the round without it.

**Fix.** A seed is awaited for 250 ms after it was last seen shaking hands. One that freezes just then holds calls up for that much longer.

**Wrong guesses.** That the test formed anew while a round still held: waiting longer failed too. And that an earlier, stalled handshake was to blame: a change of that cured nothing. For some minutes the draw was also taken out again, which only moved the luck, and made two marginal scenarios fail instead: `LightLoadScenarioTest` by one put in doubt, and a case of `StallScenarioTest` by 2.5%.

**Test.** `SeedCheckTest.soAreThoseThatWereSilentForLonger`, and the older case, which is unchanged.
