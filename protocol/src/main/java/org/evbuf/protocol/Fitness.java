package org.evbuf.protocol;

/**
 * The one verdict on a node, by the processor, disk and network that it can get. A node that is
 * merely full or busy is fit.
 */
public record Fitness(Reason reason) {
  public static final Fitness USUAL = new Fitness(Reason.NONE);

  /** The best first. */
  public enum Verdict {
    FIT,
    /** It votes and counts as a copy, but should do no work that a fitter node can do. */
    FOLLOW_ONLY,
    /** It counts no more than a dead node, even if it is heard. */
    DOWN
  }

  /** Why a node has its verdict, the mildest first. */
  public enum Reason {
    NONE(Verdict.FIT, "no fault"),
    /** It keeps its groups, but is the last to be given more. */
    WARMING(Verdict.FIT, "warming up"),
    /** It keeps its groups, as this may pass, but new ranges and payloads go elsewhere. */
    SQUEEZED(Verdict.FIT, "short of processor time"),
    UNREACHABLE(Verdict.FOLLOW_ONLY, "most clients are cut off"),
    OVERFULL(Verdict.FOLLOW_ONLY, "half-built events have taken the last reserve"),
    STARVED(Verdict.FOLLOW_ONLY, "starved of processor time"),
    SLOW_DISK(Verdict.FOLLOW_ONLY, "slow disk"),
    DISTANT(Verdict.FOLLOW_ONLY, "long round trips"),
    SLOW_LINK(Verdict.FOLLOW_ONLY, "slow uplink"),
    MUTE(Verdict.FOLLOW_ONLY, "outgoing data is lost"),
    DEAF(Verdict.DOWN, "incoming data is lost"),
    HUNG_DISK(Verdict.DOWN, "hung disk"),
    SILENT(Verdict.DOWN, "silent");

    private final Verdict verdict;
    private final String text;

    Reason(Verdict verdict, String text) {
      this.verdict = verdict;
      this.text = text;
    }

    /** A few words for operators. */
    public String text() {
      return text;
    }

    public Reason worse(Reason other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  /** This one, unless that reason is worse than its own. */
  public Fitness atBest(Reason other) {
    return reason.worse(other) == reason ? this : new Fitness(other);
  }

  public Verdict verdict() {
    return reason.verdict;
  }

  public boolean fit() {
    return verdict() == Verdict.FIT;
  }

  public boolean down() {
    return verdict() == Verdict.DOWN;
  }

  /** Whether all of it works, but its processor, disk or network is far slower than is usual. */
  public boolean slow() {
    return !fit() && needsRelief() && reason.compareTo(Reason.SLOW_LINK) <= 0;
  }

  /** Whether any work is slow there, and not only an owner's. */
  public boolean needsRelief() {
    return reason == Reason.SQUEEZED || reason.compareTo(Reason.STARVED) >= 0;
  }

  /** Nodes with the same verdict have nothing to gain from each other. */
  public boolean fitterThan(Fitness other) {
    return verdict().compareTo(other.verdict()) < 0;
  }
}
