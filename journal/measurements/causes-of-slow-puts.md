# Counting slow puts by their cause

**Problem.** The report of [500 nodes](five-hundred-nodes.md) named its ten slowest puts. That couldn't say which trouble to mend first, and such a run is too dear to repeat.

| Option | Verdict |
|---|---|
| Match puts by time with the client's ten slowest messages, as before | A guess, and blind beyond ten a second. Deleted |
| Record every slow message | No bound, just when it matters |
| Each result carries its message's trace. A share counts by second, group, stage and node | **Chosen** |

A share can't know that two members of a group were bad. The coordinator can, since it already asks every node. So it notes each change of fitness and of voters, and the report joins the two.
"Bad" is a node's own verdict, or its silence. A shortage that the verdict misses shows only as stolen time.

**A wrong guess.** A late answer from an owner that called itself fit was first put down to the load's machine. In the first real run that blamed the load for 418 puts of a starved owner
whose verdict had missed the theft. Now the load is blamed only if time was stolen from it, or the put was late before or after its message.

**The thief** of the `steal` fault is a real-time thread on each of its victim's cores. `slow_cpu` only stops the process, which leaves the kernel and a software network all their time.
The kernel counts the thief as busy, so the benchmark adds its time to what was stolen.

## Size

Which share claimed an event took about a byte to record, and no rule asks. So the coordinator pools the ordinary claims, and alone keeps records.
On a made-up `halden` history, with 100 shares that each claim single events and fill their count of slow puts, the shares' records shrank from 57 to 25 MB.
The samples of 500 nodes add 6 MB. That leaves out the coordinator's own notes, `report.json` and any unsaved puts. No real run of that size has been measured.

## The causes, as of 0.12.0

A put's cause follows from where it spent most of its time.

| `cause` | The put waited |
|---|---|
| `OWNER` | For credit, on its way to or from the owner, or there. A prompt refusal counts here too |
| `FOLLOWER` | For a follower, after the owner had synced it |
| `CHANGE_OF_OWNER` | Through a handover or an election, or at a node that never answered |
| `RULING` | Until it knew which group holds its range |
| `TWO_BAD_MEMBERS` | In any of those ways, while too many of its group were dead, sick or slow to leave a good majority |
| `LOAD_MACHINE` | For the load generator, or in the client while half a core or more was stolen there |

Nodes are asked for their fitness one to five times a second. A share keeps the group and node for its first 2,500 kinds of wait, and `without_group` counts the other puts.
