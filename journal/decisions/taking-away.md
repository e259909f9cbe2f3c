# Taking away what isn't needed

The server grew by over half in one release, and four classes passed 500 lines. The aim was to change its shape and nothing else.

## How we knew that nothing else changed

A seed's digest covers its whole history. Each step was compared with the commit before it, on 200 seeds, and every digest was equal.

## What changed

| Before | After |
|---|---|
| `RaftHost` had 23 methods, of three kinds | `RaftHost` has the 12 for the network, disk and state. `RaftPolicy` has the choices, and `RestartHost` what the restart wait needs |
| One `Replica` tested or cast its state machine, and callers reached through it to Raft | `EventReplica` and `ControllerReplica`, each with a state of its own type |
| `Leadership` and `RaftGroup` held all of their state | `Replicator`, `Followers`, `IdleTimer`, `LogFollower` and `ElectionTimeout` each own a part |
| `Stats` held the put and sync delays that steer handovers | `PutDelay` and `SyncDelay` are passed to those that use them |

`FollowerChoice` stays in the `raft` package. It sorts the leader's own records of its followers, which would otherwise have to be public.
What it goes by comes from outside, through `FollowerPolicy`.

`StateMachine.digest` stays in the server, although only tests call it. It reads every private field of the state, and must change with them.

## Programs and workloads that were removed

They back no figure of this release. Commit `a2ea8c5` has them all, so run the journal's commands for them there.

| What | Used in |
|---|---|
| `BigNode`, `ten-minutes` | [The big node](../measurements/the-big-node.md), [measurements before 0.5.0](../measurements/measurements-before-0.5.md) |
| `ClaimRouting` | [How workers find events](claim-routing.md) |
| `RunChurn` | [Map edits](map-edits.md), [the index's heap](index-memory.md) |
| `halden-38`, `halden-50`, `halden-153`, `steady-50`, `idle-farm`, `lone-worker`, `return-16` | [Scale up to 0.4.0](../measurements/scale-results-0.4.md) |
