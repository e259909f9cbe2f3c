package org.evbuf.protocol;

import java.util.regex.Pattern;
import org.evbuf.protocol.wire.AtMost;
import org.evbuf.protocol.wire.FormerComponents;

/**
 * What a claim's holder does with it.
 *
 * @param stream for {@code KEEP}: empty, or names that match {@link Limits#STREAM_PATTERN}, with
 *     commas between them. For {@code PASS}: a later stage, or empty for the next
 * @param queues it gets {@code DENIED} unless the claim came from one of these. A token is no
 *     secret, so it can't show that
 */
public record Action(
    Kind kind,
    long run,
    long event,
    long token,
    @AtMost(Limits.MAX_TEXT_BYTES) String stream,
    Queues queues) {
  private static final Pattern STREAM =
      Pattern.compile(
          "%1$s(?:,%1$s){0,%2$s}".formatted(Limits.STREAM_PATTERN, Limits.MAX_STREAMS - 1));

  /** Why a keep's streams are refused. */
  public static final String STREAM_RULE =
      "a keep names up to "
          + Limits.MAX_STREAMS
          + " streams, each of 1 to 64 letters, digits, dots, - and _, starting with a letter or digit, and not ending in a dot or .h5";

  @FormerComponents(before = 14)
  public Action(Kind kind, long run, long event, long token, String stream) {
    this(kind, run, event, token, stream, Queues.ALL);
  }

  /** The same, for a claim that also came from one of these. */
  public Action within(Queues allowed) {
    return allowed.hasAll(queues)
        ? this
        : new Action(kind, run, event, token, stream, queues.alsoIn(allowed));
  }

  /** Why the action is invalid with this result, which is empty for none. Empty if it is valid. */
  public String problem(byte[] result) {
    if (kind == Kind.PASS && !stream.isEmpty() && !Stages.problemOfName(stream).isEmpty()) {
      return Stages.problemOfName(stream);
    } else if (!stream.isEmpty() && !STREAM.matcher(stream).matches()) {
      return STREAM_RULE;
    } else if (result.length > Limits.MAX_RESULT_BYTES) {
      return "a result has at most " + Limits.MAX_RESULT_BYTES + " bytes, not " + result.length;
    }
    return result.length > 0 && !kind.handsOn() ? "only a keep or a pass has a result" : "";
  }

  public enum Kind {
    /** Restarts the lease, at the length that the claim asked for. */
    RENEW,
    /** The holder couldn't finish the event. Repeated, this leads to back-off and quarantine. */
    RELEASE,
    DELETE,
    /** Only for a filter's claim. */
    KEEP,
    /** The holder didn't try the event, so nothing counts against it. */
    GIVE_BACK,
    /** Sends the event on to a later filter stage. */
    PASS;

    /** Whether the event goes on to a later stage, with any result. */
    public boolean handsOn() {
      return this == KEEP || this == PASS;
    }

    /**
     * Whether it takes the event out of its queue for good. The owner remembers the token of such
     * an action, so that a repeat succeeds.
     */
    public boolean finishes() {
      return this == DELETE || handsOn();
    }
  }
}
