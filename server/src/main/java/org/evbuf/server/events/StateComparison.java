package org.evbuf.server.events;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.wire.Codec;

/**
 * Finds out whether a replica's state is its owner's. At each {@link Command.Compare}, all replicas
 * take a digest of the same small part of their states, and the next one brings the owner's.
 *
 * <p>Replicas of two releases compare these digests, so how one is taken belongs to the level.
 */
public final class StateComparison {
  private static final Codec<RunConfig> CONFIG = Codec.of(RunConfig.class);
  private static final Codec<Ledger> LEDGER = Codec.of(Ledger.class);

  private static final int INTERVAL_MS = 1_000;
  private static final int SLICE_EVENTS = 64;

  private final EventIndex index;

  // None of the rest is stored. A replica that has just got its state skips one comparison.

  private long takenMs;
  private long digest;
  private long lastOwnerSinceMs;
  private boolean differs;

  /** Where the next slice begins, or else the last run that was gone through. */
  private Command.Key next = new Command.Key(0, 0);

  private boolean runGoesOn;

  StateComparison(EventIndex index) {
    this.index = index;
  }

  /**
   * Whether this state has differed from the present owner's. So if the owner is the odd one, all
   * others say so, and otherwise only the odd one.
   */
  public boolean differs() {
    return differs;
  }

  /** For an owner since that log time. An idle group stays idle. */
  Optional<Command> due(long ownerSinceMs) {
    long lastMs = Math.max(takenMs, ownerSinceMs);
    if (index.counters.timeMs <= lastMs || index.clockMs.getAsLong() - lastMs < INTERVAL_MS) {
      return Optional.empty();
    }
    Command.Key from = runGoesOn ? next : new Command.Key(runAfter(next.run()), 0);
    Run run = index.runs.active(from.run());
    int events = run == null ? 0 : run.fewerIfWide(SLICE_EVENTS);
    return Optional.of(new Command.Compare(ownerSinceMs, takenMs, digest, from, events));
  }

  private long runAfter(long last) {
    List<Long> runs = index.active.inUse().stream().map(run -> run.number).sorted().toList();
    return runs.stream()
        .filter(run -> run > last)
        .findFirst()
        .orElse(runs.isEmpty() ? last : runs.get(0));
  }

  void apply(Command.Compare command) {
    differs &= command.ownerSinceMs() == lastOwnerSinceMs;
    lastOwnerSinceMs = command.ownerSinceMs();
    differs |= command.lastTakenMs() == takenMs && command.lastDigest() != digest;
    takenMs = index.counters.timeMs;
    digest = digestOfGroup();
    next = command.from();
    runGoesOn = false;
    Run run = index.runs.active(next.run());
    if (run != null && !run.retired) {
      digest = 31 * digest + digestOf(run);
      int left = command.events();
      for (Event event : run.events.held(next.event(), -1)) {
        if (left-- == 0) {
          next = event.key();
          runGoesOn = true;
          break;
        }
        digest = 31 * digest + event.digest();
      }
    }
  }

  /** Nearly every change of any event moves one of these counters. */
  private long digestOfGroup() {
    Counters counters = index.counters;
    return fold(
        counters.orders,
        counters.claims,
        counters.level,
        counters.leastMapVersion,
        index.receipts.written(),
        index.fingerprintKey.value);
  }

  private long digestOf(Run run) {
    return fold(
        CONFIG.at(index.counters.level).digest(run.config()),
        LEDGER.at(index.counters.level).digest(run.ledger()),
        run.own.finished.events(),
        run.guests.finished.events());
  }

  private static long fold(long... numbers) {
    return Arrays.stream(numbers).reduce(0, (sum, number) -> 31 * sum + number);
  }
}
