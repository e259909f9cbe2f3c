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

## The targets, as of 0.12.0

| Target | Input | It fails if |
|---|---|---|
| `wire` | Any bytes as a call, a response, a cluster map or a packet between nodes | Decoding throws anything but `MalformedException`, or the message changes when encoded and decoded again |
| `handshake` | Any stream, in reads of any size, into either end of a new link | An end with credentials opens, memory stays held, or anything else is thrown |
| `recovery` | Flipped bytes and zeroed, misplaced or outdated blocks, in a 2 MiB disk that the real core wrote | The core crashes or returns a wrong byte; or damage in one place loses or revives a fragment unnoticed |
| `requests` | Well-formed but senseless requests from an operator to a one-node cluster | The core throws, or can't restart from what it wrote |

An input that takes 20 s counts as a hang. The corpus and the findings stay in `server/target/fuzz/TARGET/`, so a later
run goes on from an earlier one.
