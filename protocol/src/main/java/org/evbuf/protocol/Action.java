package org.evbuf.protocol;

/**
 * What a claim's holder does with it.
 *
 * @param stream for {@code KEEP}: empty, or a name that matches {@link Limits#STREAM_PATTERN}
 */
public record Action(Kind kind, long run, long event, long token, String stream) {
  public enum Kind {
    /** Restarts the lease, at the length that the claim asked for. */
    RENEW,
    RELEASE,
    DELETE,
    /** Only for a filter's claim. */
    KEEP
  }
}
