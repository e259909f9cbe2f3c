# A receipt from before a salvage frees the only copies

Status: fixed

A tester, a model, showed it on real processes. A node of a whole cluster was dumped with `--release`, and the dump was deleted. A salvage later went around the node. On its return it freed 300 fragments that nobody else had.

A `DumpReceipt` covered every replica, and lasted for ever. Its fingerprint proved that the replica was unchanged, but not that the files still existed.

A receipt is now an order that names replicas. It covers only those whose logs had ended at the dump, and the next start deletes it. The node forgets it for any replica that takes part in its group, so an older version's receipt does no harm either. A replica is reported as set aside only once a checkpoint has that, or a prompt dump would release nothing.

Looking for the dump's files at the start was rejected: a node's user often may not read them.

**Cost.** A dump of a node that has yet to return releases nothing. A start that fails uses the receipt up. No receipt frees an untrusted disk, which must be emptied by hand, as the manual has always advised.

`SetAsideScenarioTest.norDoesOneFromBeforeItWasSetAside` shows it.
