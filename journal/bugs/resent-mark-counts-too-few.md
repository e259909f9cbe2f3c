# A mark that was sent again gave too low a count

Status: fixed

**Found by** the tester of the promises, a model.

**How it showed.** A link broke, or the owner died, between a mark and its reply. The call succeeded and said 0, though it had closed 60 events.
A take-back in the same place ended in `UNKNOWN`.

**Cause.** The group counted what one send had marked, and the second send found nothing left. Only the Java client's comment admitted it.

**Fix.** A mark or a take-back has a random id. The group's replicated state keeps a receipt for each of the last 512 that changed an event, and every send is answered
from it (`Receipts`). The client first asks how many receipts the group has written. If one of its sends was in doubt, and the group has since forgotten more than those,
its own may be gone. Only then is the answer `UNKNOWN`, with a message that the order is carried out. A replay has at most 128 marks under way, so its own marks can't cause that.

**Not chosen.** `UNKNOWN` after any doubt would turn one failure into an error. Counting the span's marked events would take in other calls' events, and miss those that are
already deleted. My first design told a forgotten receipt by its age in log time. That stands still during a failover, which is when it is needed.

**Cost.** One more round trip for a mark or a take-back, and up to 8K in each group's checkpoint. Puts and claims are untouched.

**Tests.** `ResentOrderScenarioTest`, `ReceiptsTest`.
