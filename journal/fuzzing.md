# What the fuzzers can and can't see

**Problem.** A fuzzer that finds nothing proves little, so the recovery target was tried on two planted bugs.

| Planted bug | First sample disk | Present sample disk |
|---|---|---|
| Reads skip the payload's hash | caught | not tried again |
| Damage to synced log is cut off as a torn tail | **missed** | caught |

The first sample evidently had a checkpoint so near its end that no fragment the target read lived in the log alone. The
sample now runs until a checkpoint, adds nine events, and checks that no other checkpoint followed.

**Whole core, not the store alone.** The targets start a real `NodeCore` and ask it as a client would. That is slow, a few
hundred inputs a second, but "never a wrong byte" is then checked where it is promised, and the targets know nothing of
the format beyond where the first superblock lies.

**Jazzer standalone,** not its JUnit integration, so that the ordinary tests carry no agent. Its hooks are confined to
our packages: in 0.30.0 the one for `Unsafe` throws inside Netty's queues. It also grows inputs slowly, even with
`-len_control=0`: after four minutes the requests target had reached 98 bytes, so it now starts from long seeds.

**A false alarm.** An event with 4,096 subdetectors crashed the requests target, because its 82 KB checkpoint record
didn't fit the target's 32 KiB segments. Real segments have over 4 MiB.
