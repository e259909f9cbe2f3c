# One late batch made a nearly idle node refuse every put

Status: fixed

**Found by** `AuditTest`, which failed once at `6eaff990` on a busy machine. Its message was not kept, so that this was its cause is inferred.

**How it showed.** Two audits ran at once on four cores. Three of six runs had "a fault stalled puts", for 7 to 43 s where 5 are allowed, in `LAG_CLIENTS` and `ISOLATE`. Two of them had `FULL` from a buffer under a quarter full, at a few hundred tiny events a second. No answer was wrong, and nothing saved was lost.

**Cause.** The audit's puts have a deadline of 1 s. If slow links and syncs take a third of that, the node counts as busy and saturated, however little it is sent. It then shed the first batch that came late, and so asked readouts to name each batch before they send it.
That costs up to 0.2 s and a round trip. So every batch was now too old, and was shed, which kept the node asking. In the simulator it saved none of 4,000 puts.

**Fix.** A node takes any event while it is owed less than its least window, 4 MiB. It lets so much in at any rate, so refusing it speeds nothing up.

**What is left.** A heavier load on such links still loses puts. These are the 4,000 puts of the test, with larger fragments. Its limits are a sixteenth of real ones, so 6,000 bytes stand for 13 MB/s on each node.

| Fragments, bytes | Lag of 140 ms | 180 ms |
|--:|--:|--:|
| 8, before the fix | None saved | None saved |
| 8; 500 | All | All |
| 2,000 | All | 3,999 |
| 6,000 | All | 2,514, and 1,299 in doubt |

Two whole audits, side by side on the same cores, then passed with no stall over 2.1 s. So few runs prove little.

The third failed run had another cause, which stays. Its stall of 6.7 s had no `FULL`: votes took up to 1.7 s, on a disk that other work kept busy, and a healthy owner lost its group meanwhile.

**Wrong guesses.** A lag of all readouts at once doesn't start it, as the busy signal falls in the gap. Nor does a readout whose events others have begun.

**Test.** `LightLoadScenarioTest`.
