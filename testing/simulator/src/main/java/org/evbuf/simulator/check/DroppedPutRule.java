package org.evbuf.simulator.check;

import static org.evbuf.simulator.world.Violation.Rule.SAVED_ONCE_ACKNOWLEDGED;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.server.events.PayloadKey;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.LogRecord;
import org.evbuf.server.replica.RecoveredState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.store.Frame;
import org.evbuf.server.store.Recovery;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;

/**
 * Checks that a put which a node has synced, and in whose place its group has committed another
 * entry, can still be dumped from that node. Only another entry with the same fragment excuses it,
 * or a harmed disk, or the node's own count of what it had no room for.
 */
public final class DroppedPutRule implements Network.Tap {
  private static final int LOOK_US = 20_000;

  private record Slot(int group, long index) {}

  private record Term(int group, long term) {}

  private record Synced(SimNode node, Slot slot, long digest) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Seen(byte[] command, long sinceUs) {}

  private final Timeline timeline;
  private final Cluster cluster;
  private final Coverage coverage;
  private final Map<Host, Long> nextLookUs = new HashMap<>();
  private final Map<Synced, Seen> synced = new LinkedHashMap<>();

  /** By the term of the owner that sent it: the digest of each entry. */
  private final Map<Slot, Map<Long, Long>> sent = new HashMap<>();

  private final Map<Long, byte[]> commandsByDigest = new HashMap<>();
  private final Map<Term, Long> commits = new HashMap<>();

  public DroppedPutRule(Timeline timeline, Cluster cluster, Coverage coverage) {
    this.coverage = coverage;
    this.timeline = timeline;
    this.cluster = cluster;
  }

  @Override
  public void onSend(Host from, Host to, Object message) {
    if (message instanceof Packet packet) {
      packet.messages().forEach(this::hear);
      if (timeline.nowUs() >= nextLookUs.getOrDefault(from, 0L)) {
        nextLookUs.put(from, timeline.nowUs() + LOOK_US);
        cluster.upNodes().stream()
            .filter(node -> node.host() == from)
            .forEach(node -> look(node, packet.sequence()));
      }
    }
  }

  private void hear(PeerMessage message) {
    if (message instanceof PeerMessage.Raft raft
        && raft.message() instanceof RaftMessage.Heartbeat heartbeat) {
      commits.merge(new Term(raft.group(), raft.term()), heartbeat.commit(), Math::max);
    } else if (message instanceof PeerMessage.Entries entries && entries.group() != 0) {
      for (Frame frame : Frame.allIn(entries.spans())) {
        if (frame.head(LogRecord.CODEC) instanceof LogRecord.AnyEntry head) {
          sent.computeIfAbsent(new Slot(head.group(), head.index()), first -> new HashMap<>())
              .put(entries.term(), head.digest());
          if (head.kind() == LogRecord.Kind.COMMAND) {
            commandsByDigest.put(head.digest(), head.content());
          }
        }
      }
    }
  }

  private void look(SimNode node, long durableSequence) {
    for (Replica replica : node.replicas()) {
      long index = replica.commit();
      for (StoredEntry entry : replica.unapplied()) {
        index++;
        if (replica instanceof EventReplica
            && entry.hasValues()
            && entry.sequence() <= durableSequence) {
          synced.putIfAbsent(
              new Synced(node, new Slot(replica.group, index), entry.digest()),
              new Seen(entry.command, timeline.nowUs()));
        }
      }
    }
  }

  /** Reads the disks, and so is for the end of a simulation. */
  public void check() {
    synced.forEach(
        (entry, seen) -> {
          if (wasReplaced(entry) && !entry.node.disk().harmedSince(seen.sinceUs)) {
            coverage.uncounted(() -> requireKept(entry, PayloadKey.ofEntry(seen.command)));
          }
        });
  }

  private boolean wasReplaced(Synced entry) {
    Slot slot = entry.slot;
    return sent.getOrDefault(slot, Map.of()).entrySet().stream()
        .anyMatch(
            each ->
                each.getValue() != entry.digest
                    && commits.getOrDefault(new Term(slot.group, each.getKey()), 0L) >= slot.index);
  }

  private void requireKept(Synced entry, List<PayloadKey> fragments) {
    Set<PayloadKey> resent =
        commandsByDigest.entrySet().stream()
            .filter(other -> other.getKey() != entry.digest)
            .flatMap(other -> PayloadKey.ofEntry(other.getValue()).stream())
            .collect(Collectors.toSet());
    if (resent.containsAll(fragments) || isUndroppedOrCounted(entry)) {
      return;
    }
    List<PayloadKey> dumped = entry.node.droppedPuts().stream().map(this::keyOf).toList();
    for (PayloadKey fragment : fragments) {
      if (!resent.contains(fragment) && !dumped.contains(fragment.commonPart())) {
        throw new Violation(
            SAVED_ONCE_ACKNOWLEDGED,
            "%s synced %s and dropped it, yet neither its group nor its dump has that",
            entry.node,
            fragment);
      }
    }
  }

  private boolean isUndroppedOrCounted(Synced entry) {
    Recovery recovery = new Recovery(entry.node.disk().durablePart(), cluster.layout().sizes());
    RecoveredState state = new RecoveredState(recovery, () -> 0);
    state.load();
    return state.dropped.counts().freed() > 0
        || state.unapplied(entry.slot.group).stream().anyMatch(own -> own.digest() == entry.digest);
  }

  private PayloadKey keyOf(SimNode.DroppedPut put) {
    int length = put.value().length;
    return new PayloadKey(
            put.key().run(),
            put.key().event(),
            put.key().subdetector(),
            length,
            FragmentHasher.checksum(put.value()),
            FragmentTable.NO_FINGERPRINT)
        .commonPart();
  }
}
