# A restart of all nodes

**Problem.** 30 two-core nodes are killed under half the load, and started a second later. Puts should be normal within 10 s of the last one's listening: none
refused, and each second's p99 under 1 s. After [the scheduler](urgent-first.md#a-restart-of-all-nodes) it took 10.2 to 13.6 s.

## What it must cost

On those machines the loop gets half a core, beside the network's tunnel and the compilers. It must accept 580 links, at about 1 ms of its own time each in cold code.
Then it must save the 5 s of puts that the readouts hold, which takes it about 0.75 s, while new work takes 0.2 s a second.
So the floor is 1.3 s of work done at 0.3 s a second, or 4 to 5 s. Cryptography is a small part: signatures and key exchanges took a tenth of the loop's time, on another thread.

## Where the rest went

Each node logged its calls and its threads' times, second by second.

- **Handshakes were made twice.** The count of connected readouts stood still for 1 to 3 s on every node, at about half. Clients had given up after 2 s, and the node went on
  answering dead sockets. Others hung up later, because their pings lay unread behind their puts.
- **Peers' handshakes waited behind 400 readouts.** They shared a queue with all new links, which got one read a turn once the peers' messages had used up the slice.
  Some groups waited 5.5 s for a pre-vote, which is a handshake's deadline and a new dial.
- **Questions outnumbered puts four to one.** A node got 1,000 to 2,000 `AwaitOwner` and as many `Locate` a second, beside 600 messages of puts.
- **The first nodes to start won twice their share of elections,** and then handed groups over.
- **The readouts' own threads were nearly saturated,** by looking at each of their waiting groups 50 times a second.

## The changes, and what each gained

The model is 30 real nodes in the simulator, with 40 readouts and 200 µs a frame. It has no handshakes. Processor times are from a busy 32-core machine.

| Change | Measured by | Before | After |
|---|---|---|---|
| A handshake that has been answered runs to its end | Dials of a node whose handshake takes 3 s, in a test | 2 | 1 |
| A new link greets first, and a node that announces its groups is asked every 2 s at most | `AwaitOwner` calls in the model | 16,700 | 10,600 |
| The preferred owner gets the first election | Groups of a node, and handovers, in the model | 4 to 10; 20 | 8; 0 |
| Waiting groups cost a client less | The model's processor time for 6 s without nodes | 5.5 s | 2.4 s |
| Keys pass through a JKS store, not PKCS #12 | Processor time until a node listens, mean of 3 | 3.7 s | 3.1 s |
| A record of the node's classes | The same | 3.1 s | 1.8 s |
| An uncommitted tail is replayed in linear time | Its part of two profiles of a start | 0.2 and 0.4 s | Not measured |
| A node shows life while puts lie unread; peers' handshakes have a queue; a late owner is asked less | Not alone | | |

## On 30 separate machines

One run each, on sets of machines that differ. The nodes are started 9.1 s into the run.

| Build | Start until the last listens, s | Then until normal, s | Both, s |
|---|---|---|---|
| Before | 4.3 | 13.6 | 17.9 |
| `7baf745`: the first two changes and the quicker start, but the 216 handovers below | 2.7 | 18.2 | 20.9 |
| About `64c4c69`: the preferred owner first, and 127 handovers | 3.0 | 13.9 | 16.9 |
| The same, with only the quick compiler on half of the nodes | 3.3 | 11.6 | 14.9 |

The last two runs showed the peers' handshakes waiting. Their queue, the signs of life, the fewer questions and the cheaper waiting in clients, came after them and have not run on separate machines.

## Wrong turns

- **Letting handshakes run lost puts** in a model of 200 nodes, as an [earlier try](pacing-first-links.md) had. The wait for a handshake counted as a put's round trip, and
  a client doesn't send a put that has less than two round trips left. Such waits are now left out.
- **The classes were first recorded beside the warm-up,** and 20 of 30 warm-ups then ran into their limit. Now the record comes first, and real work ends it.
- **From a folder with a space in its path,** Java 17 records only its own classes.
- **A rule that relieves an overwhelmed owner** made 216 handovers after a restart, where each owner looks slow beside a node that has had no puts yet. No group is now lent to a node for 15 s after its restart.
- **One host could not time any of this,** as it was three times oversubscribed.

## With all of them

On 30 separate machines, `1d5976a` was normal after 13.3 s, in one run. Its groups served 7.5 s after the kill in the median, and the last after 12.5 s.
It had 13 false elections and 41 handovers, against 37 and 127 at `64c4c69`, which took 13.9 s. So the peers' own queue did not remove the late elections, and the target stays missed.

## Not built

- **Only the quick compiler.** Nodes that ran so were normal about 4 s sooner, but their loop took a third more time than warm, optimised code, for good.
- **Resumed TLS sessions, or other algorithms.** They could save only part of the tenth above, and ticket keys would have to be kept on disk.

## A put that waited 550 ms after a handover

It was redirected at 77 ms and sent again at 628, though the new owner served at 93. The suspect was the 600 ms in which a client doesn't ask nodes that will announce.
In 16 simulated runs of 20 handovers each, no put waited for that. With nodes that kept up, the longest wait after an announcement was 49 ms. With saturated ones it reached 0.8 s, and those that were traced had waited for a
receiver that was slow to answer. The real receiver had restarted 5.7 s before, and most likely still owed that readout its handshake. That can still happen, as a group returns once three quarters of the readouts are connected.
