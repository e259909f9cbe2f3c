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
 * Fetches the payloads that replicas lack, by key, from any member that has them. That fills a new
 * replica and mends a damaged payload alike. A payload that is deleted meanwhile is never fetched.
 */
final class PayloadRepair {
  private static final Logger LOG = LoggerFactory.getLogger(PayloadRepair.class);
  private static final int MAX_LOGGED_DAMAGE = 100;
  private static final long BYTES_PER_TICK = 3 << 20;
  private static final int MAX_FETCHES = 4;
  private static final long TIMEOUT_MS = 1000;
  private static final long RETRY_MS = 50;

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
    allowanceBytes = Math.min(allowanceBytes + BYTES_PER_TICK, 2 * BYTES_PER_TICK);
    for (Replica replica : replicas.ofEvents()) {
      long damaged = replica.events().payloads().takeDamagedFragments();
      if (damaged > 0 && node.stats().damagedFragments < MAX_LOGGED_DAMAGE) {
        LOG.warn(
            "{} fragments of group {} are damaged on this disk, and will be fetched from a peer",
            damaged,
            replica.group);
      }
      node.stats().damagedFragments += damaged;
      if (replica.machine().lacksPayloads()) {
        fetches.computeIfAbsent(replica.group, group -> new Fetch());
      }
    }
    if (fetches.isEmpty()) {
      return;
    }
    fetches.keySet().removeIf(group -> !replicas.getOrBlank(group).machine().lacksPayloads());
    for (Fetch fetch : fetches.values()) {
      if (fetch.underWay && node.nowMs() >= fetch.nextMs) {
        fetch.underWay = false;
        fetch.source++;
      }
    }
    fetchMore();
  }

  private void fetchMore() {
    long underWay = fetches.values().stream().filter(fetch -> fetch.underWay).count();
    for (Map.Entry<Integer, Fetch> each : fetches.entrySet()) {
      Fetch fetch = each.getValue();
      if (underWay < MAX_FETCHES && !fetch.underWay && node.nowMs() >= fetch.nextMs) {
        ask(replicas.getOrBlank(each.getKey()), fetch);
        underWay += fetch.underWay ? 1 : 0;
      }
    }
  }

  private void ask(Replica replica, Fetch fetch) {
    Membership members = replica.raft.log().members();
    // A learner leaves the last of the room to events that have begun. A voter is needed for those.
    boolean voter = members.voters().contains(node.self());
    if (allowanceBytes <= 0
        || node.store().backlog() > 0.2
        || !node.space().fitsAppend()
        || (!voter && node.space().roomForNewBytes() <= 0)) {
      return;
    }
    // Followers first: the owner has the readouts and workers to serve.
    List<Long> sources =
        members.voters().stream()
            .filter(member -> member != node.self() && node.peers().live(member))
            .sorted(Comparator.comparing(member -> member == replica.raft.leader()))
            .toList();
    Payloads.Wanted wanted =
        sources.isEmpty()
            ? null
            : replica.events().payloads().nextWanted(node.store().sizes().chunkBytes() * 4);
    if (wanted != null) {
      fetch.underWay = true;
      fetch.nextMs = node.nowMs() + TIMEOUT_MS;
      node.peers()
          .sendBulk(
              sources.get(fetch.source % sources.size()),
              new PeerMessage.WantPayloads(replica.group, wanted));
    }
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
    long bytes =
        node.space().fitsAppend()
            ? replicas
                .getOrBlank(have.group())
                .events()
                .fill(have.run(), have.fragments(), node.store())
            : 0;
    node.stats().repairedBytes += bytes;
    allowanceBytes -= bytes;
    fetch.underWay = false;
    fetch.nextMs = node.nowMs() + (bytes == 0 ? RETRY_MS : 0);
    fetch.source += bytes == 0 ? 1 : 0;
    fetchMore();
  }
}
