package org.evbuf.server.core;

import io.netty.buffer.Unpooled;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.evbuf.server.store.LogWriter;

/**
 * How far each peer has said that its disk is durable. A peer that starts with less has been rolled
 * back: it has forgotten votes and entries that others relied on, and must never be heard again.
 */
final class Witnesses {
  record Mark(long node, long boot, long mark) {}

  private final Map<Long, Mark> marks = new HashMap<>();
  private final Set<Long> unsaved = new TreeSet<>();

  void restore(List<Mark> saved) {
    saved.forEach(mark -> marks.put(mark.node, mark));
  }

  /** Records a packet's mark, or returns false if its sender has been rolled back. */
  boolean accept(Packet.Sender from, long mark) {
    Mark known = marks.get(from.id());
    if (known != null && known.boot != from.boot() && from.startMark() < known.mark) {
      return false;
    }
    if (known == null || known.boot != from.boot() || mark > known.mark) {
      marks.put(from.id(), new Mark(from.id(), from.boot(), mark));
      unsaved.add(from.id());
    }
    return true;
  }

  /** Records the mark of a node whose disk is damaged, and which so has no boot. */
  void raise(long node, long mark) {
    Mark known = marks.get(node);
    if (mark > (known == null ? 0 : known.mark)) {
      marks.put(node, new Mark(node, 0, mark));
      unsaved.add(node);
    }
  }

  long bootOf(long node) {
    Mark known = marks.get(node);
    return known == null ? 0 : known.boot;
  }

  List<Mark> of(Collection<Long> nodes) {
    return nodes.stream().map(marks::get).filter(Objects::nonNull).toList();
  }

  /** Appends the marks of these nodes that have changed since the last call. */
  void save(Set<Long> nodes, LogWriter log) {
    unsaved.retainAll(nodes);
    if (!unsaved.isEmpty()) {
      log.append(LogRecord.CODEC, new LogRecord.Witnessed(of(unsaved)), Unpooled.EMPTY_BUFFER);
      unsaved.clear();
    }
  }
}
