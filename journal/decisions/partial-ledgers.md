# Partial ledgers

One stopped group made `run show` and every ledger fail with no count at all, just when an operator wants one.

| Option | Verdict |
|---|---|
| A ledger with a list of the groups that it lacks | A program for 0.9.1 ignores the list, and takes the run for finished |
| A second call, or a flag | Safe, but it must be added to every client, and the operator waits for two deadlines |
| **The failure carries the counts** | The answer and the exit code stay. Its text reaches the gateway's clients with no change |

A partial ledger has no `begun` and no `finishedThrough`, as either would be wrong. It comes only at the call's deadline, since a group may be electing.
