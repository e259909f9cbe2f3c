# Measurements of single parts

The full tables behind [a summary](figures-before-0.12.md#single-parts).

## Calls and claims

[Performance](../../docs/performance.md) has the rates of whole workloads. These figures of single calls are from commit `877f09b`,
on 12 shared cores of an AMD EPYC, Java 17, and nodes as separate processes with three copies. Their data is on tmpfs, so
on a disk add one fsync to each call that changes something.
Both programs come with the benchmark. With the package unpacked in `$EVBUF`:

```sh
./evbuf cluster start --dir /dev/shm/c --nodes 3 --capacity 2G     # prints the addresses and process ids
java -cp "$EVBUF/lib/*:$EVBUF/bench/*" org.evbuf.bench.measure.CallTimes 127.0.0.1:7400
```

`CallTimes` makes one call at a time on three nodes, after a warm-up. Events have four fragments; a run has 500 events,
or 40 with 1 MB fragments. In ms, the range of three runs' medians, then their worst p99:

| Call | 32 B | 2 KB | 1 MB | 2 KB, events 10^12 apart |
|---|---|---|---|---|
| put | 0.5-0.6, 4.0 | 0.4-0.6, 4.3 | 2.8-3.1, 5.6 | 0.5-0.7, 4.1 |
| get | 0.3, 1.0 | 0.3, 0.8 | 1.9-2.1, 3.6 | 0.2-0.5, 1.2 |
| scan of one event | 0.3-0.4, 1.2 | 0.3, 0.9 | 6.2-7.2, 12 | 0.4-0.6, 1.6 |
| scan of all 2^64 numbers | 1.2-1.8, 9.2 | 4.5-6.3, 10 | 136-213, 300 | 3.8-6.8, 11 |
| ... for one subdetector | 0.8-1.2, 2.1 | 1.4-2.1, 2.8 | 30-51, 62 | 1.5-4.9, 12 |
| claim with its fragments | 0.5, 1.3 | 0.5, 1.3 | 3.6-4.8, 7.5 | 0.9-1.1, 5.5 |
| read of one subdetector by token | 0.3, 0.9 | 0.3, 0.8 | 0.7-1.2, 3.1 | 0.3-0.5, 1.4 |
| delete | 0.4-0.5, 1.1 | 0.4-0.6, 1.1 | 0.4-0.5, 1.3 | 0.6-0.8, 1.8 |
| open a run | 2.1-3.3, 12 | 1.5-2.4, 7.5 | 1.5-2.3, 4.0 | 1.8-3.2, 4.8 |
| close a run | 53-55, 73 | 54-55, 74 | 53-54, 89 | 52-55, 74 |

One thread streaming 200,000 fragments of 2 KB saved 409,000 to 640,000 a second in nine streams. With the whole client
process held to one core (`taskset -c 31 java ...`), nine streams saved 140,000 to 366,000 a second.

`bin/evbuf get` of one fragment takes 0.5 to 0.7 s, nearly all of it starting a JVM (six means of 8 by `hyperfine`).

`ClaimRouting SEEDS PID...` runs farms of different shapes for 5 s each against 50 newly started nodes of 128 MiB, whose
compilers are still busy. The age error is how much younger a claimed event is than the oldest unclaimed one. One run, on
the whole machine and its disk at commit `db85b57`:

| Farm | Put to claim p50, p99 (ms) | Age error p99 (ms) | Claim requests an event | Busiest node over the mean |
|---|---|---|---|---|
| 2,000 mostly idle workers, 1,000 events/s | 21, 157 | 94 | 1.43 | 2.04 |
| 2,000 workers that start on a backlog of 10,000 | | 2,986 | 1.64 | 1.25 |
| 20 fast and 180 slow workers, 1,000 events/s | 79, 876 | 837 | 1.01 | 1.31 |
| 3 workers, 200 events/s (16 ranges in all) | 3.7, 9.2 | 0 | 1.01 | 3.41 |

With no events, 2,000 waiting workers raised a node's CPU use from 4.6% to 6.7% of a core.

## The gateway

| One program on one connection, without TLS | Median (range) of three runs |
|---|---|
| C++ readout, a plain loop over a writer | 93,000 fragments/s (83,000 to 175,000) |
| Python readout, the same | 80,000 fragments/s (59,000 to 92,000) |
| C++ filter that claims and deletes 32 events at a time | 970 events/s (780 to 970) |

These are the libraries' examples on 10,000 events of 40 fragments of 2 KB, after a run that warms the JVMs. That is a
burst of seconds, so it shows what the gateway carries, not what disks sustain. Three nodes of 2G or 3G, with three copies and
fsync, shared one disk and a 32-core AMD EPYC virtual machine whose load average from other work was 50 to 70, so take
the figures as a floor.

## An archiver

One archiver moves **181 MB/s** of payload (one run), twice the 82 MB/s that 1% of
100,000 events/s needs. That is 2 GB of events with 40 fragments of 2 KiB, timed from the first claim to
the last delete, so it includes the last file's 5 s wait. The archiver had two cores of a busy
32-core AMD EPYC and a 1 GB heap, and shared one disk with the three nodes, at commit `1985409`. To
repeat it, with the tarball unpacked in `$EVBUF`:

    evbuf cluster start --dir /tmp/c --capacity 3G
    taskset -c 0,1 java -Xmx1g -cp "$EVBUF/lib/*:$EVBUF/bench/*" \
      org.evbuf.bench.measure.ArchiveRate 127.0.0.1:7400 1 /tmp/out

## TLS

TLS runs in BoringSSL, which the `netty-tcnative` jars bring. Where it can't load (another platform, or a temporary
folder mounted `noexec`; `-Dio.netty.native.workdir=DIR` names another), Netty uses the JDK's TLS, whose handshakes cost
about four times as much. On Java 24 and later, `--enable-native-access=ALL-UNNAMED` spares a Java client a warning.

| Processor time | With `--no-tls` | With TLS |
|---|---|---|
| A node accepts a link, in its first 500 | 5 ms | 5 ms |
| A node accepts a link, once warm | 1.7 ms | 1.7 ms |
| Both ends move 1 GB in frames of 4 KiB | 1.0 s | 4.6 s |
| The same in frames of 128 KiB, a typical put | 0.6 s | 1.1 s |
| The same in frames of 4 MiB | 1.8 s | 2.0 s |

At 100,000 events/s on 500 nodes, a node sends and receives about 100 MB/s in all, so by this table TLS adds under 5%
of a core. The figures are one run over loopback, on Java 17 and an overloaded 32-core AMD EPYC virtual machine; between
runs they vary by a third or more. To repeat them, with the package unpacked in `$EVBUF`:

    classes="$EVBUF/lib/*:$EVBUF/bench/*"
    java -cp "$classes" org.evbuf.bench.measure.LinkCost $(mktemp -d)
    taskset -c 0,2 java -XX:+UseSerialGC -cp "$classes" org.evbuf.bench.measure.HandshakeCost creds
