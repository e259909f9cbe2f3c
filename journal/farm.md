# The farm: agents and a coordinator

**Problem.** The last run on 500 nodes was lost to its procedure. The script chose fixed victims, knew four faults, and learned
of a failed share or an unreachable node only from a spoilt run.

**Choice.** Each machine runs an agent, and one coordinates by fixed signals. So the benchmark's own fault injector, workload
reader and share processes serve one machine and many alike. Growing the script would have written each of them twice.

**Found on the way.** When a cluster lost its controller, share 0 couldn't announce the drain's end through it, and the other
share waited 128 s. The coordinator now carries that word.

**Size.** A made-up history of `halden` (24 million events, 260 shares) has records of 52 to 198 KB. Two cores check it in 7 s.

**The load generator's cost.** In one profile, at 1,500 events/s with 80 readouts and no TLS, the benchmark's own code took 13% of
the generator's processor time, compiling apart. The rest was the client library and the kernel, with 22% in writing to sockets.
So its code was left as it is. Its heap is now touched beforehand on one machine too; that gain has not been timed.
