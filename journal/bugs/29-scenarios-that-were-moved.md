# 29. Scenarios whose timing or set-up was moved after they failed

Status: fixed

**Found by** an audit of the known limits, by a model. The checker, a model that wrote none of the changes, ran the old forms on today's nodes, over several seeds.

| Commit | Test | The old form today | Verdict |
|---|---|---|---|
| `64c4c69a` | `RunControlScenarioTest` retries after 14 s, not 15 | Passes 15 of 15, since deleted events borrow free room | Was weaker. **Restored** |
| `64c4c69a` | `StoppedGroupsScenarioTest` waits for a rise, where it asked once | Fails 5 of 6. Its question at 2.5 s is answered at 3.26 s by some clients, and `STOPPED` is right from 3 s | The old test was wrong. As strict: no rise in all 2.5 s |
| `1eb4622c` | `MembershipScenarioTest` waits until the wiped node has rejoined | Fails 2 of 6, both times as the controller began to grow before it knew of the wipe | The old assertion was wrong there, but the race was dropped. **Restored as a second case,** which demands that the machine never has two votes. It passes 15 of 15 |
| `ef9357a2` | `FailoverModel` counts fewer rejections | Passes 3 of 3 | As strict. The one kind left out tells a former owner of the new term, and the figure is of new owners' appends |
| `fcc2d78e`, `52e8c61c` | `BusyScenarioTest` holds the busy time to the time that has passed | Its limit was 22,000 ms | Stricter: the limit comes to 22,750 ms |
| `b1a34fce` | `HeldBackScenarioTest` fills to 90%, not until the signal rises | Not run | The old test was wrong, as below. The assertions are the same |

**A seed's luck.** `BusyScenarioTest.halfBuiltEventsDoNotHoldAnObedientTriggerForEver` had the same mistake as the last of these. On a disk of 2.5 MB, the fill steps by 2 or 3% at once, which the forecast takes for fast growth.
So the signal rises anywhere from 84% to 91%. If that is under 85% it falls again, as the manual says. Nothing then holds the trigger, and rightly no event is given up. But the test's trigger never resumed.

It passed on seeds 1 to 159, three of them at exactly 85%. With a put every 60 ms, not 200, seed 3 of the first eight failed in that way. The trigger now resumes, and the events must still be given up within 35 s of the last rise.
That passes on 25 of 25 seeds at 60 ms, and the test runs both paces.
