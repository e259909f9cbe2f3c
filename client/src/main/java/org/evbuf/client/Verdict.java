package org.evbuf.client;

import java.util.List;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Decision;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link WorkerLoop}'s handler has decided about its event.
 *
 * @param kind the action to send, or null for none
 * @param stream a kept event's streams with commas between them, or empty
 * @param result a kept event's result, which is copied, or empty
 */
public record Verdict(Action.@Nullable Kind kind, String stream, byte[] result) {
  public static final Verdict DELETE = new Verdict(Action.Kind.DELETE, "");

  /** Keeps the event in no particular stream. */
  public static final Verdict KEEP = keep("");

  /** Sends the event on to the next filter stage, without a result. */
  public static final Verdict PASS = new Verdict(Action.Kind.PASS, "");

  /** See {@link Claim#release}. */
  public static final Verdict RELEASE = new Verdict(Action.Kind.RELEASE, "");

  /** See {@link Claim#giveBack}. */
  public static final Verdict GIVE_BACK = new Verdict(Action.Kind.GIVE_BACK, "");

  /** Sends nothing and renews no more: the handler has ended the claim, or lets it expire. */
  public static final Verdict NONE = new Verdict(null, "");

  /** Throws for streams or a result that the owner would refuse, so that the handler fails. */
  public Verdict {
    if (kind == Action.Kind.RENEW) {
      throw new IllegalArgumentException("a renewal is no verdict");
    }
    String problem = kind == null ? "" : new Action(kind, 0, 0, 0, stream).problem(result);
    if (!problem.isEmpty()) {
      throw new IllegalArgumentException(problem);
    }
    result = Decision.copyOf(result);
  }

  private Verdict(Action.@Nullable Kind kind, String stream) {
    this(kind, stream, Decision.NO_RESULT);
  }

  /** Passes the event on to the archivers, under a stream's name. */
  public static Verdict keep(String stream) {
    return new Verdict(Action.Kind.KEEP, stream);
  }

  /** See {@link Claim#pass}. */
  public static Verdict pass(String stage, byte[] result) {
    return new Verdict(Action.Kind.PASS, stage, result);
  }

  /** See {@link Claim#keep(List, byte[])}. */
  public static Verdict keep(List<String> streams, byte[] result) {
    return new Verdict(Action.Kind.KEEP, String.join(",", streams), result);
  }
}
