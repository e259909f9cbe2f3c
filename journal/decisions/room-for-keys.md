# A batch takes the room for its keys first

**Problem.** A gateway without memory for a batch's keys [refused it as `NO_MAJORITY`](../bugs/flood-gets-no-majority.md), since it couldn't ask an owner whether it was a retry. That file has the earlier tries.

**Decision.** A command's header counts its words. So at its first word a put takes 736 bytes for each fragment, and gives back at its end what it didn't need. Without that room it waits in one queue, and its connection isn't read.

| Readouts × batches × fragments × bytes | 0.9.1 | Now |
|---|---|---|
| 16 × 24 × 4,096 × 4 | 28% `NO_MAJORITY`, in 3.5 s | All saved, in 3.6 s |
| 100 × 4 × 4,096 × 4 | Not run | All saved, in 3.8 s |
| 400 × 2 × 4,096 × 4 | Not run | All saved, in 10.8 s |
| 64 × 24 × 512 × 2,000 | 27% saved, 26% `FULL OVERLOADED`, 47% `NO_MAJORITY` | 55% saved, 45% `FULL OVERLOADED` |

Each is one run, with three nodes, the gateway and the readouts on four cores. The gateway's peak stayed under 480 MiB.

**What the plain idea missed.** These were reasoned, not measured.

- Netty's decoder can't stop inside a buffer, and its pieces of small fragments take many times their bytes. So `Inlet` holds raw bytes, and cuts them at lines once memory is half used. Until then it passes whole buffers.
- Waiting connections hold their last read. At 256 KiB, 540 of them would fill the budget and wait for each other. So reads shrink to 32 KiB.
- Waiting keys fill whatever they may. With their former 16 MiB of the reserve they would have shut out claims for as long as a flood lasts, so they get 6 MiB.
- A header alone books 3 MB. While others wait, a holder that sends under 256 KiB in 2 s is closed. 400 connections that sent only a header still held other batches up for about 20 s, so now [a batch books only after its first 8 KiB](../bugs/headers-hold-batches-up.md), and reads shrink to 24 KiB.
