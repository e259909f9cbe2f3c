package org.evbuf.bench.farm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.evbuf.bench.load.Clients;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.share.BenchListener;
import org.evbuf.bench.share.Progress;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.Trigger;
import org.jspecify.annotations.Nullable;

/**
 * The shares from their start until their records are in. A run that loses a few goes on for its
 * figures, since it may have been dear to begin, unless other steps can take its place.
 */
final class Playing {
  private static final long STEP_MS = 100;
  private static final long PROGRESS_EVERY_US = 5_000_000;

  /** How long a share may take to hand in its record, once it is told to end. */
  private static final long HAND_IN_US = 60_000_000;

  private final Farm farm;
  private final List<Machine> loads;
  private final BenchListener listener;
  private final Map<Machine, CompletableFuture<Signal.Played>> playing = new LinkedHashMap<>();
  private final Map<Machine, Progress> progress = new HashMap<>();
  private final List<String> losses = new ArrayList<>();
  private final boolean mayCut;
  private final double mostUnsaved;
  private long cutUs = Long.MAX_VALUE;
  private boolean givenUp;

  Playing(Farm farm, int step, List<Machine> loads, BenchListener listener) {
    mayCut = farm.mayCut(step);
    long puts =
        new Plan(farm.steps().get(step))
            .runs().stream().mapToLong(run -> (long) run.events() * run.subdetectors()).sum();
    mostUnsaved = puts * farm.giveUpPercent() / 100;
    this.farm = farm;
    this.loads = loads;
    this.listener = listener;
  }

  void startAt(long epochS) {
    loads.forEach(
        load -> playing.put(load, load.call(new Signal.Start(epochS), Signal.Played.class)));
  }

  /** Any thread may call it. */
  synchronized void onProgress(Machine machine, Progress told) {
    progress.merge(
        machine,
        told,
        (old, now) -> now.withLongestPutMs(Math.max(old.longestPutMs(), now.longestPutMs())));
  }

  /** Passes share 0's word on. Any thread may call it. */
  void onDrained() {
    loads.stream().skip(1).forEach(load -> load.tell(new Signal.Drained()));
  }

  /** The records that could be had, in the shares' order. */
  List<ShareRecord> awaitRecords(RunClock clock) throws InterruptedException {
    List<byte[]> files = new ArrayList<>();
    for (long nextProgressUs = PROGRESS_EVERY_US; !playing.isEmpty(); ) {
      TimeUnit.MILLISECONDS.sleep(STEP_MS);
      for (Machine load : List.copyOf(playing.keySet())) {
        collect(load, clock.nowUs(), files);
      }
      if (!wasCut() && mayCut && unsaved() > mostUnsaved) {
        givenUp = true;
        listener.onNote("The step is given up, with " + unsaved() + " puts unsaved.");
      }
      if (!wasCut() && clock.nowUs() >= latestEndUs() && !playing.isEmpty()) {
        cutUs = clock.nowUs();
        listener.onNote("At " + cutUs / 1_000_000 + " s the shares are told to end.");
        playing.keySet().forEach(load -> load.tell(new Signal.CutShort()));
      }
      if (clock.nowUs() >= nextProgressUs) {
        nextProgressUs = clock.nowUs() + PROGRESS_EVERY_US;
        tellProgress();
      }
    }
    return files.parallelStream()
        .map(Playing::read)
        .sorted(Comparator.comparingInt(record -> record.share().index()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static ShareRecord read(byte[] file) {
    try {
      return History.readShare(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void collect(Machine load, long nowUs, List<byte[]> files) throws InterruptedException {
    CompletableFuture<Signal.Played> call = Objects.requireNonNull(playing.get(load));
    if (wasCut() && nowUs - cutUs > HAND_IN_US) {
      call.completeExceptionally(new BenchException(load.name + " handed in no record"));
    }
    if (call.isDone()) {
      playing.remove(load);
      try {
        Signal.Played played = Machine.await(call);
        files.add(played.record());
        if (!played.failure().isEmpty()) {
          lose(load.name + " failed: " + played.failure(), nowUs);
        }
      } catch (BenchException e) {
        lose(String.valueOf(e.getMessage()), nowUs);
      }
    }
  }

  private void lose(String reason, long nowUs) {
    losses.add(reason);
    listener.onNote("At " + nowUs / 1_000_000 + " s a share is lost: " + reason);
  }

  private long latestEndUs() {
    if (givenUp
        || (mayCut ? !losses.isEmpty() : !Preflight.canSpare(losses.size(), loads.size()))) {
      return Long.MIN_VALUE;
    }
    long loadUs = Trigger.micros(farm.workload().seconds());
    Integer drainS = farm.drainS();
    if (drainS != null) {
      return loadUs + Trigger.micros(drainS);
    }
    return losses.isEmpty() ? Long.MAX_VALUE : loadUs + 1000 * Clients.DEADLINE.toMillis();
  }

  private synchronized long unsaved() {
    return progress.values().stream()
        .mapToLong(told -> told.refusedPuts() + told.unknownPuts())
        .sum();
  }

  /** Whether so many puts were unsaved that no higher rate is worth trying. */
  boolean givenUp() {
    return givenUp;
  }

  /** How long the readouts put. */
  double playedS() {
    return Math.min(farm.workload().seconds(), Math.max(1, cutUs / 1e6));
  }

  boolean wasCut() {
    return cutUs != Long.MAX_VALUE;
  }

  /** Why the records can't be checked, or null if no share was lost. */
  @Nullable String failure() {
    return losses.isEmpty() ? null : Preflight.some(losses, "; ");
  }

  private synchronized void tellProgress() {
    progress.values().stream()
        .sorted(Comparator.comparingInt(each -> -each.second()))
        .reduce(Progress::plus)
        .ifPresent(listener::onProgress);
    progress.replaceAll((machine, told) -> told.withLongestPutMs(0));
  }
}
