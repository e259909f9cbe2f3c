package org.evbuf.protocol;

import java.util.List;
import org.evbuf.protocol.RunSettings.StandIns;
import org.evbuf.protocol.wire.Usually;

/** {@link RunSettings} as earlier disk formats stored them. Don't change the components. */
final class FormerRunSettings {
  private FormerRunSettings() {}

  /** The limits that every format had, of which two values meant something else. */
  record Times(int incompleteAfterMs, int fullAfterMs, int retryWindowMs, int quarantineAfter) {
    private static final int NEVER_FULL = 30_000;
    private static final int WINDOW_THAT_GIVES_WAY = 300_000;

    RunSettings settings(int subdetectors, long rangeWidth) {
      return RunSettings.of(subdetectors)
          .withRangeWidth(rangeWidth)
          .withIncompleteAfterMs(incompleteAfterMs)
          .withFullAfterMs(fullAfterMs == NEVER_FULL ? 0 : fullAfterMs)
          .withRetryWindowMs(retryWindowMs)
          .withRetryWindowGivingWay(retryWindowMs == WINDOW_THAT_GIVES_WAY)
          .withQuarantineAfter(quarantineAfter);
    }
  }

  record Before4(int subdetectors, int rangeWidth, Times times) {
    RunSettings settings() {
      return new Before9(subdetectors, rangeWidth, times, RunSettings.UNKNOWN_SPACING, 10)
          .settings();
    }
  }

  record Before9(
      int subdetectors, long rangeWidth, Times times, long eventSpacing, int maxStoppedPercent) {
    RunSettings settings() {
      return times
          .settings(subdetectors, rangeWidth)
          .withEventSpacing(eventSpacing)
          .withMaxStoppedPercent(maxStoppedPercent);
    }
  }

  record Before10(Before9 start, StandIns standIns) {
    RunSettings settings() {
      return start.settings().withStandIns(standIns);
    }
  }

  record Before12(
      Before10 start,
      @Usually("ONE_STAGE") Stages stages,
      @Usually("WHOLE_BUFFER") int maxFillPercent,
      @Usually("NO_HEAD_START") int headStartMs,
      @Usually("NO_PARTIAL_STREAMS") List<PartialStream> partialStreams,
      @Usually("NO_BLOCKS") Blocks blocks,
      @Usually("NO_KEPT_SPANS") List<KeptSpan> keptSpans) {
    static final Stages ONE_STAGE = Stages.DEFAULT;
    static final int WHOLE_BUFFER = 100;
    static final int NO_HEAD_START = 0;
    static final List<PartialStream> NO_PARTIAL_STREAMS = List.of();
    static final Blocks NO_BLOCKS = Blocks.NONE;
    static final List<KeptSpan> NO_KEPT_SPANS = List.of();

    RunSettings settings() {
      RunSettings first = start.settings();
      return new RunSettings(
          first.subdetectors(),
          first.rangeWidth(),
          first.incompleteAfterMs(),
          first.fullAfterMs(),
          first.retryWindowMs(),
          first.retryWindowGivesWay(),
          first.quarantineAfter(),
          first.eventSpacing(),
          first.maxStoppedPercent(),
          first.standIns(),
          stages,
          maxFillPercent,
          headStartMs,
          partialStreams,
          blocks,
          keptSpans,
          TriggerTypes.NONE,
          List.of());
    }
  }

  record Before14(
      int subdetectors,
      long rangeWidth,
      int incompleteAfterMs,
      int fullAfterMs,
      int retryWindowMs,
      boolean retryWindowGivesWay,
      int quarantineAfter,
      long eventSpacing,
      int maxStoppedPercent,
      StandIns standIns,
      @Usually("ONE_STAGE") Stages stages,
      @Usually("WHOLE_BUFFER") int maxFillPercent,
      @Usually("NO_HEAD_START") int headStartMs,
      @Usually("NO_PARTIAL_STREAMS") List<PartialStream> partialStreams,
      @Usually("NO_BLOCKS") Blocks blocks,
      @Usually("NO_KEPT_SPANS") List<KeptSpan> keptSpans) {
    static final Stages ONE_STAGE = Before12.ONE_STAGE;
    static final int WHOLE_BUFFER = Before12.WHOLE_BUFFER;
    static final int NO_HEAD_START = Before12.NO_HEAD_START;
    static final List<PartialStream> NO_PARTIAL_STREAMS = Before12.NO_PARTIAL_STREAMS;
    static final Blocks NO_BLOCKS = Before12.NO_BLOCKS;
    static final List<KeptSpan> NO_KEPT_SPANS = Before12.NO_KEPT_SPANS;

    RunSettings settings() {
      return new RunSettings(
          subdetectors,
          rangeWidth,
          incompleteAfterMs,
          fullAfterMs,
          retryWindowMs,
          retryWindowGivesWay,
          quarantineAfter,
          eventSpacing,
          maxStoppedPercent,
          standIns,
          stages,
          maxFillPercent,
          headStartMs,
          partialStreams,
          blocks,
          keptSpans,
          TriggerTypes.NONE,
          List.of());
    }
  }
}
