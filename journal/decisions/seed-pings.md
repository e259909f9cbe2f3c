# Pings of the seeds

## The problem

Twenty nearly idle nodes with 480 clients took 38% more CPU in 0.9.1 than in 0.6.0, and 11% more without `SeedCheck`'s pings. Each client pinged
half its seeds every 1.5 s, at a moment of its own, so most pings cost a node a wake-up and a turn.

## The choice

A call still goes out only if half the seeds have answered within the last 3 s.

| Option | |
|---|---|
| Count any answer, and ping only the seeds that are lacking | Chosen. A client of 20 seeds that puts to 8 sends 18 to 30 pings in 15 s, not 100. One of three seeds pings two, not three |
| Ping on the beat of 192 ms that verdicts use | Chosen. Those pings wake a node five times a second, however many clients it has |
| Ask 1.45 s before the end, and not at half time | Chosen. With 500 nodes that is every 8.5 s, not 5 |
| A longer validity | A script forms a small cluster anew in a few seconds |
| A sample of three seeds | It would miss a bare majority one time in ten |
| A seed vouches for the peers that it hears | Not built: it needs a new message, and a way from addresses to node ids |

A client that calls less often than every other beat may miss it, and then pings at its call.

## Measured

`workloads/quiet.json --no-warmup` on eight cores of a 32-core AMD EPYC, in turn with `b10bad8f`: the nodes took 15.0, 10.2 and **14.4** ms an event, against 17.0, 12.0 and 11.6.
That shows nothing either way. Twenty cold nodes were far from idle there, puts took seconds, and five of the six runs were not `ok`. It needs a whole machine, and a warm-up.
