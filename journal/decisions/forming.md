# A controller on one disk

**Problem.** A test of the client stops two of three nodes just after opening a run, and waits for the third to give up
its groups. Once, on a busy machine, it waited until its timeout.

**Cause.** The first guess, that stopping a node had hung, was wrong. The same steps in twelve JVMs at once stuck in 54 of
100 tries, and the survivor's report showed why: it was the controller's only voter, with two learners. The controller is
founded on one node, and it laid out groups as soon as the others were its *target*. So for a moment a run's record was acknowledged
from one disk, and the loss of that disk would have needed a salvage.

**Fix.** Refusing orders whenever the controller is short of voters would also stop a salvaged one, which may have
nowhere to grow. Instead the first groups, without which no run opens, wait until the controller's target are all voters.
`FormingTest` holds that. The same steps in eight JVMs then stuck in none of 54 tries. The test that hung is unchanged.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

Most of the nodes' seeds must answer, and among them the first in alphabetical order, which alone founds the cluster. So several such commands form one cluster, whichever nodes each names or reaches.
If nodes spell the same seeds so that different ones come first, all seeds must answer. The names in `--seeds` need to resolve only on the nodes.
`--nodes` is how many to wait for before groups are laid out. `--replicas 5` survives any two losses
at once, and can't be changed later.

Debian's `/etc/hosts` maps the machine's name to loopback. So that others can still connect, `--listen` and `--bind` take such a name for every
interface, as long as there are credentials. If the name doesn't resolve yet, the node exits with 1 and systemd tries again.
