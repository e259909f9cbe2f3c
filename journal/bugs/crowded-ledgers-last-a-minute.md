# Where ledgers crowd a node, an archiver that is a minute away writes manifests without them

Status: open

Harm: misleading

Meanwhile: Use fewer, larger blocks, and run two archivers.

**Found by** the author of the rule that keeps ledgers, a model.

**Cause.** A final ledger stays for two hours. But in a node that is 75% full, and whose ledgers outweigh their group's events, it stays for a minute, so that puts go on. A later manifest then isn't `complete`.

**Test.** `BlockTalliesTest.ledgersThatCrowdANodeStillOutlastAnHour`.
