package org.evbuf.audit.clients;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.BlockClosed;
import org.evbuf.audit.history.FeatureEntry.BlockCounted;
import org.evbuf.audit.history.FeatureEntry.Discarded;
import org.evbuf.audit.history.FeatureEntry.SpanKept;
import org.evbuf.audit.history.Key;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.PartialStream;
import org.evbuf.protocol.RunSettings;

/** One run's readout, and an operator who holds its stages, keeps spans and closes its blocks. */
final class StagedRun {
  static final int SUBDETECTORS = 4;
  static final int BLOCK_SIZE = 150;
  static final RunSettings SETTINGS =
      RunSettings.of(SUBDETECTORS)
          .withRangeWidth(8)
          .withRetryWindowMs(180_000)
          .withStages(FeatureEntry.STAGES.subList(0, FeatureEntry.ARCHIVE))
          .withPartialStreams(
              Stream.of("calib=0-1", "lumi=1,3", "tla=none").map(PartialStream::parse).toList())
          .withBlockSize(BLOCK_SIZE)
          .withClaimAfterMs(400);

  private static final int EVENTS = 8 * BLOCK_SIZE;
  private static final int EVENTS_PER_PUT = 10;

  private final FeatureCalls calls;
  private final long run;
  private final SplittableRandom random;
  private final Set<Integer> heldStages = new TreeSet<>();
  private int spans;
  private volatile long nextEvent;

  StagedRun(FeatureCalls calls, long run, SplittableRandom random) {
    this.calls = calls;
    this.run = run;
    this.random = random;
  }

  /** Returns once the run has ended. It is cut short when {@code takingData} ends. */
  void take(BooleanSupplier takingData) {
    calls.open(run, SETTINGS);
    SplittableRandom sizes = random.split();
    CompletableFuture<?> readout =
        CompletableFuture.runAsync(
            () -> readOut(sizes, takingData), work -> new Thread(work).start());
    while (!readout.isDone()) {
      giveAnOrder();
      calls.pause(200);
    }
    readout.join();
    calls.close(run);
    keepSpan();
    if (run % 2 == 1) {
      calls.order(admin -> admin.discardRun(run), when -> new Discarded(when, run));
    }
    resumeAll();
    calls.awaitEnd(run);
    LongStream.rangeClosed(0, nextEvent / BLOCK_SIZE).forEach(this::countBlock);
  }

  /** Some events never come, and some lack a fragment. */
  private void readOut(SplittableRandom dice, BooleanSupplier takingData) {
    for (long first = 0; first < EVENTS && takingData.getAsBoolean(); first = nextEvent) {
      nextEvent = first + EVENTS_PER_PUT;
      List<PlannedFragment> pieces = new ArrayList<>();
      for (long number = first; number < nextEvent; number++) {
        int fragments = dice.nextInt(15) == 0 ? dice.nextInt(SUBDETECTORS) : SUBDETECTORS;
        for (int subdetector = 0; subdetector < fragments; subdetector++) {
          Key key = new Event(run, number).key(subdetector);
          pieces.add(
              new PlannedFragment(key, dice.nextInt(4) * dice.nextInt(2000), dice.nextLong()));
        }
      }
      calls.settle(pieces);
      calls.pause(100);
    }
  }

  private void giveAnOrder() {
    switch (random.nextInt(8)) {
      case 0 -> {
        int stage = random.nextInt(FeatureEntry.STAGES.size());
        heldStages.add(stage);
        calls.hold(run, stage, true);
      }
      case 1 -> resumeAll();
      case 2 -> keepSpan();
      case 3 -> {
        // Now and then this is the block that is being put.
        long block = Math.max(0, nextEvent - BLOCK_SIZE * 3 / 4) / BLOCK_SIZE;
        calls.order(
            admin -> admin.closeBlock(run, block), when -> new BlockClosed(when, run, block));
        countBlock(block);
      }
      default -> countBlock(random.nextLong(nextEvent / BLOCK_SIZE + 1));
    }
  }

  private void resumeAll() {
    heldStages.forEach(stage -> calls.hold(run, stage, false));
    heldStages.clear();
  }

  /** Its events may be in any state, from yet to come to long archived. */
  private void keepSpan() {
    if (++spans <= KeptSpan.MOST) {
      long first = Math.max(0, nextEvent - random.nextInt(150));
      KeptSpan span = new KeptSpan(first, first + random.nextInt(60), "nova" + spans % 2);
      calls.order(admin -> admin.keep(run, span), when -> new SpanKept(when, run, span));
    }
  }

  private void countBlock(long block) {
    long startUs = calls.clock.nowUs();
    BlockLedger ledger = calls.insist(() -> calls.client.admin().blockLedger(run, block));
    calls.add(new BlockCounted(calls.clock.since(startUs), run, block, ledger));
  }
}
