# Archivers have their own role, and each action says which queue it may touch

**Problem.** The credentials on 2,000 farm machines [could delete the events that the experiment had chosen to keep](../bugs/filter-deletes-kept-events.md).

Denying a filter the claim is not enough. Tokens count up, so its own token tells it an archiver's, and a delete needs nothing else. And a gateway in the operator's role acts for connections of every role, through one client, whose batches mix them.

Only the last option was built.

| Option | Verdict |
|---|---|
| Tokens that can't be guessed | They must rise, to fence, and 63 bits are in use |
| The gateway remembers whose claim a token is | It stores nothing, so that a token works through any gateway |
| A client for each role in the gateway | It would need every role's key, and more links |
| The owner checks the role as it proposes | A claim that is in the log but not yet applied would pass. And it doesn't know a gateway's connection |
| **Each action carries the queues that it may touch** | The check is in the same step as the token's and the effect. A gateway narrows it to the connection's role, a loop to its queue for a claim that it adopts, and the client to its own role. A node denies a batch that reaches further than its link's role |

**Cost.** Two bytes for each action, on the wire and in the log. Actions from older logs may touch both queues.

An archiver may likewise not take a filter's events, since its delete would drop them unfiltered.

## The upgrade

A set's files hold every role's certificate, so old nodes' files can't know the new role.

| Option | Verdict |
|---|---|
| With an old set, let workers archive as before | Leaves the hole open at every site that does nothing |
| Replace the set | Works, and the archiver has the new set from step 1. But it takes three copies to every machine, and changes all passwords |
| **`--upgrade` adds the role to the same set** | Roles sign their own certificates, so it needs no authority's key. Only nodes, archivers and their gateways need new files, and take them up while they run |

Whoever forgets the step loses nothing: an archiver with a worker's file exits with `DENIED`, and the kept events wait.
