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

Seeds that combined them with the other features failed in two ways, and in both the simulator was wrong.

- The checker gave a head start to an event that was still waiting out its `--claim-after`. It now leaves such runs to a scenario, and allows for holds.
- The operator resumed a run only once its hold was acknowledged, which a group that is lost for good prevents. The hold was in force in the other groups, as `UNKNOWN` allows.

**What the farm's features cost a run that uses none.** In four alternating runs of `main.json`, the servers took 2.92, 3.22, 2.66 and 2.99 ms an event at `8874d6d2`, and 3.08, 2.88, 2.85 and 3.13 at `d6fb079f`.
The medians differ by 0.8%, far less than the runs do. [An earlier trial](../measurements/server-speed-0.12.md) at twice the rate gave 5%.
