package org.evbuf.bench.share;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.evbuf.bench.cluster.ClusterWatch;
import org.evbuf.bench.load.Clients;
import org.evbuf.bench.load.ClockGauge;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.record.ClockCheck;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.LoadLimitException;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Trigger;
import org.evbuf.bench.workload.Workload;
import org.evbuf.client.Admin;
import org.evbuf.client.ClientOptions;
import org.evbuf.protocol.ClusterMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs one share of a workload against a cluster that is already up.
 *
 * @param startEpochS when the workload starts; null for share 0 to choose, and tell the others
 * @param clockErrorMs the least to allow for between the clocks of two shares
 */
public record ShareBench(
    Workload workload,
    Share share,
    ClientOptions cluster,
    @Nullable Long startEpochS,
    long clockErrorMs,
    boolean warmUp) {
  /** How long before the start the warm-up begins, and must be over. */
  private static final int WARM_UP_FROM_S = 16;

  private static final int WARM_UP_UNTIL_S = 2;

  /** It begins slowly, so a share that is this late can still catch up. */
  private static final int WARM_UP_LATE_S = 3;

  /** What share 0 leaves the others for noticing its start and connecting. */
  private static final int NOTICE_S = 5;

  private static final int LEAD_S = 3;

  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration CLUSTER_PATIENCE = Duration.ofSeconds(90);

  public ShareRecord run(BenchListener listener) throws IOException, InterruptedException {
    try (Clients clients = new Clients(cluster)) {
      ClusterMap map =
          Pass.insist("reach " + String.join(",", cluster.seeds()), clients.admin()::map);
      if (!share.leads()) {
        SignalRuns signals = awaitAnnouncement(clients.admin());
        return play(
            clients,
            signals,
            new ClusterPeers(clients.admin(), share, signals, listener),
            listener,
            clock -> {});
      }
      try (ClusterWatch watch = new ClusterWatch(clients.admin())) {
        checkUnused(map, watch, listener);
        SignalRuns signals = chooseStart();
        ShareRecord record =
            play(
                clients,
                signals,
                new ClusterPeers(clients.admin(), share, signals, listener),
                listener,
                watch::countFrom);
        return record.with(
            watch.settle(RunClock.startingAt(record.startEpochMs()), workload.faults(), null));
      }
    }
  }

  private void checkUnused(ClusterMap map, ClusterWatch watch, BenchListener listener)
      throws InterruptedException {
    for (Workload.Run run : workload.runs()) {
      if (map.run(run.run()).isPresent()) {
        throw new BenchException(
            "the cluster has already had run " + run.run() + ": give all shares a --run-offset");
      }
    }
    if (!watch.awaitReady(CLUSTER_PATIENCE)) {
      listener.onNote("Some group lacks an owner or a copy, before any fault.");
    }
    if (!watch.busyRuns().isEmpty()) {
      throw new BenchException(
          "the cluster holds events of runs "
              + watch.busyRuns()
              + ", which the benchmark's workers would claim");
    }
  }

  /** The earliest start for shares that need no time to notice it and connect. */
  public static long soonestEpochS(boolean warmUp) {
    return Instant.now().getEpochSecond() + LEAD_S + (warmUp ? WARM_UP_FROM_S : 0);
  }

  private SignalRuns chooseStart() {
    long epochS =
        Objects.requireNonNullElse(
            startEpochS, soonestEpochS(warmUp) + (share.count() == 1 ? 0 : NOTICE_S));
    checkInTime(RunClock.startingAt(epochS * 1000), 0);
    return new SignalRuns(epochS);
  }

  /** Share 0 opens the warm-up's run last, so the workload's runs are open once that one is. */
  private SignalRuns awaitAnnouncement(Admin admin) throws InterruptedException {
    Instant giveUp =
        startEpochS == null ? Instant.now().plus(PATIENCE) : Instant.ofEpochSecond(startEpochS);
    while (Instant.now().isBefore(giveUp)) {
      Optional<SignalRuns> signals =
          Pass.insist("list the runs", admin::runs).stream()
              .flatMap(run -> SignalRuns.announcedBy(run, Instant.now().getEpochSecond()).stream())
              .filter(announced -> startEpochS == null || announced.startEpochS() == startEpochS)
              .findFirst();
      if (signals.isPresent()) {
        return signals.get();
      }
      Thread.sleep(500);
    }
    throw new BenchException(
        "share 0 has announced no start by "
            + giveUp
            + "; is it running, with the same --start-at?");
  }

  /** Plays the share, and tells {@code beforeStart} just before the workload starts. */
  public ShareRecord play(
      Clients clients,
      SignalRuns signals,
      Peers peers,
      BenchListener listener,
      Consumer<RunClock> beforeStart)
      throws IOException, InterruptedException {
    ClockGauge gauge =
        new ClockGauge(clients.admin(), Pass.insist("fetch the map", clients.admin()::map));
    Pass.Setting setting =
        new Pass.Setting(
            share, clients, signals, peers::cutShort, peers.earlierRuns(), new ArrayList<>());
    try (Pass pass = new Pass(workload, setting, listener);
        Pass warming =
            new Pass(
                workload.warmUp(signals.warmUp(), Pass.WARM_UP_S),
                setting,
                new BenchListener() {})) {
      if (share.leads()) {
        pass.openRuns();
        if (peers.earlierRuns().isEmpty()) {
          warming.openRuns();
        }
      }
      pass.connect();
      // First, since a node that is slow to tell the time could make it miss the start.
      RunClock gauged = gauge.clockStartingAt(System.currentTimeMillis());
      ClockCheck before = gauge.check(gauged);
      RunClock clock = gauged.movedTo(1000 * peers.onConnected());
      if (warmUp) {
        warmUp(warming, clock, listener);
      }
      checkInTime(clock, workload.readoutMemoryMs());
      clock.sleepUntil(-Pass.LEAD_MS * 1000);
      beforeStart.accept(clock);
      pass.start(clock);
      try {
        pass.drain(peers::drained);
        if (share.leads() && !peers.cutShort()) {
          peers.onDrained();
        }
        pass.awaitIdle();
      } catch (LoadLimitException limit) {
        peers.onLimit(limit);
        pass.cutShort();
      }
      pass.awaitAnswers();
      return pass.finish(
          () ->
              share.count() == 1
                  ? ShareRecord.Clock.ALONE
                  : new ShareRecord.Clock(
                      clockErrorMs * 1000, List.of(before, gauge.check(clock))));
    }
  }

  private static void warmUp(Pass warming, RunClock main, BenchListener listener)
      throws InterruptedException {
    RunClock clock = main.earlierBy(WARM_UP_FROM_S * 1000L);
    if (clock.nowUs() > Trigger.micros(WARM_UP_LATE_S)) {
      listener.onNote(
          "There is no time left for the warm-up, which begins "
              + WARM_UP_FROM_S
              + " s before the start.");
      return;
    }
    try (warming) {
      warming.start(clock);
      warming.runUntil(Trigger.micros(WARM_UP_FROM_S - WARM_UP_UNTIL_S));
    }
  }

  private static void checkInTime(RunClock clock, long graceMs) {
    if (clock.nowUs() > 1000 * graceMs) {
      throw new BenchException(
          "the start was " + clock.nowUs() / 1000 + " ms ago: choose a later --start-at");
    }
  }
}
