# 30. The simulator was made to excuse or avoid cases that had failed

Status: fixed

**Found by** an audit of the known limits, by a model. The checker, a model that wrote none of the changes, judged them.

| Commit | Change | Verdict |
|---|---|---|
| `3b4869db` | Distance excuses `DAMAGED` for a call of under a second | **The old rule was right:** an intact fragment was called damaged, which was [bug 59](59-late-copies-called-damaged.md). Restored: only a fault excuses `DAMAGED`. Distance, or a fetch under way, excuses only a read that runs out of time |
| `5ad57a3c` | No second disk is harmed until the map knows the first's new identity | It hid a fault of the product, which [is fixed and has its scenario](group-laid-out-on-emptied-disks.md). The rule is right to stay: a new group may still take one emptied identity, and a second lost disk is then a lost majority |
| `25b72d11` | A new client gets a member's address if no running seed has joined | The old test was right. It has been back since 0.7.0, with the fix of [bug 17](17-emptied-seeds-never-rejoin.md) |
| | Only seeds with a window of two segments get a distant node | The old demand was wrong: a window of 1 KiB at 100 ms carries less than the load |

**Tests.** The simulator's `CheckerTest` has `DAMAGED` caught while a fetch is under way. Seeds 0 to 999 pass under the restored rule.
