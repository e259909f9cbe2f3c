package org.evbuf.audit.clients;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.Acted;
import org.evbuf.audit.history.FeatureEntry.Claimed;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;

/**
 * A filter of one stage, or an archiver. It sleeps past some leases and repeats some verdicts
 * later. Each verdict is sent until it is settled, and its result names its token.
 */
final class StageWorker {
  private static final int GONE = FeatureEntry.ARCHIVE + 1;
  private static final List<List<String>> STREAMS =
      List.of(
          List.of("muons"),
          List.of("calib"),
          List.of("tla"),
          List.of("calib", "lumi"),
          List.of("tla", "muons"));

  private record Verdict(long dueUs, Claimed claim, int target, List<String> streams) {}

  private final FeatureCalls calls;
  private final StageDriver driver;
  private final int stage;
  private final SplittableRandom random;
  private final List<Verdict> unsettled = new ArrayList<>();

  StageWorker(FeatureCalls calls, StageDriver driver, int stage, SplittableRandom random) {
    this.calls = calls;
    this.driver = driver;
    this.stage = stage;
    this.random = random;
  }

  /** Takes events of these runs while it is wanted, and then settles its verdicts. */
  void work(long firstRun, long lastRun, BooleanSupplier wanted) {
    while (wanted.getAsBoolean() || !unsettled.isEmpty()) {
      Recorder.answerOf(() -> driver.claim(stage, firstRun, lastRun).forEach(this::decide));
      unsettled.removeIf(verdict -> verdict.dueUs <= calls.clock.nowUs() && settles(verdict));
      calls.pause(10);
    }
  }

  private void decide(Claimed claim) {
    calls.add(claim);
    int target = random.nextBoolean() ? stage + 1 : random.nextInt(stage + 1, GONE + 1);
    List<String> streams =
        target == FeatureEntry.ARCHIVE ? STREAMS.get(random.nextInt(STREAMS.size())) : List.of();
    long nowUs = calls.clock.nowUs();
    long laterUs = nowUs + random.nextLong(2000L * StageDriver.LEASE_MS);
    int dice = random.nextInt(100);
    unsettled.add(new Verdict(dice < 3 ? laterUs : nowUs, claim, target, streams));
    if (dice >= 90) {
      unsettled.add(new Verdict(laterUs, claim, target, streams));
    }
  }

  private boolean settles(Verdict verdict) {
    calls.pause(0);
    Event event = verdict.claim.event();
    long token = verdict.claim.token();
    int target = verdict.target;
    Kind kind =
        target == GONE ? Kind.DELETE : target == FeatureEntry.ARCHIVE ? Kind.KEEP : Kind.PASS;
    // A pass to the next stage need not name it.
    String name =
        kind == Kind.PASS && target > stage + 1
            ? FeatureEntry.STAGES.get(target)
            : String.join(",", verdict.streams);
    String result = kind == Kind.DELETE ? "" : "t" + token;
    Action action = new Action(kind, event.run(), event.number(), token, name);
    long startUs = calls.clock.nowUs();
    Answer answer = Recorder.answerOf(() -> driver.act(action, result));
    calls.add(
        new Acted(
            calls.clock.since(startUs),
            event,
            token,
            stage,
            target,
            verdict.streams,
            result,
            answer));
    return !Recorder.worthRepeating(answer);
  }
}
