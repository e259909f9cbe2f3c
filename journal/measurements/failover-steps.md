# What each step of a failover gains, in a model

**Problem.** The changes of [the urgent thing first](../decisions/urgent-first.md) ran together on separate machines, which doesn't say what each is worth.

**These are a model's figures, not a cluster's.** Six real nodes run in the simulator, with two groups each, and pay 50 µs a frame and 0.15 µs a byte.
There are 40 readouts and 6 workers, and a range is 640 kB. The rate rises from 400 events/s to 1,300, and a node freezes 1 to 1.5 s later.
The burst goes on for 2.5 s more. Each row turns one change off with a throwaway patch, on seeds 1 to 6. The model is not among the tests yet.

Times are the mean and the worst of the six runs, and counts are their sum. The first time ends when the last of the node's groups has elected an
owner, so it leaves out the first entry's commit. A false election is one in any other group of events, and not a planned handover.

| Turned off | Until elected, s | Longest put, s | False elections | Appends rejected | MB of entries to the lost node | Fragments sent twice to one node |
|---|---|---|---|---|---|---|
| Nothing | 0.33 / 0.34 | 1.40 / 1.89 | 0 | 0 | 0.0 | 0 |
| Short turns | 1.45 / 1.92 | 3.36 / 3.57 | 8 | 1 | 0.4 | 0 |
| The order of classes: one queue for all links | 0.96 / 1.50 | 2.66 / 3.52 | 0 | 3 | 1.1 | 0 |
| Standing when a shorter log asks | 0.36 / 0.46 | 1.36 / 1.68 | 0 | 0 | 0.0 | 0 |
| Log positions in votes | 0.33 / 0.34 | 1.38 / 1.83 | 0 | 9 | 0.0 | 0 |
| Counting the lost owner as silent | 0.33 / 0.34 | 1.39 / 1.82 | 0 | 0 | 7.5 | 0 |
| Announced owners | 0.32 / 0.38 | 2.54 / 3.20 | 0 | 1 | 0.6 | 0 |
| Held puts | 0.34 / 0.41 | 1.46 / 2.19 | 0 | 0 | 0.0 | 2328 |
| `LeaderSilence` | 0.33 / 0.34 | 1.40 / 1.89 | 0 | 0 | 0.0 | 0 |

In no run was a put unsaved, or an event given to workers twice.

- **Short turns and the order of classes give most of the gain,** and neither is enough alone. Only long turns brought false elections.
- **Announcements shorten the put,** not the election. The row may overstate them: the clients still expected announcements, and so asked seldom.
- **Standing when a shorter log asks** saved 115 ms of the election on one seed, 40 on another, and next to nothing on four.
- **Log positions, the silent owner and held puts each remove the step that they were made for,** but gain no time that six seeds can show.
  Without held puts the longest put was 0.6 s longer on one seed, and 0.55 s shorter on another.
- **`LeaderSilence` gains nothing here:** every figure is the same without it. This model has no stolen time. In `FlowModel`'s `STARVED`, where machines stop
  for 0.1 to 0.4 s now and then, there were 123% more elections without it, and 61% more time short of a copy, over 12 seeds. So it stays.
