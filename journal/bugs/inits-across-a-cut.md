# Two `cluster init` that reach different seeds form two clusters

Status: fixed

**Found by** a developer, a model, as a limit of [an earlier fix](inits-with-different-seeds.md).

**How it showed.** Two nodes had each other as seeds. An init ran on each while the other was silent, and each formed a cluster. They never merge.

**Cause.** The founder was the lowest seed that answered. A seed across a cut looks like one that is down.

**Fix.** The founder is the first seed by name, whether or not it answers (`SeedSurvey`), and a node obeys only the first order to form. So the choice depends on nothing that a cut can change.
Most seeds must answer too, and be in no cluster, since the first may have been emptied. Each that answers must have the same first seed. Otherwise the command waits for `--wait`, and fails with the seeds' names.

**What doesn't do.** A majority alone: of seeds a, b and c, one command reaches a and b, and another b and c, before b has heard of the first. Waiting for every seed is safe,
but a cluster could then not be [formed anew with a machine off](34-old-nodes-capture-clients.md). Doing without any one seed needs votes that last on the seeds' disks.

**Cost.** No cluster is formed while the first seed is down, unless it is taken out of `--seeds`. The manual of 0.6.0 named all seeds in `--connect`, which waits for them all.
`Admin.form` still founds a cluster on whichever node its caller names.

**Where it ended.** It knew seeds [only by their names](init-knows-seeds-by-name.md).

**Tests.** `NodeCommandsTest`: `initsThatReachDifferentSeedsFormOneClusterAtMost`, `aMajorityWithoutTheFirstSeedFormsNothing` and `seedsThatDisagreeOnTheFirstFormNothing`.
