# Claiming ahead

## The problem

In a backlog, 32 slots with handlers of 20 ms were busy 58 to 71% of the time. A slot idled until a quarter were free, and then for a claim's round trip.

## The choices

| Question | Choice | Rejected |
|---|---|---|
| How many | One for each handler that is within 25 ms of its usual end | By the rate: handlers that end in waves would have most events given back, and hung ones would go on claiming |
| When | While a node offers events that are 0.1 s old, which an idle worker would have taken. A claim ahead never waits for new events | Always: a busy worker would take new events from idle ones |
| For how long | 0.1 s. Then the event is given back, and only free slots are claimed for during the next 0.1 s | |
| Which events | Those that have never failed. Any other takes a free slot or is given back | A lapse that doesn't count: the owner can't know which events began, so a deadly one would go uncounted too |
| Where a gateway's events wait | In the library's queue. The gateway decides when to recall them | In the gateway |

**Waiting in the gateway** was built first, in the commit "Claim ahead in a backlog, for the slots that are about to fall free". It needed no change to the libraries,
and a worker's crash cost the waiting events nothing. But each slot idled while its verdict went to the gateway and an event came back.
In single runs on four cores of a busy machine, with events of one fragment:

| Busy | Java | C++ | Python |
|---|---|---|---|
| Waiting in the gateway | 95.6% | 91.8% | 84.4% |
| Waiting in the library | | 98.3% | 95.6% |

**The price.** A crash in a backlog now ends the leases of up to one more event a slot. That is each one's first failure, after which it is offered again at once.

**What went wrong.** The first handler to end is the quickest. Taken for usual, it had 26 events claimed and given back at a loop's start. So a forecast needs eight.

## Measured

`tools/library-rates`, in turn with `b10bad8f`, three times, each language on eight cores of a 32-core AMD EPYC. Events have 40 fragments.
The host stole much of the first pair, which ran out of time: only the new Java's figures came of it.

| Busy, % | 200 B, before | After | 2 KB, before | After |
|---|---|---|---|---|
| Java | 76.2; 78.1 | 96.5; 97.6; 96.6 | 74.2; 75.3 | 97.7; 97.1; 96.7 |
| C++ | 73.5; 74.4 | 98.6; 97.6 | 68.2; 72.3 | 98.3; 97.5 |
| Python | 66.8; 68.6 | 98.1; 96.7 | 62.9; 65.4 | 96.6; **94.4** |

With fragments of 200 B, an event costs Java's worker 260 to 330 µs against 170 to 190, and a C++ worker's gateway 240 to 280 against 165 to 180. That is not traced.
