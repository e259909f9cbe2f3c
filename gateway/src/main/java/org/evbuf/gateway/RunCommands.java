package org.evbuf.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Admin;
import org.evbuf.protocol.Description;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.PartialStream;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.TriggerType;
import org.evbuf.protocol.TriggerTypes;

/** Run control. */
final class RunCommands {
  private RunCommands() {}

  static CompletableFuture<Result> open(Admin admin, Arguments arguments) {
    long run = arguments.run();
    RunSettings defaults = RunSettings.of(arguments.count("subdetectors"));
    long eventSpacing = defaults.eventSpacing();
    int maxStoppedPercent = defaults.maxStoppedPercent();
    long rangeWidth = defaults.rangeWidth();
    int incompleteAfterMs = defaults.incompleteAfterMs();
    int fullAfterMs = defaults.fullAfterMs();
    int retryWindowMs = defaults.retryWindowMs();
    boolean windowGivesWay = true;
    int quarantineAfter = defaults.quarantineAfter();
    List<String> stages = List.of();
    List<String> held = new ArrayList<>();
    int claimAfterMs = 0;
    int maxFillPercent = defaults.maxFillPercent();
    int headStartMs = defaults.headStartMs();
    long blockSize = 0;
    List<PartialStream> streams = new ArrayList<>();
    List<TriggerType> types = new ArrayList<>();
    List<String> names = new ArrayList<>();
    Description description = Description.NONE;
    while (arguments.remaining() > 0) {
      String keyword = arguments.keyword();
      switch (keyword) {
        case "RANGE-WIDTH" -> rangeWidth = arguments.number(keyword, 0, Limits.MAX_RANGE_WIDTH);
        case "EVENT-SPACING" ->
            eventSpacing = arguments.number(keyword, 0, Limits.MAX_EVENT_SPACING);
        case "MAX-STOPPED" -> maxStoppedPercent = arguments.count(keyword);
        case "MAX-FILL" -> maxFillPercent = arguments.count(keyword);
        case "BLOCK-SIZE" -> blockSize = arguments.number(keyword, 0, Long.MAX_VALUE);
        case "STREAM" -> streams.add(PartialStream.parse(arguments.text(keyword)));
        case "TYPE" -> types.add(TriggerType.parse(arguments.text(keyword)));
        case "NAME" -> names.add(arguments.text(keyword));
        case "LABEL" -> description = description.withLabel(arguments.text(keyword));
        case "HEAD-START" -> headStartMs = arguments.count(keyword);
        case "INCOMPLETE-AFTER" -> incompleteAfterMs = arguments.count(keyword);
        case "FULL-AFTER" -> fullAfterMs = arguments.count(keyword);
        case "RETRY-WINDOW" -> {
          retryWindowMs = arguments.count(keyword);
          windowGivesWay = false;
        }
        case "QUARANTINE-AFTER" -> quarantineAfter = arguments.count(keyword);
        case "STAGES" -> stages = List.of(arguments.text("the stages").split(",", -1));
        case "HELD" -> held.add(arguments.text("the stage"));
        case "CLAIM-AFTER" -> claimAfterMs = arguments.count(keyword);
        default -> throw arguments.unknownKeyword(keyword);
      }
    }
    RunSettings settings =
        new RunSettings(
                defaults.subdetectors(),
                rangeWidth,
                incompleteAfterMs,
                fullAfterMs,
                retryWindowMs,
                quarantineAfter,
                eventSpacing,
                maxStoppedPercent)
            .withMaxFillPercent(maxFillPercent)
            .withHeadStartMs(headStartMs)
            .withBlockSize(blockSize)
            .withPartialStreams(streams)
            .withTypes(new TriggerTypes(types))
            .withRetryWindowGivingWay(windowGivesWay);
    settings = settings.withStages(stages).withClaimAfterMs(claimAfterMs);
    for (String stage : held) {
      settings = settings.withHold(stage.equals("*") ? "" : stage, true);
    }
    return admin
        .openRun(run, settings, description.withNames(names))
        .thenApply(opened -> Result.OK);
  }

  static CompletableFuture<Result> close(Admin admin, Arguments arguments) {
    long run = arguments.run();
    return arguments.remaining() > 0
        ? end(admin, run, Optional.empty(), arguments)
        : admin.closeRun(run).thenApply(closed -> Result.OK);
  }

  static CompletableFuture<Result> end(
      Admin admin, long run, Optional<Long> block, Arguments arguments) {
    long lastEvent = Ending.ANY_EVENT;
    int waitMs = (int) Ending.DEFAULT_WAIT.toMillis();
    while (arguments.remaining() > 0) {
      String keyword = arguments.keyword();
      switch (keyword) {
        case "LAST-EVENT" -> lastEvent = arguments.event(keyword);
        case "WAIT" -> waitMs = arguments.count(keyword);
        default -> throw arguments.unknownKeyword(keyword);
      }
    }
    return admin.end(run, new Ending(block, lastEvent, waitMs)).thenApply(ending -> Result.OK);
  }

  static CompletableFuture<Result> change(Admin admin, Arguments arguments) {
    long run = arguments.run();
    RunChange change = RunChange.NONE;
    do {
      String keyword = arguments.keyword();
      change =
          switch (keyword) {
            case "INCOMPLETE-AFTER" -> change.withIncompleteAfterMs(arguments.count(keyword));
            case "QUARANTINE-AFTER" -> change.withQuarantineAfter(arguments.count(keyword));
            case "MAX-FILL" -> change.withMaxFillPercent(arguments.count(keyword));
            case "MAX-STOPPED" -> change.withMaxStoppedPercent(arguments.count(keyword));
            default -> throw arguments.unknownKeyword(keyword);
          };
    } while (arguments.remaining() > 0);
    return admin.changeRun(run, change).thenApply(changed -> Result.OK);
  }

  static CompletableFuture<Result> hold(Admin admin, Arguments arguments, boolean held) {
    long run = arguments.run();
    String stage = arguments.remaining() > 0 ? arguments.text("the stage") : "";
    arguments.end();
    return admin
        .changeRun(run, RunChange.NONE.withHold(stage, held))
        .thenApply(changed -> Result.OK);
  }

  static CompletableFuture<Result> keepSpan(Admin admin, Arguments arguments) {
    long run = arguments.run();
    KeptSpan span =
        new KeptSpan(
            arguments.event("first-event"),
            arguments.event("last-event"),
            arguments.text("stream"));
    arguments.end();
    return admin.keep(run, span).thenApply(changed -> Result.OK);
  }

  static CompletableFuture<Result> discard(Admin admin, Arguments arguments) {
    long run = arguments.run();
    if (arguments.remaining() == 0 || !arguments.keyword().equals("CONFIRM")) {
      throw arguments.invalid(
          "this gives up the run's unfiltered events for good, so it needs CONFIRM");
    }
    arguments.end();
    return admin.discardRun(run).thenApply(ledger -> out -> out.integer(ledger.discarded()));
  }

  static CompletableFuture<Result> markIncomplete(Admin admin, Arguments arguments) {
    long run = arguments.run();
    long firstEvent = arguments.event("first-event");
    long lastEvent = arguments.event("last-event");
    arguments.end();
    return admin
        .markIncomplete(run, firstEvent, lastEvent)
        .thenApply(marked -> out -> out.integer(marked));
  }

  static CompletableFuture<Result> expect(Admin admin, Arguments arguments) {
    long run = arguments.run();
    int subdetector = arguments.subdetector();
    long fromEvent = arguments.event("from-event");
    String keyword = arguments.keyword();
    boolean expected =
        switch (keyword) {
          case "YES" -> true;
          case "NO" -> false;
          default -> throw arguments.unknownKeyword(keyword);
        };
    long throughEvent = -1;
    if (arguments.remaining() > 0) {
      String option = arguments.keyword();
      if (!option.equals("THROUGH")) {
        throw arguments.unknownKeyword(option);
      }
      throughEvent = arguments.event("last-event");
    }
    arguments.end();
    return admin
        .expect(run, List.of(subdetector), fromEvent, throughEvent, expected)
        .thenApply(changed -> Result.OK);
  }

  static CompletableFuture<Result> ledger(Session session, Arguments arguments) {
    long run = arguments.run();
    if (arguments.remaining() > 0) {
      return BookkeepingCommands.ledger(session, run, arguments);
    }
    return ReadAccount.run(
        session, reads -> reads.ledger(run).thenApply(ledger -> out -> write(out, ledger)));
  }

  private static void write(RespWriter out, Ledger ledger) {
    out.map(10 + Integer.signum(ledger.stages().size()) + Integer.signum(ledger.types().size()));
    out.text("begun").integer(ledger.begun());
    out.text("filling").integer(ledger.filling());
    out.text("ready").integer(ledger.ready());
    out.text("claimed").integer(ledger.claimed());
    out.text("kept").integer(ledger.kept());
    out.text("quarantined").integer(ledger.quarantined());
    out.text("deleted").integer(ledger.deleted());
    out.text("archived").integer(ledger.archived());
    out.text("incomplete").integer(ledger.incomplete());
    out.text("discarded").integer(ledger.discarded());
    if (!ledger.stages().isEmpty()) {
      out.text("stages").map(ledger.stages().size());
      for (Ledger.Stage stage : ledger.stages()) {
        out.text(stage.name()).map(2);
        out.text("ready").integer(stage.ready());
        out.text("claimed").integer(stage.claimed());
      }
    }
    if (!ledger.types().isEmpty()) {
      out.text("types").map(ledger.types().size());
      ledger.types().forEach(type -> write(out.text(type.name()), type));
    }
  }

  private static void write(RespWriter out, Ledger.OfType type) {
    out.map(6);
    out.text("begun").integer(type.begun());
    out.text("filling").integer(type.filling());
    out.text("ready").integer(type.ready());
    out.text("claimed").integer(type.claimed());
    out.text("kept").integer(type.kept());
    out.text("finished").integer(type.finished());
  }
}
