# Sparing an unfit node the payloads that can wait

**Problem.** On 30 two-core machines, `starved-30` left 27,000 to 143,000 of 19 million puts unsaved. Relief added load: each handover, and each silent follower, made all of a group's copies urgent.
So a starved node was sent every payload, and asked for old ones, just as it gave its groups up.

A throwaway trial on those machines showed what each half gains by itself. Each figure is one run.

| Build | Unsaved puts | Put p99, ms |
|---|---|---|
| 0.9.1 | 27,101; 142,582; 65,490 | 2,011; 3,664; 2,249 |
| A starved node hands all groups over at once | 25,961 | 745 |
| It gets and serves no copy that can wait, and no claims | 20,442 | 1,577 |
| Both | 13; 2,470; 15,280 | 475; 540; 495 |

## The rules

| | Before | Now |
|---|---|---|
| Chooses every follower | A repair, a change of members, a zone that is out, a handover, a silent follower | The first three |
| Makes a fetch urgent | Those five, owning the group, having no owner | The same three. The rest make copies due, but for a handover |
| Keeps a follower a spare | One rule for a zone that is out, another for an overfull node | One order: fit, unfit, overfull, out. A follower is spared while earlier ones make a majority |
| Lets a node take part in a fetch | One test for the fetcher, another for the source | One for both |
| Ends a copy's wait | It became a repair at 60 s | It is overdue at 45 s. At 60 s it still becomes a repair |

That is one constant more. In a backlog a permanently slow node's oldest lacking copy stays at 44.4 to 45.0 s, since it fetches only what is overdue.
Making it a repair at 45 s would instead bring the node its whole backlog at once.

**Cost.** These rules left one copy for up to 45 s after a holder's death, so [a last copy is urgent again](../bugs/last-copy-waits-for-room.md). It can still wait that long if either end is unfit and has no room to spare.

## By itself, in the model

`FlowModel`, seed by seed. "Before" is `7d4d3dd2`, which already hands groups over at once and chooses an unfit follower last.

| Case | Figure | Before | After |
|---|---|---|---|
| `THIEVES`, seeds 3 and 4 | Put p99, ms | 406, 459 | 386, 383 |
| | Longest put, ms | 1,016, 917 | 1,185, 1,024 |
| `KILL`, seeds 1 to 4 | Put p99, ms | 389, 493, 413, 455 | 370, 493, 439, 409 |
| | Longest put, ms | 1,154, 593, 584, 552 | 493, 695, 594, 539 |
| | CPU for an event, µs | 3,532, 3,622, 3,615, 3,545 | 3,412, 3,537, 3,504, 3,432 |

Only the 3% of CPU after a kill is clear of the noise. Neither case has a backlog, so few copies are there to put off.

## What failed

- **Putting repairs off too.** A new replica on a slow disk was then not filled for 45 s, and `fiveReplicasThatLoseTwoDisksStillSaveOnThree` failed. A repair now gets an unfit node's room to spare, and a learner is always chosen. A distant learner seems to have no room, so a learner's fetches never wait.
- **The age of the oldest copy was rough.** A kept event goes to the head of the queue, and hid the age of those behind it. The deadline needs the true one.
- **`SlowCollectionScenarioTest` no longer outran its slow disk,** which now skips the copies of short-lived events. Earlier garbage, twenty times the rate and slow syncs didn't outrun it either. A backlog of 54 s does.

A source that is skipped may hold the only copy. So the others' denials then don't count toward `DAMAGED`.

## Checking

`CopyDeadline` demands every copy on disk within 60 s, where the simulator used to allow 70. `UnfitCopiesScenarioTest` applies it to a node that stays starved, and `PlantedBugTest` removes the deadline.
That bug escaped a first checker, which looked once a second: the copy then came as a repair, just after 60 s.
