package org.evbuf.client.core;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parks watches at a few home nodes, and claims where the oldest event seems to be.
 *
 * <p>Offers say how many other workers watch a node. A worker adopts the neglected nodes that it
 * comes across, and each is a reason to look at more, so a lone worker soon watches them all. It
 * leaves crowded ones, so a big farm keeps few links. It also visits every node in slow rotation,
 * so that no event depends on those counts being right.
 */
final class ParkedScout implements Scout {
  private static final int MIN_HOMES = 6;

  /** Other watchers: under the first a home suggests more like it; under the second, adopt. */
  private static final int LONELY = 2;

  private static final int NEGLECTED = 4;
  private static final int CROWDED = 12;
  private static final int VISITS_PER_FIND = 4;
  private static final int REVISIT_MS = 3_000;
  private static final int PARK_MS = 3_000;
  private static final int ROTATION_MS = 1_000;
  private static final int MAX_ROTATION_MS = 10_000;
  private static final int IDLE_LINK_MS = 10_000;
  private static final int RETRY_MS = 250;

  private final Context context;
  private final Sources sources;
  private final Set<Source> homes = new LinkedHashSet<>();

  /** Visited, or home no more: their links are closed before the next look. */
  private final List<Source> left = new ArrayList<>();

  private List<Source> all = List.of();
  private @Nullable Source lastVisited;
  private int nextVisit;
  private int visitsOwed;
  private long rotateAtMs = Source.LONG_AGO;
  private long firstLookMs = Alarm.NEVER;

  ParkedScout(Context context, Sources sources) {
    this.context = context;
    this.sources = sources;
  }

  @Override
  public @Nullable Source choose(long nowMs) {
    // A new client hears all its homes out, or its first claim would go to the nearest.
    boolean gathering = firstLookMs == Alarm.NEVER || nowMs - firstLookMs < Peer.OVERDUE_MS;
    return gathering && anyHomePolled() ? null : sources.oldest(nowMs);
  }

  @Override
  public long look(int wanted, long nowMs) {
    settleHomes();
    firstLookMs = Math.min(firstLookMs, nowMs);
    left.forEach(source -> leave(source, nowMs));
    left.clear();
    if (nowMs >= rotateAtMs) {
      rotate(nowMs);
    }
    visit(nowMs);
    long againMs = nowMs - firstLookMs < Peer.OVERDUE_MS ? nowMs + Sweeper.PERIOD_MS : rotateAtMs;
    for (Source home : homes) {
      againMs = Math.min(againMs, tend(home, wanted, nowMs));
    }
    return againMs;
  }

  @Override
  public void onOffer(Source source, Source.Asked answering, long nowMs) {
    if (homes.contains(source)) {
      if (source.watchers < LONELY) {
        owe(VISITS_PER_FIND);
      } else if (source.watchers > CROWDED
          && homes.size() > MIN_HOMES
          // Not all at once, or the crowd would become nobody.
          && context.random.nextInt(4) == 0) {
        homes.remove(source);
        left.add(source);
      }
    } else if (source.watchers < NEGLECTED) {
      homes.add(source);
      owe(VISITS_PER_FIND);
    } else if (answering == Source.Asked.NOTHING && !olderThanAtHome(source, nowMs)) {
      source.forgetOffer();
    } else if (source.equals(lastVisited)) {
      left.add(source);
    }
  }

  @Override
  public boolean covering() {
    return all.stream()
        .noneMatch(
            source ->
                source.asked == Source.Asked.POLLED
                    && source.lastHeardSerial == 0
                    && source.peer.usable());
  }

  private boolean anyHomePolled() {
    return homes.stream().anyMatch(home -> home.asked == Source.Asked.POLLED);
  }

  private boolean olderThanAtHome(Source visited, long nowMs) {
    return homes.stream()
        .allMatch(
            home -> home.events(nowMs) == 0 || home.oldestReadyAtMs > visited.oldestReadyAtMs);
  }

  private void owe(int visits) {
    visitsOwed = Math.min(visitsOwed + visits, all.size() - homes.size());
  }

  /** Follows the map, and makes up for homes that are down. */
  private void settleHomes() {
    List<Source> listed = sources.all();
    if (!listed.equals(all)) {
      all = new ArrayList<>(listed);
      homes.retainAll(new HashSet<>(all));
      nextVisit = 0;
    }
    if (homes.size() < all.size()) {
      long usable = homes.stream().filter(home -> home.peer.usable()).limit(MIN_HOMES).count();
      for (int i = 0; usable < MIN_HOMES && i < all.size(); i++) {
        usable += homes.add(all.get(i)) ? 1 : 0;
      }
    }
  }

  /** The more workers there are, the less often each needs to look around. */
  private void rotate(long nowMs) {
    long watchers = homes.stream().mapToLong(home -> home.watchers).min().orElse(0);
    long periodMs = Math.min(MAX_ROTATION_MS, ROTATION_MS * (1 + watchers / CROWDED));
    if (rotateAtMs != Source.LONG_AGO) {
      owe(1);
    }
    rotateAtMs = nowMs + context.jitter(periodMs);
    all.forEach(source -> leave(source, nowMs));
  }

  private void leave(Source source, long nowMs) {
    if (!homes.contains(source) && source.events(nowMs) == 0) {
      source.peer.hangUpIfIdleFor(IDLE_LINK_MS);
    }
  }

  private void visit(long nowMs) {
    for (int tried = 0; visitsOwed > 0 && tried < all.size(); tried++) {
      Source source = all.get(nextVisit);
      nextVisit = (nextVisit + 1) % all.size();
      if (!homes.contains(source) && nowMs - source.askedMs >= REVISIT_MS && source.peer.mayTry()) {
        sources.poll(source);
        lastVisited = source;
        visitsOwed--;
      }
    }
    visitsOwed = 0;
  }

  /** Keeps a watch at a home that has nothing, and returns when it next needs attention. */
  private long tend(Source home, int wanted, long nowMs) {
    if (home.asked != Source.Asked.NOTHING) {
      if (nowMs < home.answerDueMs + RETRY_MS) {
        return home.answerDueMs + RETRY_MS;
      }
      home.peer.poke();
      return nowMs + RETRY_MS;
    } else if (nowMs < home.restUntilMs) {
      return home.restUntilMs;
    } else if (!home.peer.usable()) {
      home.peer.poke();
    } else if (home.events(nowMs) == 0 && home.claimsInFlight == 0) {
      // A parked watch says nothing until it ends, so a stranger is polled first.
      int waitMs = home.lastHeardSerial == 0 ? 0 : (int) context.jitter(PARK_MS);
      sources.watch(home, wanted, waitMs);
      return home.answerDueMs + RETRY_MS;
    }
    return nowMs + RETRY_MS;
  }
}
