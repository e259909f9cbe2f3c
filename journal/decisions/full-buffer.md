# A full buffer gives nothing up

**The problem.** Half-built events can fill a buffer, and only their missing fragments can free it. Up to 0.9.1 a group lent its reserves to its lowest events,
and a *last resort* gave up a quarter of a run after 30 s without progress. Both guessed which events readouts would still complete. Each fix added a rule,
until thirteen classes had eleven open bugs, of which six gave up events that could have been completed.

**The outcome.** A refused put names a fragment that a readout holds, and its length. So an owner can know which events will finish, and the last reserve goes only to those.
[Inside a node](../../server/README.md#a-full-node) has the rules. A dead readout can't be told from a slow one, so it now stops the buffer, and the status names it.
`--full-after` is a plain timeout, and off.

## Options

A model visited every state of 14 small set-ups, 840,000 in all.

| Rule | Loses | Stalls | Passes |
|---|--:|--:|--:|
| Loans, and give up the oldest | 14 | | |
| Loans, and give up what readouts have passed | 14 | | |
| Loans, and watermarks that readouts register | 2 | 12 | |
| Loans alone | | 14 | |
| Book an event's true size as it begins | | 11 | 3 |
| **Offers and grants** | | | **14** |

Five of those passes allow an operator's leave-out. `PlantedBugTest` takes each part of the rule out of the real code, and a scenario fails for each.

## The drain

Whole events a second, by `tools/full-drain` with the options shown: three nodes, four Python writers, and fragments of 8 KB.
The two versions ran in turn on a 32-core AMD EPYC, each row on six cores of its own. The host starved the second run of 0.9.1.

| Options | 0.9.1 | `a2099a50` |
|---|--:|--:|
| `--capacity 512M`: one readout has filled it | 3,862; 300; 3,784 | 3,557; 3,322; 3,478 |
| `--capacity 512M --early 4`: the farm was late | 3,997; 1,114; 4,255 | 3,753; 3,578; 3,901 |
| `--writer-bytes 1`: each holds one fragment | 224; 226; 261 | 208; 221; 229 |
| `--fragment-bytes 500000` | 18; 7; 13 | 31; 37; 38 |

So it is up to a tenth slower with small fragments, and twice as fast with large ones. The guess had been a third of the rate, as an event takes three rounds of resends.
But grants only start a drain: once a segment is free, begun events need none. `workloads/full.json` was `ok` in all six runs. Its nodes took 6.6 to 7.1 ms of CPU an event, against 5.9 to 6.4.
These runs came before the last four changes below.

With those, at `00d237c6`, the first row had 3,657, 4,415 and 3,768 against 3,831, 4,195 and 3,677, and the last 31 to 42 against 13 to 15.
`full.json` was `ok` again, but its puts' p99 was 97 to 291 ms against 25 to 49, probably as puts near the limit wait for the ledgers.
`steady.json` took the same CPU, 1.13 to 1.17 ms an event against 1.15 to 1.18. Its p99 was 13, 230 and 154 ms against 13, 22 and 91, on a disk shared with the other three; that wasn't traced.

One more pair of `full.json` runs, on four shared cores, had a p99 of 281 ms in 0.11.0 and 104 in 0.9.1. The slow puts fell due in the few seconds in which a node filled up, or took new events again.
The five slowest that were saved had waited 180 to 330 ms at the owner, between arrival and admission, and at most 24 ms for their commit.
By the code, a group has one ordinary reservation at a time, for one put, and asks its replicas in turn. So a range's 40 puts ask one after another. A put that gets a no also waits up to 300 ms.
Which of the two weighs more wasn't measured. One reservation for all of a group's waiting puts would end the first.

## What the model had missed

- **Forgetting all of a run's offers at once** made the status blame live readouts until they had offered again. Now only those lapse that aren't repeated.
- **A timeout without state** gave events up as a cut-off node returned, still showing the fill that it had left with. The fill must now last 3 s.
- **The status counted offers as grants do.** Between a slow readout's first refusal and its second, it advised a leave-out that cost two healthy readouts 2,744 fragments. One refusal now clears a readout.
- **A readout of several subdetectors, which puts one fragment until it is saved,** covers no event. None of 1,500 drained. So each group's lowest offered event may have the room *above* the last reserve,
  of which half a step is kept for it. That can't harm the grants, but it [can run out](../bugs/one-by-one-readout-stops-a-full-buffer.md).
- **An equal share for each of a node's 24 groups** gave 3 to 6 events a round, since readouts are all in one group at a time. A group now gets half of what is left of half the free room.
- **A node that was away while the others filled** returned with no reserve, and said no to every grant: 0 of 4,000 drained, and seed 700176 failed. It now hands its groups over,
  and isn't asked while a majority can do without it. If a majority of a group is overfull, that group still waits for an operator.

## Earlier: repairs and retries

Two rules gave a wrong result when room was short.

**A repair waited for room for ever.** It skipped nodes over 85% full, so a lasting backlog left a dead node's groups with two copies. A higher threshold
would only have moved the hole. Since `430f950` a replacement goes to a full node too, and what it has yet to fetch counts as used. So confirmed data gets
freed room before new events do. The price showed in the audit: at 98% full, with a farm that freed 40 events/s, puts got `FULL` for 33 s.

**A retry of a saved fragment could get `FULL`,** which says that nothing was saved. A retry needs no room, only a comparison with what is held. A gateway
without memory for the value now hashes it as it streams past, and sends the owner a `Compare` (`d73082a`).

## The rules, as of 0.12.0

A put that may complete nothing is *ordinary*, and never enters [the last reserve](../../server/storage.md#reserves) (`PutRoom`). Each replica's health gives a group a share of the room above that.
A larger put waits until every replica has set its room aside (`OrdinaryRoom`).

1. A fragment that is refused twice is *offered*, and an event is *covered* once all that it waits for is (`Offers`).
2. The owner picks covered events that fit, the lowest first: one for each run, and more within a quarter of the free room (`RoomGrants`).
3. Each replica sets that *grant* aside in its node's `RoomLedger`. They are asked in the order of their ids, and a no lets all go (`Reservations`). Dead, sick and stuck ones aren't asked.
4. The next resends get in. A replica frees the grant once it has applied their entries, or a later term's.

None of this is stored. A restarted node gives out nothing until it has asked its groups' owners what they hold.
An offer that isn't repeated lapses after 10 to 20 s. That time then doubles, so a slow readout gets through too.
A node that was away can return to more half-built events than leave it a reserve. It is then *overfull*, and hands its groups over. While a majority can do without it, it is neither asked nor sent payloads. Its late copies leave the reserve alone, as a repair does.
## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

**A full buffer gives nothing up by itself.** Its last room goes only to an event's last fragment, and to events whose missing fragments have all been refused twice.
So it drains, with every event whole, if:

- readouts put in one order, across runs too, and send each refused fragment again until it is settled. Only the trigger pauses for the busy signal;
- a readout of several subdetectors sends all its fragments of an event before it waits for any. One that doesn't gets on as a rule, but only while some other room lasts;
- filters take every run, and archivers every stream;
- an event fits the last reserve. That is an 80th of a node, or 8.5M if that is more. Copies may take 13M of it, or half on a small node.

A dead readout's events stay half built, and in the end fill the buffer. Once a node is 85% full and they are half of all events, the status names the subdetector and offers a leave-out. If no readout is silent, as when one has skipped events, it first waits until none has been completed for 3 s.

The command lets those events go to the farm. It is not advised while a group has no owner, since readouts may be waiting for that group.

| It says instead | Meaning |
|---|---|
| readout is refused in run N | That run holds the readout up. Clear it first, and nothing need be left out here. |
| event waits for room | Readouts offer all that it lacks, but it doesn't fit. There is no command while built events wait, since finishing those makes room. Otherwise, unless a silent readout explains it, the command lets one half-built event go, the highest known. Ask again after each. |
| run waits for resends | All that the event lacks was lately refused, and gets in once it is sent again. A readout that pauses over 10 s between resends may pass for dead meanwhile. |
| readout seems to hold back | It serves several subdetectors, and waits for each fragment's answer. The leave-out lets them in one by one, and as a rule costs nothing. |
| `evbuf mark-incomplete` | The controller is down. This closes every half-built event of the span, whatever it lacks. |

No node can tell a dead readout from a slow one, so it gives no event up. But if half-built events took all the room, none could finish and free any.
A refused put shows what its readout holds. So the owner knows which events can be completed, and [grants the last room](../../server/README.md#a-full-node) only to those.
