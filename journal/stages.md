# Stages, holds and kept spans

A second filter stage had to copy its events into another run, which was not atomic. Nothing could hold a run, or save a span from the filters.
These choices were reasoned, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| An event's state | Filling, waiting, claimed or gone, and a stage number. It fits the old checkpoint byte | A pair of states for each kind of worker |
| Results in a full buffer | A reserve for each stage | One for all: passes use it up, and then no keep can free any |
| A verdict without a result | It drops the earlier one | Carrying it on, which moves bytes between reserves unchecked |
| Where holds and spans live | The run's settings, which reach stand-ins and stopped groups as any change does | An order to each group, which a stopped one misses |
| A span's waiting events | They go past the filters | Only overruling deletes, which leaves them behind a hold or a dead farm |
| `--claim-after` | The back-off's timer, with the age counted from its end | Counting from the build, which looks like a backlog |
