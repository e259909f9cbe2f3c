# Needless calls

**Problem.** On a saturated machine a small call costs a node about as much as a put of 13 KB. So calls that grow with an overload turn a shortage into a collapse.

## The roll call of readouts

While 30 s of puts would fill it, a node asked each readout five times a second [how far it was behind](../bugs/stalls-outrun-the-signal.md). That is 2,000 answers a second from 400 readouts. [Taking it out](intake.md#fifteen-machines) gave 14% more whole events, in one pair of runs.

| Option | Verdict |
|---|---|
| Go by incomplete events, and never ask | It can't work if all readouts are behind one gateway. A frozen one and a trigger that has stopped look alike, and only one may raise the signal |
| Readouts say when they come to rest | With wide ranges a link is quiet for seconds while its readout puts elsewhere, so each would need a heartbeat |
| **A put counts as an answer, and a quiet link is asked once it could hide half of the room left** | Chosen |

So a readout that puts is never asked, unless the room left lasts under about 2.5 s. When a trigger stops, each node asks each readout about once.

A link that its readout had left was told from a silent readout by names, and by neighbours that asked *all* their readouts and vouched for them in every packet. Now a client gives a number at the start of each link, and the neighbours ask just the client that is missed (`LagRelay`).
That ends two cases of [a bug](../bugs/lagging-readout-outruns-the-signal.md). It is weaker in one: if writers leave a silent gateway for another, the first now counts for its 30 s, where their names used to clear it.

**The intake does not replace it.** With `LateReadouts` hearing of no put, 9 of the 30 cases of `SignalsLeadScenarioTest` fail, and 6 of the 11 of `SilentReadoutScenarioTest`. Among them are `itAllowsForWhatIsTriggeredWhileAllDisksStall` and `andWhileAReadoutIsCutOff`.
Credit bounds what a readout sends, but not what its trigger gives it meanwhile, and a frozen one tells of no backlog. So the busy signal comes too late for a small buffer, and the class stays.

## Questions to a slow node

On 15 machines, after a kill and a freeze, a node got 1,200 puts a second. Beside them came 300 to 600 comparisons, 200 to 330 questions about owners, 170 to 200 about its own groups, and 120 about its peers.
The model of [a restart of all nodes](../bugs/12-slow-after-restart-of-all.md) shows why. It has nine nodes, 40 readouts and 700 µs a frame. A late comparison made its group count as held up, which drew an inquiry at the stand-in for each batch. Those were late too, and so on.

| Before | Now |
|---|---|
| Any late call but a put held its group up | Only one that the node has read, as a later answer on the link shows |
| Any frame from a node allowed another ping, after as little as 80 ms | One at a time |
| A client complained of a silent owner to each follower of each group, twice a second | The complaint goes with its question to one peer, and the owner counts distinct clients |
| Replicas were asked about a late owner every 2 s | Only if it is unknown, or its link has failed |
| An owner was asked whether it still had a stuck group | It says so |
| An inquiry went on until the range was ruled | It ends when the batch's own group answers again |
| A batch was compared at 80% of its time | Not while it is unread |
| A small batch waited for more of its range only on slow nodes | Also while its group lacks an owner, for 120 ms |
| All clients noted refusals at one node, and reported them each second | At any node, and every 5 s while they go on |

These are all clients' calls in a second, as the mean of the third to sixth after the start. Each is one run, and shedding changed in between.

| Build | Inquiries | Comparisons | About owners | Pings | Normal after |
|---|--:|--:|--:|--:|--:|
| `fcd81cc8` | 1,060 | 760 | 870 | 540 | Never: nothing was saved |
| With the first six rows | 4 | 565 | 6 | 120 | Over 14 s |
| `76f333c6`, with seven | 2 | 120 | 2 | 110 | Over 14 s |
| With all, and 120 ms on slow nodes too | Under 5 | Under 50 | Under 5 | 70 | 8 to 9 s, at 680 to 720 µs |

**What failed.**

- No inquiries at all, as a bound on what they still cost, gave 13 s. So the cure was fewer put messages.
- Waiting 120 ms on slow nodes too, in place of 48, made 10 of 60 failovers in `FailoverModel` miss their bounds, against 4. Without it the restart is normal after 8 s as well.
- The builds in the table also let a node that was slow when last heard be quiet for longer. Without that, 3 of the 60 missed, which is within the noise, and it was dropped.
- Not asking a replica whose greeting is on its way changed nothing.
- Comparing no batch in flight left a repeat unanswered behind a stuck entry.
- Asking less often about a node that no peer hears saved under a third of those questions. It also failed `SeedCheckTest.seedsThatWereSilentAreStillHeardOnceFormedAnew`, for a reason that is untraced, and was dropped.

**What is left.** A starved node that stays silent for seconds still draws redials, detours and inquiries. A batch that is still held at 80% of its time has its own comparison. Each client asks a peer about each dead node once a second.
A readout looks at each node's link once a second, without a message, and at no group that has no calls.
