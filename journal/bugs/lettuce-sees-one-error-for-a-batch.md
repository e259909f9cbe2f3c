# Lettuce reports a whole `EV.MPUT` as refused if one of its fragments is

Status: open

Harm: misleading

Meanwhile: With Lettuce, pipeline `EV.PUT` instead.

**Found by** the tester of outside tools, a model.

**How it shows.** One of 100 fragments conflicted. Lettuce 6.5.5 threw one `CONFLICT`, though 99 were saved.

**Cause.** The reply has Redis errors inside an array, and Lettuce fails the command on any.

**What was weighed.** Neither was built. With statuses in place of those errors, today's programs that look for errors would take refused fragments for saved. A second command with such a reply would be safe, but leaves `EV.MPUT` as it is.

**Test.** `StockClientsTest.lettuceGetsNoErrorInsideAnArray` is expected to fail.
