package org.evbuf.simulator.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.Span;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.Stages;
import org.evbuf.simulator.check.Decisions;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.Violation;

/**
 * Opens, changes, closes and discards runs, marks events incomplete, and takes subdetectors out.
 */
final class Operator {
  private static final int MOST_RUNS = 5;
  private static final int BLOCKS_ASKED = 4;

  private final CheckedClient client;
  private final SeededRandom random;
  private final boolean absent;
  private final boolean usesStages;
  private final Set<Long> heldRuns = new HashSet<>();
  private final Set<Long> endedRuns = new HashSet<>();
  private final Set<List<Long>> endedBlocks = new HashSet<>();
  private final List<Run> opened = new ArrayList<>();
  private final List<Run> taking = new ArrayList<>();
  private CheckedClient holdsClient;
  private int runsMade;
  private int typedRunsLeft;
  private int callsUnderWay;
  private boolean stopped;

  /** An absent one opens a single run of large events, and leaves it alone. */
  Operator(
      CheckedClient client,
      SeededRandom random,
      boolean absent,
      boolean usesStages,
      int mostTypedRuns) {
    typedRunsLeft = mostTypedRuns;
    this.usesStages = usesStages;
    this.absent = absent;
    this.client = client;
    holdsClient = client;
    this.random = random;
  }

  /** Every run that is known to have opened. */
  List<Run> opened() {
    return opened;
  }

  /** The runs that the trigger serves. It goes on for a moment after a run starts to close. */
  List<Run> taking() {
    return taking;
  }

  void start() {
    open();
    actLater();
  }

  /** Closes every run, also those that are still opening. */
  void stop() {
    stopped = true;
    opened.forEach(this::close);
  }

  boolean idle() {
    return callsUnderWay == 0;
  }

  /** From the sending of a hold until the resume is acknowledged. */
  boolean mayHold(long run) {
    return heldRuns.contains(run);
  }

  Runnable holdAndResumeBy(CheckedClient other) {
    holdsClient = other;
    return () -> holdsClient = client;
  }

  private void actLater() {
    client.host().program().afterMs(random.between(200, 3_000), this::act);
  }

  private void act() {
    if (stopped || absent) {
      return;
    }
    actLater();
    if (taking.isEmpty() || random.chance(0.2)) {
      open();
      return;
    }
    Run run = random.pick(taking);
    keepBooks(random.pick(opened));
    if (usesStages) {
      holdOrKeep(random.pick(opened));
    }
    Key key = run.recentKey(random);
    Blocks blocks = run.settings.blocks();
    if (blocks.exist() && run.rises()) {
      closeBlock(run, run.recentKey(random).event());
    }
    if (random.chance(0.25) && runsMade < MOST_RUNS) {
      boolean unwanted = random.chance(0.5);
      Runnable onClosed =
          () -> {
            if (unwanted) {
              discard(run);
            }
          };
      if (random.chance(0.5) && endedRuns.add(run.number)) {
        end(run, Ending.ofRun(key.event(), drawWait()), onClosed);
      } else {
        close(run, onClosed);
      }
      client.host().program().afterMs(random.spread(1, 1_000), () -> taking.remove(run));
      open();
    } else if (random.chance(0.3)) {
      client.expect(run.number, key.subdetector(), key.event(), random.chance(0.5));
    } else if (random.chance(0.6)) {
      Span span = Inspector.spanBetween(key, run.recentKey(random));
      client.markIncomplete(run.number, span.firstEvent(), span.lastEvent());
    } else {
      client.changeRun(
          run.number,
          RunChange.NONE
              .withIncompleteAfterMs(random.oneOf(0, 200, 2_000))
              .withMaxFillPercent(random.oneOf(100, 100, 30, 5))
              .withQuarantineAfter(random.between(3, 5)));
    }
  }

  private void closeBlock(Run run, long event) {
    long block = run.settings.blocks().of(event);
    Runnable count = () -> client.blockLedger(run.number, block);
    if (random.chance(0.5) && endedBlocks.add(List.of(run.number, block))) {
      Ending ending = Ending.ofBlock(block, event, drawWait());
      insist(() -> client.end(run.number, ending), count);
    } else {
      insist(() -> client.closeBlock(run.number, block), count);
    }
  }

  private Duration drawWait() {
    return Duration.ofMillis(random.oneOf(0, 500, 2_000, 5_000));
  }

  /** A plain close follows, mostly after the cluster's own, to learn when the run is closed. */
  private void end(Run run, Ending ending, Runnable onClosed) {
    insist(
        () -> client.end(run.number, ending),
        () -> {
          callsUnderWay++;
          client
              .host()
              .program()
              .afterMs(
                  random.between(ending.waitMs() / 2, ending.waitMs() + 2_000),
                  () -> retry(() -> client.closeRun(run.number), onClosed));
        });
  }

  private void holdOrKeep(Run run) {
    if (random.chance(0.5)) {
      Span span = Inspector.spanBetween(run.recentKey(random), run.recentKey(random));
      // Some reach beyond what has been triggered.
      long last = random.chance(0.3) ? span.lastEvent() | 63 : span.lastEvent();
      client.changeRun(
          run.number,
          RunChange.NONE.keeping(new KeptSpan(span.firstEvent(), last, Decisions.SPAN)));
    } else if (heldRuns.add(run.number)) {
      Stages stages = run.settings.stages();
      String stage = random.pick(List.of("", "archive", stages.nameOf(stages.filters() - 1)));
      callsUnderWay++;
      hold(run, stage);
    }
  }

  /** Beside a group that is lost for good, a hold is in force but never acknowledged. */
  private void hold(Run run, String stage) {
    holdsClient
        .changeRun(run.number, RunChange.NONE.withHold(stage, true))
        .onEnd(
            answer -> {
              requireNoRefusal(answer);
              if (answer == Answer.OK || stopped) {
                callsUnderWay--;
                resumeLater(run);
              } else {
                client.host().program().afterMs(100, () -> hold(run, stage));
              }
            });
  }

  private void resumeLater(Run run) {
    callsUnderWay++;
    Supplier<Pending<?>> resume =
        () -> holdsClient.changeRun(run.number, RunChange.NONE.withHold("", false));
    client
        .host()
        .program()
        .afterMs(
            random.between(100, 3_000), () -> retry(resume, () -> heldRuns.remove(run.number)));
  }

  /** Counts a span, takes the oldest claim back, and claims that event by its number. */
  private void keepBooks(Run run) {
    Span span =
        random.chance(0.3)
            ? Span.ofEvents(0, -1)
            : Inspector.spanBetween(run.recentKey(random), run.recentKey(random));
    client.ledger(run.number, span.firstEvent(), span.lastEvent());
    client.hasEnded(run.number, random.chance(0.5) ? Queue.READY : Queue.KEPT);
    Blocks blocks = run.settings.blocks();
    for (int asked = 0; blocks.exist() && asked < BLOCKS_ASKED; asked++) {
      client.blockLedger(run.number, blocks.of(run.recentKey(random).event()));
    }
    client
        .admin("oldest", admin -> admin.oldestClaimed(run.number, 1))
        .onValue(
            oldest ->
                oldest.forEach(
                    held ->
                        client
                            .takeBack(run.number, held.event())
                            .onEnd(answer -> claimAndDrop(run, held))));
  }

  private void claimAndDrop(Run run, HeldEvent held) {
    ClaimOptions options =
        ClaimOptions.of(held.holder().orElseThrow().queue())
            .withLease(Duration.ofMillis(300))
            .withManualRenewal();
    client.claim(run.number, held.event(), options);
  }

  private void open() {
    if (runsMade == MOST_RUNS) {
      return;
    }
    Run plain = absent ? Run.large(++runsMade, random) : Run.draw(++runsMade, random);
    Run staged = usesStages ? plain.inStages(random) : plain;
    boolean typed = typedRunsLeft > 0 && random.chance(0.8);
    typedRunsLeft -= typed ? 1 : 0;
    Run run = typed ? staged.withTypes(random) : staged;
    open(run, () -> taking.add(run));
  }

  /** The run is closed at the stop, if not before. */
  void open(Run run, Runnable onOpen) {
    insist(
        () -> client.openRun(run.number, run.settings),
        () -> {
          opened.add(run);
          if (run.settings.stages().held() != 0) {
            heldRuns.add(run.number);
            resumeLater(run);
          }
          onOpen.run();
          if (stopped) {
            close(run);
          }
        });
  }

  private void close(Run run) {
    close(run, () -> {});
  }

  private void close(Run run, Runnable onClosed) {
    insist(() -> client.closeRun(run.number), onClosed);
  }

  private void discard(Run run) {
    insist(() -> client.discardRun(run.number), () -> {});
  }

  private void insist(Supplier<Pending<?>> call, Runnable onDone) {
    callsUnderWay++;
    call.get()
        .onEnd(
            answer -> {
              requireNoRefusal(answer);
              if (answer == Answer.OK) {
                callsUnderWay--;
                onDone.run();
              } else {
                client.host().program().afterMs(100, () -> retry(call, onDone));
              }
            });
  }

  private static void requireNoRefusal(Answer answer) {
    if (answer != Answer.OK && answer != Answer.UNKNOWN && answer != Answer.NO_MAJORITY) {
      throw new Violation(Violation.Rule.INTERNAL, "an order on a run got %s", answer);
    }
  }

  private void retry(Supplier<Pending<?>> call, Runnable onDone) {
    callsUnderWay--;
    insist(call, onDone);
  }
}
