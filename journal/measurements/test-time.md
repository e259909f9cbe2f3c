# How long the tests take

**Problem.** `mvn verify` should take under 10 minutes on two cores, and took 17.

Most of it is JVMs that live for seconds: Maven, a fork for each module, seven private copies of the server with planted bugs, and
every command and node that the command line's tests start. In a profile of 300 seeds, the JIT compilers took 43% of the CPU.

| Tried | Result | Kept |
|---|---|---|
| Maven itself without the optimising compiler | A clean build in 19 s, not 28 | Yes |
| The tests' JVMs likewise, and the parallel collector for the simulator | With the row above: 13.5 minutes on two cores, not 17.2; 14 CPU minutes, not 21 | Yes |
| A fork for each two cores in the command line's tests, not each eight | That module in 99 s on 12 cores, not 309, with the rows above | Yes |
| Nodes map the launcher's record of classes | An eighth less CPU at each start | No |

All are single runs on a shared machine. Ten minutes on two cores was not reached. The cores are now idle for nearly half the time,
while tests wait out leases and timeouts. Running modules side by side would fill that, but would starve tests that run on a
real clock, and so change what they test.

## A test that changed with the code

`BurstTest` showed that a retry is answered although the rest of its batch has no credit. Puts now wait for credit, so the case
moved to `LobbyTest`, with a stalled disk and 300 ms of ticks. It demands the same two answers, and that the link is read again,
but no longer that they come at once. A full lobby refuses a whole batch, retries included, which is the stated limit for a full queue.
