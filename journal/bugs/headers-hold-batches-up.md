# Connections that send only a batch's header hold other batches up

Status: open

**Found by** the author of [the room for keys](../room-for-keys.md), a model.

**How it shows.** 400 connections each sent the header of a full batch, and no more. Other batches at that gateway waited for about 20 s. Nothing is lost.

**Cause.** A header books 3 MB, and batches wait in one queue. A silent holder is closed after 2 to 4 s, but its time starts only with its turn.

**Tried.** Nothing. Letting small batches pass could starve large ones. Booking a part at a time could leave all of them half read.

**Test.** `OwnTroubleTest.aWholeBatchDoesNotWaitForHeadersToBeClosedInTurn`, which is expected to fail.
