package org.evbuf.protocol;

/**
 * The one verdict on a node, by the processor, disk and network that it can get. A node that is
 * merely full or busy is fit.
 *
 * @param weight its speed, where {@link #USUAL_WEIGHT} is that of a usual neighbour
 */
public record Fitness(Reason reason, int weight) {
  public static final int USUAL_WEIGHT = 100;
  public static final Fitness USUAL = new Fitness(Reason.NONE, USUAL_WEIGHT);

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
    NONE(Verdict.FIT),
    WARMING(Verdict.FOLLOW_ONLY),
    /** Most of its clients can't reach it. */
    UNREACHABLE(Verdict.FOLLOW_ONLY),
    /** Half-built events have taken its last reserve. */
    OVERFULL(Verdict.FOLLOW_ONLY),
    /** Its machine has little processor time to give it. */
    STARVED(Verdict.FOLLOW_ONLY),
    SLOW_DISK(Verdict.FOLLOW_ONLY),
    SLOW_LINK(Verdict.FOLLOW_ONLY),
    HUNG_DISK(Verdict.DOWN),
    /** It is heard, but doesn't get what is sent to it. */
    DEAF(Verdict.DOWN),
    SILENT(Verdict.DOWN);

    private final Verdict verdict;

    Reason(Verdict verdict) {
      this.verdict = verdict;
    }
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

  /** Whether any work is slow there, and not only an owner's. */
  public boolean needsRelief() {
    return reason.compareTo(Reason.STARVED) >= 0;
  }

  /** Nodes with the same verdict have nothing to gain from each other. */
  public boolean fitterThan(Fitness other) {
    return verdict().compareTo(other.verdict()) < 0;
  }
}
