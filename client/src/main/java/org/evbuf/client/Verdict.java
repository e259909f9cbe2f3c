package org.evbuf.client;

import org.evbuf.protocol.Action;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link WorkerLoop}'s handler has decided about its event.
 *
 * @param kind the action to send, or null for none
 * @param stream a kept event's stream, or empty
 */
public record Verdict(Action.@Nullable Kind kind, String stream) {
  public static final Verdict DELETE = new Verdict(Action.Kind.DELETE, "");

  /** Keeps the event in no particular stream. */
  public static final Verdict KEEP = keep("");

  /** See {@link Claim#release}. */
  public static final Verdict RELEASE = new Verdict(Action.Kind.RELEASE, "");

  /** See {@link Claim#giveBack}. */
  public static final Verdict GIVE_BACK = new Verdict(Action.Kind.GIVE_BACK, "");

  /** Sends nothing and renews no more: the handler has ended the claim, or lets it expire. */
  public static final Verdict NONE = new Verdict(null, "");

  /** Throws for a stream's name that the owner would refuse, so that the handler fails. */
  public Verdict {
    if (kind == Action.Kind.RENEW) {
      throw new IllegalArgumentException("a renewal is no verdict");
    } else if (kind != null && !new Action(kind, 0, 0, 0, stream).hasValidStream()) {
      throw new IllegalArgumentException(Action.STREAM_RULE);
    }
  }

  /** Passes the event on to the archivers, under a stream's name. */
  public static Verdict keep(String stream) {
    return new Verdict(Action.Kind.KEEP, stream);
  }
}
