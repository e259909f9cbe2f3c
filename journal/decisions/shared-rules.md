# One set of rules for the simulator and the benchmark

Both checked clients' answers, each with its own copy of the rules, and the copies had drifted. Only the simulator objected when a
filter got an event that an archiver had held, and it had its own constant for the shortest retry window.

| Option | Outcome |
|---|---|
| One history format and one checker | Not built. The simulator keeps every call and byte, and stops at the first wrong answer. The benchmark keeps about a bit for each ordinary claim, so that 200 shares can record 24 million events. Either format would cost the other its purpose |
| One set of rules over a view of each record | Chosen. The records and their formats didn't change |

`Rules`, in the `checker` module, sees a history as `ObservedClaim`s, `PutOutcome`s and a `HistoryClock`. It states the order of
tokens, fencing, what may follow a delete or a keep, the length of a lease, the retry window, what a read owes, and which values may
show or be missing. The clock carries the main difference between the two: the simulator knows the exact order of calls and doubts the
nodes' timers, and the benchmark doubts the order, by its shares' clock error.

## Left apart

| Rule | Where | Why |
|---|---|---|
| The cause of an incomplete event | Each has its own | The simulator checks the grant's stated reason. The benchmark's record has no reason, so it checks the time |
| One value for a key; answers to retries and conflicts | Each has its own | The simulator compares bytes and counts calls. The benchmark's readers and readouts compare with generated values as they record |
| Every event finishes | Each has its own | The simulator accepts a delete in doubt and checks the ledger. The benchmark wants an accepted delete, and an intact archive |
| Attempts, back-off, quarantine, a keep's result, ledgers | Simulator | They need every claim of an event, its reason, its result or calls that the benchmark doesn't record |
| Copies on disks, votes and terms | Simulator | They aren't visible to clients |
| Two ordinary claims of one event | Benchmark | Such a claim is one bit, with no token or time, so the rule is a count |

The audit uses none of this, so that a mistake in a shared rule can't hide a fault from all three.
