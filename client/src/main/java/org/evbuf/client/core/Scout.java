package org.evbuf.client.core;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a worker looks for events: it parks watches at a few home nodes, and claims where
 * the oldest event seems to be. It is consulted only while some claim is waiting.
 *
 * <p>Offers say how many other workers watch a node. A worker adopts the neglected nodes that it
 * comes across, and each is a reason to look at more, so a lone worker soon watches them all. It
 * leaves crowded ones, so a big farm keeps few links. It also visits every node in slow rotation,
 * so that no event depends on those counts being right.
 */
final class Scout {
  private static final int MIN_HOMES = 6;

  /** Other watchers: under the first a home suggests more like it; under the second, adopt. */
  private static final int LONELY = 2;

  private static final int NEGLECTED = 4;
  private static final int CROWDED = 12;
  private static final int VISITS_PER_FIND = 4;
  private static final int REVISIT_MS = 3_000;
  private static final int PARK_MS = 3_000;
  private static final int MAX_PARK_MS = 12_000;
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
  private long firstLookMs = Source.LONG_AGO;

  Scout(Context context, Sources sources) {
    this.context = context;
    this.sources = sources;
  }

  /** The node to claim from now, if any. */
  @Nullable Source choose(long nowMs) {
    return awaitsFirstOffers(nowMs) ? null : sources.oldest(nowMs);
  }

  /** Otherwise a new client's first claim would go to the nearest node, not the oldest event. */
  private boolean awaitsFirstOffers(long nowMs) {
    return nowMs - firstLookMs < context.roundTrip.doubtMs()
        && homes.stream().anyMatch(home -> home.asked == Source.Asked.POLLED);
  }

  /** Asks nodes for offers, and returns when to do so again if none comes. */
  long look(int wanted, long nowMs) {
    settleHomes();
    if (firstLookMs == Source.LONG_AGO) {
      firstLookMs = nowMs;
      homes.forEach(sources::poll);
    }
    left.forEach(source -> leave(source, nowMs));
    left.clear();
    if (nowMs >= rotateAtMs) {
      rotate(nowMs);
    }
    visit(nowMs);
    long againMs =
        awaitsFirstOffers(nowMs) ? firstLookMs + context.roundTrip.doubtMs() : rotateAtMs;
    for (Source home : homes) {
      againMs = Math.min(againMs, tend(home, wanted, nowMs));
    }
    return againMs;
  }

  /** The source has answered a watch or, with {@code NOTHING}, a claim. */
  void onOffer(Source source, Source.Asked answering, long nowMs) {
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
    } else if (neglected(source)) {
      homes.add(source);
      owe(VISITS_PER_FIND);
    } else if (answering == Source.Asked.NOTHING && !olderThanAtHome(source, nowMs)) {
      source.forgetOffer();
    } else if (source.equals(lastVisited)) {
      left.add(source);
    }
  }

  /** Whether it has looked wherever it means to, so that a claim which has waited may end. */
  boolean covering() {
    return all.stream()
        .noneMatch(
            source ->
                source.asked == Source.Asked.POLLED
                    && source.lastHeardSerial == 0
                    && source.peer.usable());
  }

  private boolean olderThanAtHome(Source visited, long nowMs) {
    return homes.stream()
        .allMatch(
            home -> home.events(nowMs) == 0 || home.oldestReadyAtMs > visited.oldestReadyAtMs);
  }

  private void owe(int visits) {
    visitsOwed = Math.min(visitsOwed + visits, all.size() - homes.size());
  }

  /** Follows the map, and replaces homes that are down unless few others would see them return. */
  private void settleHomes() {
    List<Source> listed = sources.all();
    if (!listed.equals(all)) {
      all = new ArrayList<>(listed);
      homes.retainAll(new HashSet<>(all));
      nextVisit = 0;
    }
    // A slow home is not made up for: in a stampede that would only add links to the crush.
    if (all.size() > MIN_HOMES) {
      homes.removeIf(home -> home.peer.down() && !neglected(home));
    }
    for (boolean evenIfDown : new boolean[] {false, true}) {
      for (int i = 0; homes.size() < MIN_HOMES && i < all.size(); i++) {
        if (evenIfDown || !all.get(i).peer.down()) {
          homes.add(all.get(i));
        }
      }
    }
  }

  private static boolean neglected(Source source) {
    return source.lastHeardSerial > 0 && source.watchers < NEGLECTED;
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
      int waitMs =
          home.lastHeardSerial == 0
              ? 0
              : (int)
                  context.jitter(Math.min(MAX_PARK_MS, PARK_MS * (1 + home.watchers / CROWDED)));
      sources.watch(home, wanted, waitMs);
      return home.answerDueMs + RETRY_MS;
    }
    return nowMs + RETRY_MS;
  }
}
