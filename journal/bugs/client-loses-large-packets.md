# A client whose path to one node loses large packets stays cut off from its groups

Status: fixed

**Found by** the core's tester, a model. [An earlier fix](10-few-clients-cut-off.md) had named it as a limit, but no manual did.

**How it showed.** One readout's packets above 1,500 bytes to one of three nodes were lost. A third of its puts ended in `UNKNOWN` for as long as that lasted, though a full cut of the path cost 3 s.
With the node's large packets to the only filter lost, the farm fell behind.

**Cause.** The client hung up on the stalled link and dialled again. The handshake and the greeting passed, so the node counted as heard, and the search for a detour began anew each time.
The trial of a direct link was a ping too.

**Fix.** For 10 s after a link has gone silent, each new one begins with a probe of 10 KB, which the node answers with as much (`Request.Probe`). TCP delivers nothing past a lost packet, so on such a path the link is silent
from its start, and all that handles a cut handles this. A detour, and the direct link that is to end one, must answer the probe too.

**What failed.** At first only a link on which the node had been heard raised the doubt. A worker whose first reply was the large one then lost 2 s more, and its read timed out.

**Why the doubt ends.** A client with such paths to all nodes finds no detour. It may make small calls only, as a trigger does, and must not stay cut off after one stall.

**Cost.** One new request and reply, in client version 6. 10 KB each way for a link that follows a silent one, and every 5 s beside a detour. A client with such paths to all nodes waits for up to 12 s after a stall, even with small calls.

**Tests.** `SmallPacketsOnlyScenarioTest`. All its cases failed before, except `aReadoutWithNoBetterPathGoesOnWithSmallPutsAfterACut`, which guards the end of the doubt.
