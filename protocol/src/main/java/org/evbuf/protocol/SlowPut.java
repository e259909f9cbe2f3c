package org.evbuf.protocol;

import java.util.List;
import java.util.Optional;

/**
 * Where the time of one message of puts went.
 *
 * @param madeMs when its first put was made, in milliseconds since 1970
 * @param client the sender's address in a node's record, and empty in a client's own
 * @param steps a node knows only of the send that reached it
 * @param stages those at the owner that gave the last answer, if one did
 */
public record SlowPut(
    long madeMs,
    int tookMs,
    long run,
    int group,
    int fragments,
    String client,
    List<Step> steps,
    Optional<PutStages> stages) {
  /** No quicker put is recorded. */
  public static final int LEAST_MS = 200;

  /** {@code atMs} counts from {@link #madeMs}, and {@code node} is an address. */
  public record Step(int atMs, Kind kind, String node) {}

  /** What happened to one send. */
  public enum Kind {
    SENT,
    /** The node doesn't own the group. */
    REDIRECTED,
    /** The node asked for some or all of it again. */
    PUT_OFF,
    LINK_LOST,
    /** The client stopped waiting for this node's answer. */
    ABANDONED,
    ANSWERED,
    /** The node's group had not been given the range. */
    UNRULED,
    /** The range belongs to its slot's other group, which this node seems to own. */
    MOVED
  }
}
