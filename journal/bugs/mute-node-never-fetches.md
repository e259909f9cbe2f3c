# A node that can't send data never fetches what it lacks

Status: fixed

**Found by** the simulator, once its random seeds had half-dead nodes: "under load, groups never get all their members".

**How it showed.** A node's data links to its peers carried nothing, or nothing large, while theirs to it worked. It took every entry and kept reporting, so the controller gave it replicas.
It never fetched a payload, so moves to it never ended, and groups stayed a copy short.

**Cause.** The request for payloads went on the asker's data link.

**Fix.** While that link is stalled, the request goes on the control link, cut to 48 keys so that it fits one Ethernet frame.

**What was not done.** Such a node could count as dead. But its links are watched only while it shares groups, so it would seem cured once it had none.

**Replicas.** Its peers can't fetch from it, and at first the controller still gave it more. Now balancing gives it none, and a repair only if no other node fits.

**Cost.** None while links work.

**Tests.** `SickNodeScenarioTest.aNodeThatCannotSendDataFetchesWhatItMissed` and `aNodeThatCannotSendDataIsGivenNoReplicas`.
