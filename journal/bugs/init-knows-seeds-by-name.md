# `cluster init` fails if it can't resolve the seeds' names, or if nodes spell them differently

Status: fixed

**Found by** a tester of the fixes, a model. Both came with [the fix for inits across a cut](inits-across-a-cut.md), and were never released.

**How it showed.** Three nodes with `--seeds buf0,buf1,buf2` all answered an operator whose machine knew only their `--listen` addresses. Init said that none did.
And if one node gave the same seeds by address and the others by name, init refused, naming a first seed that nobody had been given.

**Cause.** `SeedSurvey` knew a seed only by its string, dialled from the operator's machine. It also sorted a seed's name in another node's spelling into that seed's own list.

**Fix.** A node that looks for a cluster asks each seed who it is, in the packet that asks for the map, and tells the operator (`SeedAddresses`). The survey dials those addresses, and compares nodes.
Each seed votes for the first in its own list. With a seed silent, the votes must be a majority and all alike. If all answer and have the same nodes as seeds, most votes win, and a tie goes by id.
A majority that is all alike also has most votes, so both ways give the same founder. The error now says why each seed is silent.

**What doesn't do.** Sorting by id or by resolved address: neither is known of a seed across a cut, so the choice would depend on the cut again.

**Cost.** One field in `Reply.Description`, two small messages until a node has joined, and `Admin.seedAddresses`.
While a seed is down, nodes whose spellings sort differently form nothing, and the error says to give them the same `--seeds`.

**Tests.** `NodeCommandsTest`: `initNeedNotResolveTheSeedsNames`, `initNeedNotResolveTheNameOfTheOnlyNode`, `oneNodeMaySpellTheSeedsOtherwise` and `spellingsThatSortOtherwiseNeedEverySeed`.
