# Archiving small blocks under many kept spans fills the buffer

Status: fixed

**Found by** the tester of limits, a model.

**How it showed.** The fill rose from 10% to 100% as 20,000 events, one a block, were archived under 64 spans. Then nothing could be claimed.

**Cause.** Each tally had every span's stream by name, for which its event had taken no room.

**Fix.** Those names are stored once for a run, and a tally has a bit for each.

**Test.** `BlockTallyTest.anEventUnderManySpansFreesMoreThanItsTallyTakes`.
