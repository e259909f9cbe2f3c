package org.evbuf.server.events;

import static org.evbuf.server.events.EventState.CLAIMED;
import static org.evbuf.server.events.EventState.FILLING;
import static org.evbuf.server.events.EventState.GONE;
import static org.evbuf.server.events.EventState.WAITING;

import org.evbuf.protocol.Stages;

/**
 * An event's state and stage, as a checkpoint stores them. Before format 10 only bits 0 to 2 were
 * used.
 *
 * <pre>
 * bits 0-2  filling | waiting | claimed | waiting for an archiver | claimed by one | gone
 * bits 3-5  the filters' stage
 * bit 6     whether its {@link Event#passTokens} follow the event
 * </pre>
 */
final class StateByte {
  private static final EventState[] STATES = {FILLING, WAITING, CLAIMED, WAITING, CLAIMED, GONE};
  private static final int PASSED = 1 << 6;

  private StateByte() {}

  static int of(Event event) {
    int place =
        switch (event.state) {
          case FILLING -> 0;
          case WAITING -> event.isKept() ? 3 : 1 | (event.stage << 3);
          case CLAIMED -> event.isKept() ? 4 : 2 | (event.stage << 3);
          case GONE -> 5;
        };
    return event.passTokens.length > 0 ? place | PASSED : place;
  }

  static EventState state(int stored) {
    return STATES[stored & 7];
  }

  static int stage(int stored) {
    return (stored & 7) == 3 || (stored & 7) == 4 ? Stages.ARCHIVE : (stored >> 3) & 7;
  }

  static boolean hasPassTokens(int stored) {
    return (stored & PASSED) != 0;
  }
}
