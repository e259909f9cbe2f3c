# A full buffer stops, as two nodes' last reserves wear away

Status: open

**Found by** seed 13003959, at `2af78177`. It replays only there.

**How it shows.** Four nodes of 47 segments fill with half-built events, and none restarts. Two end up overfull, so a group that has both can't do without them. One has no room to grant,
and the buffer stops though readouts offer their lowest events. No loss was reported.

**Cause.** Not yet known. On that node `roomWithReserveBytes` was 83 kB when ordinary puts were cut off, with 758 kB of late copies due. It ended at -66 kB, though its payloads grew by only 37 kB.
A guess, untested: late copies are charged without the ends of segments that they leave, and thin garbage takes the rest.

**Test.** None yet.
