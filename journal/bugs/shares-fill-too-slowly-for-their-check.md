# A seed's shares don't fill in time for their check

Status: open

Harm: test

**Found by** the simulator, in one of 21,353 fresh seeds at `4657921c`. All others passed, as did 7,067 at `152f4367`, which has the same product code.

    tools/simulate --trace 54018395

**How it shows.** `FullBufferDrain` gives up after 120 s with "the buffer never fills". No promise had been broken by then.

**Cause.** Probably the test's load; the trace was only skimmed. Its readout had 330 puts saved and 5,278 refused as `FULL`, and some groups still had room at the end.
The check waits for three rounds without a saved put, and each round of repeats takes over a second.

**Test.** Only the seed, which any change deals anew.
