package org.evbuf.audit.clients;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.FeatureEntry.Raced;
import org.evbuf.audit.history.Interval;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Tokens;

/** Builds a backlog, adds a run with a head start a second later, and claims both one by one. */
record HeadStartTrial(FeatureCalls calls) {
  private static final int EVENTS = 16;
  private static final int GAP_MS = 1000;

  /** It takes the next run's number too. */
  void take(long run, int headStartMs) {
    RunSettings plain = RunSettings.of(1).withRangeWidth(1);
    Map<Long, Interval> built = new HashMap<>();
    built.put(run, build(run, plain));
    calls.pause(GAP_MS);
    built.put(run + 1, build(run + 1, plain.withHeadStartMs(headStartMs)));
    long clusterId = calls.insist(() -> calls.client.admin().map()).clusterId();
    ClaimOptions options =
        ClaimOptions.of(Queue.READY)
            .withRuns(run, run + 1)
            .withWait(Duration.ofMillis(200))
            .withLease(Duration.ofSeconds(2))
            .withManualRenewal();
    while (!hasEnded(run) || !hasEnded(run + 1)) {
      long startUs = calls.clock.nowUs();
      for (var claim : calls.insist(() -> calls.client.claim(options))) {
        if (claim.grant().attempt() == 1) {
          calls.add(
              new Raced(
                  calls.clock.since(startUs),
                  new Event(claim.run(), claim.event()),
                  Tokens.groupOf(claim.token(), clusterId),
                  Objects.requireNonNull(built.get(claim.run())),
                  claim.run() == run ? 0 : headStartMs));
        }
        JavaDriver.await(claim.delete());
      }
      calls.pause(5);
    }
  }

  private Interval build(long run, RunSettings settings) {
    calls.open(run, settings);
    long startUs = calls.clock.nowUs();
    calls.settle(
        LongStream.range(0, EVENTS)
            .mapToObj(number -> new PlannedFragment(new Event(run, number).key(0), 100, number))
            .toList());
    Interval built = calls.clock.since(startUs);
    calls.close(run);
    return built;
  }

  private boolean hasEnded(long run) {
    return calls.insist(() -> calls.client.admin().hasEnded(run, Queue.READY));
  }
}
