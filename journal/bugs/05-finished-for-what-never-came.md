# 5. `FINISHED` for a fragment that was never stored

Status: open

**Found by** an audit of the known limits, and shown on real processes by the record tester, a model.

**How it showed.** Late events of an open run got `FINISHED`, with the buffer 1% full. So did an event that never came, between the ends of a closed and emptied run.

**Cause.** A group merges a run's finished numbers into spans once they take 256 KiB, whatever room the node has. A retired run keeps only its lowest and highest number.
A number in a span gets the same answer as one that is known to have finished.

**What is left.** No fix has been tried yet. It has two parts: merge only when the room is needed, and give a number in a span a refusal of its own, which the summary counts as a loss.
The second changes the protocol, the gateway and every library.

**Tests.** `SpanMergerTest.anEventThatNeverCameIsNotCalledFinished`, marked as expected to fail.
