package org.evbuf.server.events;

/**
 * Compares a replica's state with a later one of its group. Only a salvage takes a committed
 * fragment back, so short of that, one which the later state lacks proves a second history.
 */
public final class LaterState {
  private final EventMachine later;
  private final Payloads payloads;
  private final HeldWalk comparing;
  private final HeldWalk dropping;
  private boolean contradicts;

  /** Neither may apply an entry while this is in use. */
  public LaterState(EventMachine later, EventMachine own) {
    this.later = later;
    payloads = own.payloads();
    comparing = new HeldWalk(own.index);
    dropping = new HeldWalk(own.index);
  }

  /** Compares about so many bytes of the index, and says whether the comparison has ended. */
  public boolean compare(int itemBytes) {
    return comparing.step(itemBytes, event -> contradicts |= contradicts(event)) || contradicts;
  }

  public boolean contradicts() {
    return contradicts;
  }

  /** Likewise gives up the payloads of the events that the later state has deleted. */
  public boolean dropDeletedPayloads(int itemBytes) {
    return dropping.step(itemBytes, this::dropIfDeleted);
  }

  private void dropIfDeleted(Event own) {
    Event there = later.index.find(own.run.number, own.number);
    for (int subdetector = 0; subdetector < own.subdetectors; subdetector++) {
      if ((there == null || there.state == EventState.GONE || there.isFreed(subdetector))
          && own.hasCopy(subdetector)) {
        payloads.move(own, subdetector, Event.LACKING);
      }
    }
  }

  /** An event that has finished there, and is forgotten, is no evidence either way. */
  private boolean contradicts(Event own) {
    Run run = later.index.runs.get(own.run.number);
    if (run == null) {
      return false;
    }
    Event there = run.events.get(own.number);
    return there == null ? !run.forgot(own.number) : contradicts(there, own);
  }

  private static boolean contradicts(Event later, Event own) {
    if (later.type != own.type) {
      return true;
    }
    for (int each = 0; each < Math.min(own.subdetectors, later.subdetectors); each++) {
      if (own.has(each)
          && later.compare(each, own.length(each), own.checksum(each), own.fingerprint(each))
              == Likeness.OTHER) {
        return true;
      }
    }
    return false;
  }
}
