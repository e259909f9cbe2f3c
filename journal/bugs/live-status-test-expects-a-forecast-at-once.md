# `LiveClusterTest.namesEachFaultInTurn` expects a forecast at once, and mostly fails

Status: open

Harm: test

**Found by** `.ci/run` on `089c3331`, which it fails. Alone it then failed six runs of seven.

**How it showed.** When the status first says that no worker claims events, `secondsUntilBusy` is -1, and the test demands more than 0.

**Likely cause.** Since `53bf2474` the status gives no forecast while the growth is still doubling (`growthHasSettled`), as it is just after the only worker has gone.

**A fix that was tried.** With these lines for the one that sets `noFarm`, it passed five runs of five. It is not applied. It lets the forecast come later than the finding, so it needs a second reader.

    await("no worker claims events");
    Summary noFarm = await("events waiting, the trigger stops in");
    assertThat(SummaryText.of(noFarm)).contains("no worker claims events");
