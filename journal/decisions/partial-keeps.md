# A keep frees what its streams don't need

**The problem.** A stream of 600 results of 500 B wrote 49.9 MB, 166 times its bytes, and held as much in the buffer.

| Option | Why not |
|---|---|
| The archiver selects subdetectors | Frees nothing until then, and two archivers may disagree |
| Each keep lists its subdetectors | One wrong filter loses data unseen, and every verdict grows |
| **The run names what each stream needs** | Chosen: filters don't change, and every replica frees the same fragments as it applies the keep |

- **A freed fragment keeps its length and hash,** so a late retry still gets `SAVED` or `CONFLICT`. Its length is stored as a negative number, so every loop that passes over absent fragments passes over freed ones too.
- **A keep in doubt frees nothing.** A salvage applies entries that may never have committed, and another keep may have won.
- **Each file has only its own stream's part,** though the buffer holds what any of the event's streams needs. Otherwise an overlap with a full stream would bloat the small one.
- **The space comes back as a deleted event's does.** Where the needed fragments are scattered among freed ones, they are first copied forward.

In `PartialKeepScenarioTest` nodes of 2.5 MiB keep 5 MB of events with no archiver. In `SeveralRunsIT` an event of 300 KB gives a file of under 10 KB.
