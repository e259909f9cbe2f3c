package org.evbuf.server.events;

import java.util.List;
import java.util.PriorityQueue;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/**
 * Readies a peer's state to replace a replica's own, a slice at a time: links its events, and
 * points them at the payloads that the replica has. Until the end both states retain those, and the
 * new one follows whatever the old one moves, fetches or finds damaged.
 */
public final class Adoption {
  private final EventIndex next;
  private final EventIndex own;
  private final List<Event> read;
  private final PriorityQueue<Event> unlinked;
  private int queued;

  /** {@code own} may apply no entry until it has ended. */
  public Adoption(EventMachine next, EventMachine own) {
    this.next = next.index;
    this.own = own.index;
    read = this.next.linkAllButEvents();
    unlinked = new PriorityQueue<>(read.size() + 1, EventIndex.IN_ORDER);
    this.own.payloads.onMoved = this::follow;
  }

  /** Does about so many bytes of the index, and says whether the state is ready. */
  public boolean step(int itemBytes) {
    long leftBytes = itemBytes;
    for (; leftBytes > 0 && queued < read.size(); leftBytes -= Event.GONE_SNAPSHOT_BYTES) {
      unlinked.add(read.get(queued++));
    }
    while (leftBytes > 0 && !unlinked.isEmpty()) {
      Event event = unlinked.remove();
      leftBytes -= event.reservedBytes();
      next.link(event);
      if (event.state != EventState.GONE) {
        Event old = own.find(event.run.number, event.number);
        for (int subdetector = 0; subdetector < event.subdetectors; subdetector++) {
          event.setPosition(subdetector, positionOf(event, subdetector, old));
        }
        next.payloads.retain(event);
      }
    }
    return queued == read.size() && unlinked.isEmpty();
  }

  /** Call it as the state takes over, or is given up. */
  public void end() {
    own.payloads.onMoved = null;
    next.clockMs.resume();
  }

  private void follow(Event old, int subdetector) {
    Event event = next.find(old.run.number, old.number);
    if (event != null && event.list != null && subdetector < event.subdetectors) {
      if (event.stores(subdetector) || event.lacks(subdetector)) {
        CoverageMark.MOVED_DURING_INSTALL.reached();
        next.payloads.move(event, subdetector, positionOf(event, subdetector, old));
        if (event.lacks(subdetector)) {
          next.payloads.repair(event);
        }
      }
    }
  }

  private static long positionOf(Event event, int subdetector, @Nullable Event old) {
    long position =
        old != null
                && old.hasCopy(subdetector)
                && event.has(subdetector)
                && PayloadKey.of(old, subdetector).isOf(event)
            ? old.position(subdetector)
            : Event.LACKING;
    return Event.marked(position, event.lossMark(subdetector));
  }
}
