package org.evbuf.protocol;

/**
 * Something that a node has decided about a group's owner or a node's fitness, and why.
 *
 * @param atMs in milliseconds since 1970
 * @param reason the deciding node's own fitness, or its verdict on the peer
 * @param peer the member that is to take over, or the node that is judged
 * @param group the one that is given away, or -1 for a verdict
 */
public record NodeDecision(long atMs, Kind kind, Fitness.Reason reason, long peer, int group) {
  /** The handovers come first. */
  public enum Kind {
    UNFIT("its owner was unfit"),
    RESIGNED("its unfit owner resigned"),
    CUT_OFF("another member reached more of the others"),
    UNWANTED("the map wanted its owner gone"),
    PLANNED("it went to its planned owner"),
    OWN_VERDICT("a node found itself unfit"),
    PEER_VERDICT("a peer was heard, but counted as down");

    private final String text;

    Kind(String text) {
      this.text = text;
    }

    public String text() {
      return text;
    }

    public boolean handover() {
      return compareTo(OWN_VERDICT) < 0;
    }
  }

  public static NodeDecision verdict(long atMs, Kind kind, Fitness verdict, long node) {
    return new NodeDecision(atMs, kind, verdict.reason(), node, -1);
  }
}
