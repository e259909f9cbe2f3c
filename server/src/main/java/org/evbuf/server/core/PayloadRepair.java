package org.evbuf.server.core;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Membership;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.Payloads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the payloads that replicas lack, by key, from any member that has them. That makes late
 * copies, fills a new replica and mends a damaged payload alike. A payload that is deleted
 * meanwhile is never fetched.
 */
final class PayloadRepair {
  private static final Logger LOG = LoggerFactory.getLogger(PayloadRepair.class);
  private static final int MAX_LOGGED_DAMAGE = 100;

  /** While the farm keeps up, nearly every event is deleted sooner than this. */
  static final long LATE_COPY_MS = 3000;

  private static final long BYTES_PER_TICK = 3 << 20;

  /** What repair and late copies may take even in a burst. */
  private static final long PRESSED_REPAIR_BYTES_PER_TICK = 256 << 10;

  private static final long PRESSED_LATE_BYTES_PER_TICK = 32 << 10;

  /** Otherwise a node fetches at a rate that would make up what it lacks in this long. */
  private static final int REPAIR_TICKS = 3000 / NodeCore.TICK_MS;

  private static final int LATE_CATCH_UP_TICKS = 8000 / NodeCore.TICK_MS;

  private static final int MAX_FETCHES = 4;
  private static final long TIMEOUT_MS = 1000;
  private static final long RETRY_MS = 50;

  /** Less than it takes an owner to suspect a follower. */
  private static final long SILENT_MS = 400;

  private static final class Fetch {
    boolean underWay;
    long nextMs;
    int source;
  }

  private final Shared node;
  private final Replicas replicas;
  private final Map<Integer, Fetch> fetches = new TreeMap<>();
  private long allowanceBytes;

  PayloadRepair(Shared node, Replicas replicas) {
    this.node = node;
    this.replicas = replicas;
  }

  void tick() {
    boolean urgent = false;
    long lackingBytes = 0;
    for (Replica replica : replicas.ofEvents()) {
      long damaged = replica.events().payloads().takeDamagedFragments();
      if (damaged > 0 && node.stats().damagedFragments < MAX_LOGGED_DAMAGE) {
        LOG.warn(
            "{} fragments of group {} are damaged on this disk, and will be fetched from a peer",
            damaged,
            replica.group);
      }
      node.stats().damagedFragments += damaged;
      if (lacksPayloads(replica)) {
        replica.events().payloads().checkAge();
        urgent |= urgent(replica);
        lackingBytes += replica.events().payloads().lackingBytes();
        fetches.computeIfAbsent(replica.group, group -> new Fetch());
        if (replica.raft.leadership() == null) {
          replica.events().payloads().dropCache();
        }
      }
    }
    long bytesPerTick = bytesPerTick(urgent, lackingBytes);
    allowanceBytes = Math.min(allowanceBytes + bytesPerTick, 2 * bytesPerTick);
    if (fetches.isEmpty()) {
      return;
    }
    fetches.keySet().removeIf(group -> !lacksPayloads(replicas.getOrBlank(group)));
    for (Fetch fetch : fetches.values()) {
      if (fetch.underWay && node.nowMs() >= fetch.nextMs) {
        fetch.underWay = false;
        fetch.source++;
      }
    }
    fetchMore();
  }

  private long bytesPerTick(boolean urgent, long lackingBytes) {
    if (node.delay().pressed()) {
      return urgent ? PRESSED_REPAIR_BYTES_PER_TICK : PRESSED_LATE_BYTES_PER_TICK;
    }
    // Fetching all at full speed would itself press a small machine.
    long catchUpTicks = urgent ? REPAIR_TICKS : LATE_CATCH_UP_TICKS;
    return Math.min(BYTES_PER_TICK, PRESSED_REPAIR_BYTES_PER_TICK + lackingBytes / catchUpTicks);
  }

  private static boolean lacksPayloads(Replica replica) {
    return replica.events().payloads().lackingBytes() > 0;
  }

  private static boolean urgent(Replica replica) {
    return replica.raft.mustFetchNow() || replica.events().payloads().repairing();
  }

  /** Lost copies go before late ones. */
  private void fetchMore() {
    fetchMore(true);
    fetchMore(false);
  }

  private void fetchMore(boolean urgent) {
    long underWay = fetches.values().stream().filter(fetch -> fetch.underWay).count();
    for (Map.Entry<Integer, Fetch> each : fetches.entrySet()) {
      Fetch fetch = each.getValue();
      Replica replica = replicas.getOrBlank(each.getKey());
      if (underWay < MAX_FETCHES
          && !fetch.underWay
          && node.nowMs() >= fetch.nextMs
          && urgent(replica) == urgent) {
        ask(replica, fetch);
        underWay += fetch.underWay ? 1 : 0;
      }
    }
  }

  private void ask(Replica replica, Fetch fetch) {
    Membership members = replica.raft.log().members();
    // A learner leaves the last of the room to events that have begun. A voter is needed for those.
    boolean voter = members.voters().contains(node.self());
    boolean allowed = allowanceBytes > 0 && node.space().fitsAppend();
    // An owner takes what its workers are waiting for, whatever the allowance and the room.
    boolean owner = replica.raft.leadership() != null;
    if (!(allowed || owner)
        || !Priority.COPIES.admitted(node)
        || (!voter && node.space().roomForNewBytes() <= 0)) {
      return;
    }
    Payloads.Wanted wanted =
        !hasSource(members)
            ? null
            : replica
                .events()
                .nextWanted(
                    owner,
                    !allowed ? Payloads.NEVER : urgent(replica) ? 0 : LATE_COPY_MS,
                    node.store().sizes().chunkBytes() * 4);
    if (wanted != null) {
      // Followers first, as the owner has the readouts and workers to serve. But a follower's
      // silence may be the very reason for this fetch.
      List<Long> sources =
          members.voters().stream()
              .filter(this::isSource)
              .sorted(
                  Comparator.comparing(
                          (Long member) -> !node.peers().heardWithin(member, SILENT_MS))
                      .thenComparing(member -> member == replica.raft.leader()))
              .toList();
      fetch.underWay = true;
      fetch.nextMs = node.nowMs() + TIMEOUT_MS;
      node.peers()
          .sendBulk(
              sources.get(fetch.source % sources.size()),
              new PeerMessage.WantPayloads(replica.group, wanted));
    }
  }

  private boolean hasSource(Membership members) {
    return members.voters().stream().anyMatch(this::isSource);
  }

  private boolean isSource(long member) {
    return member != node.self() && node.peers().live(member);
  }

  void onWant(long from, PeerMessage.WantPayloads want) {
    Replica replica = replicas.get(want.group());
    Consumer<@Nullable Fragments> answer =
        fragments ->
            node.peers()
                .sendBulk(
                    from,
                    new PeerMessage.HavePayloads(
                        want.group(),
                        want.wanted().run(),
                        Objects.requireNonNullElse(fragments, Fragments.NONE)));
    if (replica != null
        && replica.machine() instanceof EventMachine events
        && !node.store().reader().congested()) {
      events.queries().select(want.wanted()).read(node.store().reader(), answer);
    } else {
      answer.accept(null);
    }
  }

  void onHave(PeerMessage.HavePayloads have) {
    Fetch fetch = fetches.get(have.group());
    if (fetch == null) {
      return;
    }
    Replica replica = replicas.getOrBlank(have.group());
    EventMachine events = replica.events();
    long bytes = 0;
    if (node.space().fitsAppend()) {
      boolean repairing = events.payloads().repairing();
      bytes = events.fill(have.run(), have.fragments(), node.store());
      node.stats().repairedBytes += repairing ? bytes : 0;
      node.stats().fetchedBytes += bytes;
    } else if (replica.raft.leadership() != null) {
      bytes = events.fill(have.run(), have.fragments(), null);
    }
    allowanceBytes -= bytes;
    fetch.underWay = false;
    fetch.nextMs = node.nowMs() + (bytes == 0 ? RETRY_MS : 0);
    fetch.source += bytes == 0 ? 1 : 0;
    fetchMore();
  }
}
