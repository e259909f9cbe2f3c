package org.evbuf.protocol;

import java.util.regex.Pattern;

/**
 * What a claim's holder does with it.
 *
 * @param stream for {@code KEEP}: empty, or a name that matches {@link Limits#STREAM_PATTERN}
 */
public record Action(Kind kind, long run, long event, long token, String stream) {
  private static final Pattern STREAM = Pattern.compile(Limits.STREAM_PATTERN);

  /** Why an action without {@link #hasValidStream} is refused. */
  public static final String STREAM_RULE = "a stream's name must match " + Limits.STREAM_PATTERN;

  public boolean hasValidStream() {
    return stream.isEmpty() || STREAM.matcher(stream).matches();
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
    GIVE_BACK;

    /** Whether it takes the event out of its queue for good. Only such a winner is remembered. */
    public boolean finishes() {
      return this == DELETE || this == KEEP;
    }
  }
}
