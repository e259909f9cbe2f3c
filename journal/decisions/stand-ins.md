# A second group for each slot

## The problem

A range had one fixed group, so the worst group set the loss. With two of 12 nodes dead, 4.5% of the groups stop on average, and 6.25% at worst.
That share of all new events was refused for as long as it lasted, beside ten nodes with room.

## Options

| Design | Why not |
|---|---|
| The controller hands a slot on | A model found three ways to put one range in two groups: a swap of the fenced voter, its rollback, and a salvage that applies an uncommitted put. The nodes that stop a group may stop the controller too. |
| A calendar of ranges, kept by the controller | Puts stop seconds after the controller does, and each jump in event numbers is an edit of the map. |
| **A fixed stand-in, and two judges that rule on each range** | Chosen. It needs no controller, and the map doesn't grow during a run. |

No design saves every range. To the rest, a group that is cut off looks dead, so what it was allowed to begin must stay with it.

This file has the choice of judges, guest events and the clients.

## Choosing and storing judges

A shuffle of the slots is mended by swaps, until no two of a slot's groups share a majority. Only the swaps are stored: under 400 bytes from 7 to 200 nodes.
The design kept them beside the group lists, with a seed. We put them in the run's record, and a page of runs stores equal ones once. The choice is
deterministic, so it needs no seed, and the map and its edits keep their form. Each group logs them whole, so any one can restore them to a salvaged controller.

Repair wears the mending away. Slots in which two nodes could stop two of the three groups, after four nodes were replaced in turn (`JudgeChoiceTest`):

| Nodes | Slots | Repair ignores judges | Repair and balancing keep them apart |
|--:|--:|--:|--:|
| 12 | 96 | 27 | 0 |
| 30 | 240 | 4 | 0 |

**A mistake.** At first every run's record in a group had room for judges and guests, and was charged 200 bytes in place of 136. A small node with 200 open runs
then stayed full when empty. Both parts are now optional.

## Guests

A slot's events are numbered densely, which is what makes finished numbers cheap. Two slots have the same ordinals, so a new guest would have got `FINISHED`.
One numbering for both would leave a hole after every range, and a retired run could then never tell that it had no gaps. So each slot has its own `Share`.

A salvaged group lists a gap for its guest slot too, even if the heir has no guest: it can't know what the lost replicas took.

## Clients

| Question | Chosen | Instead of |
|---|---|---|
| What a batch holds | One slot's puts for one group, with a redirect for each row | One range. That is simpler, but far-apart numbers would get a message each |
| What goes to the other group | Keys, until it is known to hold the range | The payload, which would double the traffic of an overload |
| Reads | Both groups at once. A scan skips a range in one as soon as the other shows that it holds it | Waiting for both, by which a stopped stand-in would hide a healthy home's events |
| Claims by key, take-backs, samples, and marks and ledgers of one range | Find the holder, then call it as before. That costs one round trip | A form of "not mine" in each reply, and a change in doubt at two groups |
| Bare tokens | The group that the token names | |
| What a writer probes | A fragment of each group, and one of each undecided pair of groups | A fragment of each range. With hashed numbers that is the whole buffer, four times a second |

Once a range is known to be the other group's, no earlier send can have stored anything. A moved put keeps its doubt all the same: that costs an `UNKNOWN` in place of a rare `FULL`.

A setting that sent odd rounds away was planned, to try the readers before there were rulings. Rulings came first, so it was never built.

## Two of 12 nodes dead

6,000 events a second for 40 s, with two nodes killed at 5 s and down for the rest. All processes shared four cores, so only the counts mean anything.

| Seed | Events lost, of 240,000 | The last refused put fell due, after the kill |
|--:|--:|--:|
| 1 | 192 | under 2 s |
| 2 | 256 | under 1 s |
| 3 | 192 | under 2 s |

## Why they are on by default

The bar was 2,000 seeds with judges and no failure.

| Commit | Check | Result |
|---|---|---|
| `3d725363` | About 1,780 seeds with judges | Seed 504665 stayed `FULL`, with an index of 69 KB. It passes with `5e068110`, which charges less for rulings |
| `270b6c41`, which changed when ranges are ruled | About 275 more | None failed |
| The same | The audit on 7 nodes for 110 s: kills of one node and of a majority, pauses and isolation | Every promise kept |

[Rulings](rulings.md) also cost 6 to 7% more processor time, where the aim was 5%. On 30 machines, at `65e0cc02`, a starved run with stand-ins left 11,784 puts unsaved, and a
loaded one collapsed. The hosts stole more in those two than in the run without, and the workloads differed, so that proves nothing either way.

They were turned on once 2,000 seeds had passed, 578 of them with judges, and a like-for-like repeat on 30 machines had gone better with them. [Rulings](rulings.md) has the figures.

## Left as it is

- A mark, ledger or scan of several ranges fails if a stand-in of one of them is stopped, unless the scan finds that range's events at home.
- While both of a slot's judges are stopped, its home holds each offer for a ruling, and the writer's replies wait behind it.
- A very slow trigger shows no pace, so a slot's next range is ruled up to a round ahead, and may be stranded long after a failure.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

A slot's group is its *home*. So that a stopped, slow or full home doesn't cost its share of new events, a run can make two other groups the slot's *judges*:
a *stand-in*, which may hold its ranges instead, and a *referee*. No two of the three share a majority of their nodes, where the zones allow it.

Each judge rules once on each range, in its own log, shortly before the range begins. **One HOME gives it to the home. Two AWAYs give it to the stand-in.**
So any two of the three groups can place a range, without the controller, and a range never has two holders.

A client sends a range where the slot's last one went, and follows a redirect. If that group has no owner, or is silent for a second, it asks the other.
A *no*, such as an empty read or `RUN_CLOSED`, is final only from the group that knows the range to be its own, or from both.

- What a stopped group holds waits for it. So do the ranges that it had been given ahead, which are *stranded*: about two, or a second's worth. Their puts are refused.
- A scan, mark or ledger of several ranges may need their stand-ins too.
- A group begins no range while both its judges are stopped, which as a rule takes three dead nodes.
