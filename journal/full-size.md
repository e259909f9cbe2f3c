# The full size, with relief and stand-ins

**Questions,** for 0.11.0 (`7f433e82`), with TLS and defaults:

1. Is `halden` lossless on 500 two-core nodes? If not, what did each slow put wait for?
2. Does the same load hold on 340 of them?

Only that size can answer. [The last run](five-hundred-nodes.md) failed there with code that was `ok` four times on 60 nodes, since the worst of 500 machines sets the loss.
`starved-only-30` [now passes](thirty-starved-machines.md), which was the condition for another try.

The same commands first run on 60 nodes: `halden-60`, and then at `--scale 1.47`, which is the density of 340 nodes.

No more than 500 machines could be had, and the first question takes 762. So only the second was put: 340 nodes, and 160 four-core machines for the load.

**A further question,** for 60 nodes: does a rest in proportion to a node's trouble even out the owners, and shorten the waits? Only hosts that really steal time give the brief verdicts that matter.
