# A seed's shares didn't fill in time for their check

Status: fixed

**Found by** the simulator, in one of 21,353 fresh seeds at `4657921c`. All others passed, as did 7,067 at `152f4367`, which has the same product code.

    tools/simulate --trace 54018395

**How it shows.** `FullBufferDrain` gives up after 120 s with "the buffer never fills". No promise had been broken by then.

**Cause.** The check. Its readout holds 30 fragments, and 29 of them belonged to groups that were at their share. So each round of 1.6 s had one new put, which a group with room saved at once. Filling that group would have taken longer than the check waited.

**Fix.** The check fails if 120 s pass in which the buffer neither fills nor saves a put, as the drain after it always did.

**Test.** That seed passes at `2b8c9901` with only this change. Later changes have dealt it anew.
