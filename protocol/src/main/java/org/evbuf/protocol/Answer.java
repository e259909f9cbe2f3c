package org.evbuf.protocol;

import org.evbuf.protocol.wire.MalformedException;

/** Every answer that a call can end in. Stored and sent by ordinal: only append constants. */
public enum Answer {
  OK("Done."),
  SAVED("The fragment is on a majority's disks."),
  CONFLICT("The key already has another value, which stays. Check the run and event numbers."),
  FINISHED("The event or its run ended too long ago to recognise a repeat. Don't send it again."),
  EVENT_CLOSED("Not stored: the event went on without this fragment. Don't send it again."),
  RUN_CLOSED("Not stored: the run is closed. Open a new run."),
  FULL("Not stored: the buffer is full. Slow the trigger or add workers, then try again."),
  NO_MAJORITY("Nothing was done: too few replicas answer. Check `evbuf status`, then try again."),
  UNKNOWN("The outcome is in doubt. Send the same call again."),
  INVALID("Nothing was done. Correct the call."),
  STALE_TOKEN("The claim has ended, and another worker may hold the event. Discard your result."),
  DENIED("These credentials don't allow the call. Use those of the right role."),
  DAMAGED("No intact copy could be read. Try again; if it lasts, check `evbuf status`."),
  WRONG_CLUSTER("Nothing was done: another cluster is at these addresses now. Connect again."),
  TOO_LATE("It is too late to tell whether this event ever came. Count the fragment as lost."),
  WRONG_TYPE("Not stored: the event has another type. Check the event numbers and the trigger.");

  private static final Answer[] ALL = values();

  private final String advice;

  Answer(String advice) {
    this.advice = advice;
  }

  /** What the answer means for the caller, and what to do about it. */
  public String advice() {
    return advice;
  }

  /** Whether the client itself is refused, so that no other node or later try will do better. */
  public boolean refusesClient() {
    return this == DENIED || this == WRONG_CLUSTER;
  }

  public byte code() {
    return (byte) ordinal();
  }

  public static Answer of(byte code) {
    if (code < 0 || code >= ALL.length) {
      throw new MalformedException("unknown answer " + code);
    }
    return ALL[code];
  }
}
