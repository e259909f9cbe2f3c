package org.evbuf.server.peer;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * How far each peer has said that its disk is durable. A peer that starts with less has been rolled
 * back: it has forgotten votes and entries that others relied on, and must never be heard again.
 */
public final class RollbackDetector {
  public record PeerSequence(long node, long boot, long sequence) {}

  private final Map<Long, PeerSequence> sequences = new HashMap<>();
  private final Set<Long> unsaved = new TreeSet<>();

  public void restore(List<PeerSequence> saved) {
    saved.forEach(sequence -> sequences.put(sequence.node, sequence));
  }

  /** Records a packet's sequence, or returns false if its sender has been rolled back. */
  boolean accept(Packet.Sender from, long sequence) {
    PeerSequence known = sequences.get(from.id());
    if (known != null && known.boot != from.boot() && from.startSequence() < known.sequence) {
      return false;
    }
    if (known == null || known.boot != from.boot() || sequence > known.sequence) {
      sequences.put(from.id(), new PeerSequence(from.id(), from.boot(), sequence));
      unsaved.add(from.id());
    }
    return true;
  }

  /** Records the sequence of a node whose disk is damaged, and which so has no boot. */
  public void raise(long node, long sequence) {
    if (sequence > sequenceOf(node)) {
      sequences.put(node, new PeerSequence(node, 0, sequence));
      unsaved.add(node);
    }
  }

  long bootOf(long node) {
    PeerSequence known = sequences.get(node);
    return known == null ? 0 : known.boot;
  }

  long sequenceOf(long node) {
    PeerSequence known = sequences.get(node);
    return known == null ? 0 : known.sequence;
  }

  public List<PeerSequence> of(Collection<Long> nodes) {
    return nodes.stream().map(sequences::get).filter(Objects::nonNull).toList();
  }

  /** The sequences of these nodes that have changed since the last call. The caller saves them. */
  public List<PeerSequence> takeUnsaved(Set<Long> nodes) {
    unsaved.retainAll(nodes);
    List<PeerSequence> changed = of(unsaved);
    unsaved.clear();
    return changed;
  }
}
