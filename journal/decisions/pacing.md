# Pacing an owner's rounds

v0.1.0 (`6ce5f7b`) sent every turn's entries to its disk and followers at once. At 1,000 events/s on the busy machine that
cost 2.55 ms of CPU an event, with a put p99 of 16 ms. A round costs wake-ups and system calls on three nodes, however little
it carries.

`GroupCommit` (`2f893a7`) holds a busy owner's entries for 1 ms, or until 512 KiB have gathered. A quiet node still sends at once.
One 20 s run then gave 1.63 ms and 5.8 ms. Later runs on other machines gave 2.0 ms and 7.7 to 8.7 ms. Both builds were never
run on one quiet machine, so how much of that difference is the machine's is unknown.

Rounds of 2 ms, against 1 ms rounds with a linger of 3 ms, on one quiet machine: 2.04 against 2.23 ms of CPU, and a p99 of
11.3 against 10.1 ms. The wait has no room to give, so 1 ms stays.

## Against v0.1.0, on a quiet machine

Run alternately, three times each, ae071a0 used 22% less CPU than v0.1.0 at 1,000 events/s (1.89 against 2.44 ms) and had the same
p99, 7 ms. So the fall in p99 from 16 ms that we first credited to these changes was the busy machine's noise.

## A shared beat

The profile was still mostly wake-ups: 20,000 puts a second reached the owner at random, so each 1 ms round carried half of a
linger. Readouts see one trigger, and could send together. Then the owner needn't guess: the round is complete when as many
readouts have sent as did in the last tick.

`steady` at 1,000 events/s, one 24 s run each, on one quiet machine:

| Client | Owner | CPU, ms per event | Put p50 / p99, ms |
|---|---|---|---|
| 2 ms linger (`f136e43`) | 1 ms rounds | 2.08 | 3.9 / 8.8 |
| 2 ms linger | 1 ms rounds, with the other changes of `f1a4d2f` | 2.14 | 4.6 / 9.9 |
| 2 ms beat | 1 ms rounds | 2.04 | 4.1 / 8.6 |
| 2 ms beat | a round a beat, claims riding along | 1.66 | 4.3 / 9.5 |
| 3 ms beat | the same | 1.64 | 5.1 / 10.2 |

So the beat alone is worth nothing, and neither was sending without a copy, at this rate. The gain is in the rounds.

Java's selector rounds a timeout up to a millisecond, which spread the batches of one beat over as long. Since `877f09b` the
first put after the beat ends the linger. On another machine that gave 1.70 ms and 4.2 / 9.8 for a 2 ms beat, and 1.56 ms and
4.5 / 9.5 for 3 ms, which we kept. Readouts whose clocks disagree get rounds of 1 to 2 ms, much as before.

Our first beat moved the client's whole clock to the time of day. `Claim.sentNanos` promises `System.nanoTime`, and the benchmark's
checker caught it at once, as tokens that didn't rise.

## A second thread for followers' sockets

At 7,000 events/s each loop was 82 to 90% busy, a fifth of it in writing entries to sockets. Handing all socket calls to
another thread would add two hand-overs to every hop at low rates, so `Relay` (`b0ab632`) takes only the links that carry entries.
At 7,700 events/s one run with it was lossless and one without it collapsed, but so did two with it and other flags, on a host short of CPU.
On the busy machine it raised the overloaded rate from 4,400 to 5,200 events/s. At 1,000 events/s it costs about 0.03 ms an event.
