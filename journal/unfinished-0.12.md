# Work toward 0.12.0 that was taken back

Several changes were merged after only their nearest tests. Together, at `2e324330`, they failed 23 tests, so the code went back to `7f433e82`.
All of it is in history, with its journal entries. **No row has passed the whole suite.** Bring them back one at a time.

| Work | Commits | State |
|---|---|---|
| The [proportional rest](full-size.md), `node resize`, the second server's refusal, four savings in clients, new version numbers, a sample of format 9 | The tree of `5c4ad6e8` | Lint stops at an unused import in `RoomGrantScenarioTest`. Two cases of `SlowNodeScenarioTest` now have longer trouble, and need a second reader. Why the borrower's case failed without that is untraced |
| Credit that follows a slow node's log | `2e324330`, `c3abd8b4`, `6105d9b6` | The last form has not run on real nodes. An earlier one helped slow nodes and hurt quick ones |
| Four bugs of salvage and stand-ins; rulings asked together | `3f41e85f` to `2a25c4db` | With the next row, a restarted heir stands late. `3a4d8c5a` wrongly marks that test as expected to fail |
| Five controller voters, and a signal for a slot without judges | `6692b1ee`, `b93d420f` | Salvage scenarios fail |
| Stages, holds and kept spans | `852a5314`, `2b5bd5c5`, `24796794`, `0422f1cc`; checker in `b293d209` | The new commands were never run |
| Shares, head starts and partial keeps | `01ca2121`, `05c3634f`, and up to `c17baf7c` and `a585508b` | Probably the cause of the seeds that fail with "nothing explains SPACE". `a585508b` blames the checker, which is unconfirmed |
| Blocks, manifests and shipping | `45e89846`, and up to `f4f7e04f` | Passed on real processes before the stages were merged. Its C++ was never compiled |
| Log copies off the loop | Up to `323bc6a2` | Not timed with `steady` |
| Repairs that wait for room | `ce01c411` | Lost: bug 11's test still failed |

**Trace first:** at `2e324330`, `FuzzTest.aDamagedDiskNeverGivesWrongBytes` broke the invariant "a committed entry would be truncated". The flaw may be in 0.11.0 too.
