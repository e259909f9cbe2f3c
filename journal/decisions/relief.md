# Relieving an overwhelmed owner

**Problem.** On [500 nodes](../measurements/five-hundred-nodes.md), puts waited over 2 s in 9 of 12 bursts. A node that freezes costs a put about 1 s, but one that loses half its CPU costs 2 to 4.

Thirty separate machines show the same under *stress*: half of `halden-60` at `--scale 1.2`, with its kill and freeze. On every fourth node a real-time process
takes half of both cores, for 9 s in each 20. Each node logged its load twice a second. Some of these findings are from a first run at 1.25.

- **Workers return at the worst moment.** Their yield ended after 5 s, which is when a burst's last puts wait longest. One node with a wait of 2.9 s gave them 380 events in half a second.
- **Relief is late.** It takes two periods of 0.4 s at 2.5 times the usual wait, and then moves half the groups. The wait grows by a second each second meanwhile.
- **Receivers are at their cap.** Groups stay away for a minute, so the quick nodes hold 11 to 13, and take no more though they have room.
- **A saturated machine carries less.** Two fell to 10 to 20 MB/s, while their tunnel took more CPU than the node did. So an overshoot is slow to clear.
- **After a node's loss, a slow follower may be the only one.** Its owner then waits for it, and no handover helps.

## Each rule in the model

`FlowModel`'s case `STOLEN`, on 12 or 13 seeds. Changes are in percent, seed against seed, with their standard errors. The switches are in `e8c08d7`.

| Rule, alone | Longest in a burst | p99.9 | p99 | Changes of owner |
|---|--:|--:|--:|--:|
| Before, on seeds 1 to 12 | 1.65 s | 1.40 s | 0.78 s | 413 |
| A follower's window of 4 MB, not 16 | +8 ± 4 | +5 ± 4 | −1 ± 2 | +1 ± 5 |
| A follower's lag by its oldest entry | +2 ± 4 | +1 ± 4 | +2 ± 3 | −2 ± 4 |
| A late follower is replaced sooner | +8 ± 5 | +2 ± 6 | 0 ± 3 | −1 ± 6 |
| It is replaced when it reports a longer wait | +7 ± 5 | +2 ± 5 | +2 ± 3 | +7 ± 5 |
| Followers are chosen more by their speed | +8 ± 5 | +4 ± 5 | +1 ± 2 | +3 ± 5 |
| A spare's lag counts from the commit | +3 ± 2 | +2 ± 2 | 0 ± 1 | −1 ± 1 |
| A handover fetches no late copies | +9 ± 5 | +5 ± 5 | +2 ± 3 | −4 ± 5 |
| Workers always yield for 7.5 s | −2 ± 4 | −8 ± 4 | −10 ± 2 | −16 ± 6 |
| All groups go at once from a wait of 450 ms | −10 ± 7 | −9 ± 5 | −4 ± 3 | +71 ± 5 |
| Before, on seeds 13 to 25 | 1.71 s | 1.36 s | 0.78 s | 429 |
| **Workers yield for 7 s while the node is saturated** | −10 ± 4 | −14 ± 3 | −11 ± 2 | −18 ± 3 |

The first guess was that late followers are the cause, and no rule about them gained anything. Always yielding for longer costs 30% in claim order, and doing so only when saturated
costs 4 ± 5. **That rule is kept.** It has run on machines only together with others.

| With that rule, on seeds from 13 | Longest in a burst | p99.9 | p99 | Changes of owner |
|---|--:|--:|--:|--:|
| *At once:* all groups go from a wait of 500 ms | −24 ± 4 | −22 ± 3 | −14 ± 2 | +18 ± 2 |
| *Early:* and they may return after 5 s, and followers are replaced sooner | −27 ± 4 | −26 ± 4 | −19 ± 2 | +31 ± 4 |
| *Soft:* at once and early returns, and the limits on a receiver give way as the wait grows (`28fc9cf`) | −22 ± 4 | −21 ± 4 | −18 ± 2 | +20 ± 3 |

## Under stress, on machines

Each figure is one run. They come from three sets of machines, and vary widely on one set too.

| Rule | Longest put by the owners, s | A node's wait in bursts, p99, ms |
|---|---|---|
| Before | 4.1, 2.4 | 1,697, 987 |
| Early, in three slightly different forms | 3.7, 3.0, 3.1 | 783, 1,112, 668 |
| *Hard:* at once, but never to a node over its cap or lately relieved (`ae3dbfc`) | 5.3, 3.1, 3.2, 1.7 | 1,515, 894, 1,092, 659 |

In one run of "early" a group went round its three saturated members, and a put chased it for 3.7 s. "Hard" forbids that, but then an owner may find no receiver at all,
and its first run left 3,670 puts unsaved. "Soft" is meant to lie between them. It has not run on machines: the last three runs of "hard" were meant for it, and used the old build by mistake.

So no rule for handovers has yet shortened the longest put on machines, and none was changed.
