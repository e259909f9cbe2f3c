# Each rule of flow control, turned off

**Problem.** Flow control had grown rule by rule, and most rules were never measured alone. The aim was to delete those that gain nothing, and to end
with about 50 constants. **That aim was missed by far: 175 are left, of 190.** Seven rules went. Most others showed a gain, guard a bound, or never acted in the model.

## The model

`FlowModel` runs real nodes and clients in the simulator. Eight nodes pay 50 µs a frame and 0.11 µs a byte, times 0.9 to 2 each. Twenty readouts put 800 events a second,
and twice that in two bursts of 2 s. A put's p99 is then about 0.6 s. Seven cases make the *usual* result: plain bursts, a late farm, a freeze, a kill,
machines that stop now and then (*starved*), a slow disk, and greedy clients. Others have no farm, a repair, or three *quick* nodes. The routing of claims also ran in `FarmModel`, on 10 to 60 nodes.

88 switches, which `a60ffe7` has, each turned one rule of `1e042bf` off, for 2,600 runs in all. Most had four seeds of each case that bears on them, the farms had two, and
doubtful ones had up to 24. A figure is the change in percent, as a geometric mean against the runs with every rule. Over the usual cases the noise is about
10 for waits, and 2 for CPU, calls and packets. So **"none" means no gain over a tenth**, and "idle" that the rule changed no run or nearly none.

The model has no tunnel, no limit on a disk's bytes, and no cost for handshakes, syncs or applying entries. A range trickles in over 0.1 s, where 400 readouts
bring it at once. A rule that is meant for those was kept whatever the model said.

## In the node

| Rule | It is for | Without it | So |
|---|---|---|---|
| Short turns | Urgent work | Put p50 +67, p99 +39 | Kept |
| A slice for puts | Puts on 400 links | Packets +5 | Kept: [a gain on machines](../decisions/urgent-first.md#what-went-wrong-on-the-way) |
| A slice for replies | A commit that answers 400 links | None with 20 or 40 | Kept, unproved |
| Workers yield | Bursts | Put p99 +21, claim wait p99 −61 | Kept |
| A waiting claim is turned away | Workers at a slow node | Claim wait p99 +29 | Kept |
| No room, no wakes | Claims in vain | Claim wait p50 +59, calls +6 | Kept |
| Room is squared | Nearly saturated nodes | None; claim wait p50 −16 | Kept: [it ran on machines](../decisions/one-measure-of-load.md), though not alone |
| Load counts unread links | Saturation | Claim wait p99 +12 | Kept |
| Load counts the mean | Gaps between ranges | Claim wait p99 −33 | Kept: [a gain on machines](../decisions/one-measure-of-load.md#gaps-are-no-room) |
| Load weighs messages by bytes | Large messages | **Better:** put p99 −12, claim wait p99 −34 | To try on machines |
| Load bounds one message's rise; counts the disk's backlog | A late sender; a slow disk | None; idle | Kept, unproved |
| Followers are chosen by load | Slow followers | **Better:** put p99 −13 | To try on machines |
| A late follower is replaced; stays suspect | A stall | Starved: terms +40; none | Kept; unproved |
| No change in mid-range; a preferred order; a follower for a late own disk | Sending twice; even shares; a stalled disk | None; none; idle | Kept, unproved |
| Handovers | Slow nodes | Put p99 +20 | Kept |
| A shedding node takes none; a margin for noise; a cap on groups | Groups that wander | Terms +95; +17; +13 | Kept |
| A second handover; slow returns; extra time for a transfer | Saturated nodes | None; idle; idle | Kept, unproved |
| `LeaderSilence` | Starved machines | Starved: terms +123 | Kept |
| Spares get entries in batches; bare ones count less | Messages | Packets +11; +3 | Kept |
| A spare's batch ends by size; before it leaves memory | A long turn; reads from the disk | None | Kept: the model charges for neither |
| A follower's window | Memory | Idle | Kept, and now the group's window |
| Rounds; waiting for the readouts; claims join them | Syncs and messages | Quick: packets +159; +53; +39 | Kept |
| A round ends once all readouts have sent | The wait | Quick: put p50 +14 to +28 | Kept |
| A quiet node makes no rounds | A caller that awaits each put | Such a put +7, but packets **−17** on small nodes | To try on machines |
| A round ends by size; gathered entries | Large ranges; syncs | Idle; quick: packets +11 | Kept |
| Late copies need room here | Bursts | No farm: put p99 +50 | Kept |
| ... and at the source; followers are asked first | The same | None | Kept, unproved |
| Late copies wait 30 s in a drain | The drain | No farm: CPU +13 | Kept |
| Fewer fetches with less room | A repair in a burst | Repair: put p99 +21 | Kept |
| The scrub needs room | The disk | Idle | Kept |
| Only as many wakes as events | Claim storms | Requests +91 to +3,900 | Kept |
| More wakes for events that stay | Busy workers | Claim wait p99 +20 | Kept |
| A woken worker gets its round trip | [Taking turns](../decisions/claim-routing.md#taking-turns) | None | Kept for `PROGRESS` |
| A woken worker gets 5 to 20 ms | The wait | Always 20: an idle farm waits 2 ms more, with a fifth fewer requests | **Deleted** |
| A claim ends with its range | Order | Order +500 | Kept |
| Referrals; their spacing | Order; links | On 60 nodes: order +19; requests +30 | Kept |
| Idle workers are referred too | The same | None | Kept, unproved |
| No referrals with 16 claims under way; or after a refusal | Saturated nodes | Idle: `WorkerQueue` refuses before they count | **Both deleted** |

## In the client

| Rule | It is for | Without it | So |
|---|---|---|---|
| The linger grows; a batch waits for its range; or for its busy group | Messages | Calls +10; +20; +4 | Kept |
| Lone puts skip the linger | A caller that awaits each | Such a put +11 | Kept |
| The oldest batch goes first; a stuck one frees its credit | Overloads; stopped groups | Idle; none | Kept for the promises |
| Pings follow the round trip, of puts; of claims | Slow nodes | Calls +14; +3 | Kept |
| A search starts by the round trip; after 0.2 s; ever more slowly; at one follower | Questions in an election | None | Kept, unproved with hundreds of readouts |
| Announcements are awaited | The same | Starved: terms +65 | Kept |
| Calls without payload back off less | Their wait | None | **Deleted** |
| A node that refused a claim is left alone | A busy loop | None | Kept |
| A shorter such pause after an empty claim | The wait | Idle | **Deleted** |
| A claim names the age that it expects | Order | Order +84 to +300 | Kept |
| ... by the freshest offers only | Empty claims | Order −34, requests +8 | **Deleted** |
| Each node is allowed its slowness | Order | Order +250 | Kept |
| Offers expire; a watch says what the last claim took; visited nodes are left | Empty claims | Requests +8; +11; +4 | Kept |
| Nodes with few watchers are adopted | Small farms | Claim wait p99 +3,300 | Kept |
| Such a node starts a search; not twice in 3 s | A lone worker on 500 nodes | None on 60 | Kept, unproved here |
| ... below a threshold of its own | Polls | None | **Deleted** |
| Rotation slows in a crowd | An idle farm | Requests +39 | Kept |
| Crowded nodes are left; watches are short without a crowd; first offers are awaited | Links; dead links; order | None | Kept: the model shows none of those |
| Verdicts go on a beat; claims wait for free slots | Messages | Requests up to +198; +117 | Kept |
| Verdicts hurry; claims overlap | Quick filters | The buffer fills; claim wait p50 +87 | Kept |

## Not turned off here

- **Measured elsewhere:** [admission and credit](../decisions/lasting-overload.md#each-older-rule-turned-off), [the order of priorities](failover-steps.md), [the pacing of turns](../decisions/cost-of-an-event.md),
  [reading ahead](../decisions/reading-a-backlog.md), [the busy signal's warnings](../decisions/busy-signal.md) and [the pacing of dials](../decisions/pacing-first-links.md).
- **Bounds on memory:** the pausing of links, and the limits on unread replies, on peers' links, on a message and on a loop's holds.
- **Promises:** the workers' share of a lasting load, the urgency of a copy after 60 s, redials, and not sending near a deadline.

## All deletions together

168 runs with them and 168 without, on `3144410`. In the usual cases put p99 changed by −2 ± 4, the longest put by +2 ± 5, claim wait p99 by +2 ± 5, order by −13 ± 11 and CPU by 0.
The price is the median wait of a claim in a backlog: +11 with a late farm, and +34 with greedy clients. No single switch showed that. Nothing here ran on separate machines.

**A wrong guess.** Fewer fetches with less room looked idle in the usual cases, and within the noise on four seeds of a repair. It was among the deletions until 24 seeds showed its gain.
Other rules that read "none" may hide as much.

## The count

A constant is a named number, or a size of `ByteLimits`, in the classes of the rules above. It is *derived* if its definition names another such number.
The classes are the packages `scheduler`, `admission`, `session`, `capacity` and `rpc`, and those of the rules in `raft`, `replica`, `cluster`, `maintenance`, `request`, `events`, `node`, `put`, `routing` and `claim`.

| | Before `d960b9b` | After |
|---|--:|--:|
| Turns and load | 25 | 25 |
| Admission, credit and replies | 25 | 25 |
| Byte limits | 20 | 17 |
| Followers, handovers and rounds | 28 | 28 |
| Fetches, the scrub and warnings | 16 | 14 |
| Offers to workers | 14 | 10 |
| The client's puts, links and dials | 33 | 32 |
| The client's claims | 29 | 24 |
| **Chosen freely** | **190** | **175** |
| Derived | 7 | 13 |

Fifty would take fewer mechanisms, and not only fewer idle rules. The rows marked "to try" and "unproved" are where to start, on machines.
