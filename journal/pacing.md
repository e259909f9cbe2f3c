# Pacing an owner's rounds

v0.1.0 (`6ce5f7b`) sent every turn's entries to its disk and followers at once. At 1,000 events/s on the busy machine that
cost 2.55 ms of CPU an event, with a put p99 of 16 ms. A round costs wake-ups and system calls on three nodes, however little
it carries.

`Pacer` (`2f893a7`) holds a busy owner's entries for 1 ms, or until 512 KiB have gathered. A quiet node still sends at once.
One 20 s run then gave 1.63 ms and 5.8 ms. Later runs on other machines gave 2.0 ms and 7.7 to 8.7 ms. Both builds were never
run on one quiet machine, so how much of that difference is the machine's is unknown.

Rounds of 2 ms, against 1 ms rounds with a linger of 3 ms, on one quiet machine: 2.04 against 2.23 ms of CPU, and a p99 of
11.3 against 10.1 ms. The wait has no room to give, so 1 ms stays.

## Against v0.1.0, on a quiet machine

Run alternately, three times each, ae071a0 used 22% less CPU than v0.1.0 at 1,000 events/s (1.89 against 2.44 ms) and had the same
p99, 7 ms. So the fall in p99 from 16 ms that we first credited to these changes was the busy machine's noise.
