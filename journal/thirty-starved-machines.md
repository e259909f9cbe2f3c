# Relief and stand-ins on 30 machines

**Question.** On separate two-core machines, with TLS and defaults:

1. Is `starved-only-30` lossless, with a put p99 under 500 ms and no put over 1.5 s?
2. Does `halden-30` still hold at `--scale 1.75`, where healthy nodes are busy enough to be taken for starved?
3. Do stand-ins make `starved-30` lossless through its kill and its freeze?

One host can't answer these. Its nodes share cores, so none has a supply of its own, and 30 nodes with their load need 104 cores.
The smallest cluster that does is the workload's: 30 nodes and 22 machines of load.

After two trials, the same three questions go to the merged code, with three runs each. The load gets four cores a machine, since two were its limit at 1.75.
