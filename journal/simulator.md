# How the simulator judges, and how it plants bugs

**Judging.** A general linearizability search would be slow, and its failures hard to read. Keys are
write-once and tokens order an event's claims, so each answer can be held against the history at once,
with no search. The checker knows only what clients sent and got back. The price is that it must
excuse what a client can't see, such as a call in doubt or a shortened retry window.

**Internal checks** were added where clients would notice a bug only after two more faults. Counting a
half-filled replica loses nothing until the whole ones are lost too, so the wire is checked instead: a
commit needs acknowledgements from whole replicas. Replicas' digests are compared at equal indexes.

**Faults.** Each seed draws its own subset of the kinds, because all kinds at once mostly keep the
cluster down. Elections and state transfers last milliseconds, so some faults are set off by their
messages, and crashes wait for a sync. Letting faults start while the cluster forms found two bugs
in the first 3,000 seeds.

**Planted bugs.** Switches in the server were ruled out. Lying fakes can plant an early
acknowledgement, and not a skipped token check. Rewriting source text breaks with every reformatting.
Javassist puts a line at the start of a named method in a private class loader, and a rename fails the
test loudly. Only the simulator's own checks count as a catch: a patch that merely makes the server
throw doesn't.

An eighth bug, deaf witnesses alone, took 1,718 seeds to catch, because a rolled-back voter does harm
only if a second fault follows. A scenario covers it instead.
