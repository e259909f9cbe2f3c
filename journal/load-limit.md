# The load generator says when it is the limit

**Problem.** Offered more than it could make, the benchmark hung and ignored SIGTERM. It did so with 20,000 events/s of tiny fragments, two cores and `-Xmx600m`.

**Cause.** Unanswered puts filled the heap, at about 200 bytes each besides the value. The parallel collector then ran one full collection after another, of 220 to 400 ms,
and threw no `OutOfMemoryError`. With its adaptive sizing off it hardly grew the heap either: it stayed at 2.2 of the 4 GB allowed.

| Tried | Result |
|---|---|
| Stop once a collection leaves the old generation 90% full (`LoadLimit`, in history) | Passed its test, and still hung at 40,000 events/s of `steady`. By then no thread gets to run |
| Count the unanswered bytes, and stop at three quarters of the room left after the set-up (`HeapLimit`) | Chosen |

A generator that is short of processor is stopped too (`LagLimit`), but only after 10 s behind the trigger. So a machine that froze once still gives a report.
SIGTERM in an overload now ends it in 12 s, for which the clients wait for their unanswered puts.

## What it carries

Single runs of 15 s on 12 nodes, on one host of 32 AMD EPYC cores with files in memory.

| Workload | Clients' CPU an event | Send lag, p99 | |
|---|---|---|---|
| `small` without its kill: 40,000 events/s, and twice that in the burst | 147 µs | 9 ms | `ok` |
| The same, with a histogram of waits for each thread | 130 µs, or under 6 cores | 4 ms | `ok` |
| `steady` at 30,000 events/s | 348 µs | 586 ms | The nodes shed 59% of the puts. No thread of the readouts or workers took over half a core |

In a profile of the Java code, the benchmark's own is a fifth to a quarter of the load's process. The rest is the client library.
