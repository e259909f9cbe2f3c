# A former cluster can confirm a put if the client's seeds were long silent before they were formed anew

Status: open

Harm: wrong answer

Meanwhile: Stop every node of the former cluster before you form the new one, or restart the clients.

**Found by** the lead, a model, when one more random draw in the client made `SeedCheckTest.seedsThatWereSilentAreStillHeardOnceFormedAnew` fail. It was seen only against fake nodes.

**How it shows.** All of a client's seeds are frozen for 4 s, and then formed anew, while other nodes of the former cluster go on. The seeds' handshakes take 300 ms. The client's next put gets `SAVED` from the former cluster, and not `WRONG_CLUSTER`. After a silence of 2.2 s it depends on the client's random numbers, so the older test passes by its seed.

**Likely cause.** A seed that has missed a round gets only 250 ms, unless it is shaking hands. Once one of its handshakes has stalled, a later one no longer counts as that.

**A wrong guess.** The test was first taken for wrong, as forming anew while a round still held. Waiting that round out made it fail too.

**Not tried.** A longer wait for such seeds, which would hold bursts up while they stay frozen.

**Test.** `SeedCheckTest.soAreThoseThatWereSilentForLonger`, which is expected to fail.
