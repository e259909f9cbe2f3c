# Lettuce reported a whole `EV.MPUT` as refused if one of its fragments was

Status: fixed

**Found by** the tester of outside tools, a model.

**How it showed.** One of 100 fragments conflicted. Lettuce 6.5.5 threw one `CONFLICT`, though 99 were saved. `EV.OFFER` and `EV.NEXT` nest errors too.

**Cause.** The reply has Redis errors inside an array, and Lettuce fails the command on any.

**Fix.** Lettuce 6.5 names itself with `CLIENT SETINFO`, and then gets such refusals as statuses with the same text. For a client that doesn't, such as Lettuce 6.3, each of an `EV.MPUT`'s errors says that it is for one fragment alone.

**Not taken.** With statuses for all clients, today's programs that look for errors would take refused fragments for saved. A second command would leave `EV.MPUT` as it was.

**Cost.** A Lettuce program that relied on the exception must compare each answer with `SAVED`.

**Test.** `StockClientsTest.lettuceGetsNoErrorInsideAnArray`. Lettuce 6.3.2 and 6.5.5, Jedis 7.5.3, ioredis 6.2.0 and node-redis 6.4.0 were each run once against a cluster, with a mixed batch and a claim.
