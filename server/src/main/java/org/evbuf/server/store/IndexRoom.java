package org.evbuf.server.store;

/**
 * Who may use the heap that is set aside for a node's index.
 *
 * <p>Room for a second copy of the largest group is always kept, because a state passes through the
 * heap whole. So any state can be sent, and replaced by one that is no larger. New events and new
 * replicas stop at the limit. Voters may go a sixteenth further with what their groups hold
 * already, so that they can follow an owner that is as full as they are.
 */
public final class IndexRoom {
  /**
   * What the states that peers have offered would add.
   *
   * @param largestBytes the heap of the largest of them
   */
  public record Awaited(long heapBytes, long largestBytes, long snapshotBytes) {
    public static final Awaited NONE = new Awaited(0, 0, 0);

    public Awaited plus(Awaited other) {
      return new Awaited(
          heapBytes + other.heapBytes,
          Math.max(largestBytes, other.largestBytes),
          snapshotBytes + other.snapshotBytes);
    }
  }

  private long limitBytes;
  private long usedBytes;
  private long largestBytes;
  private long grownBytes;
  private long transferBytes;
  private Awaited awaited = Awaited.NONE;

  /** Takes the size of all the groups' indexes, and of the largest. */
  public void survey(long limitBytes, long usedBytes, long largestBytes) {
    this.limitBytes = limitBytes;
    this.usedBytes = usedBytes;
    this.largestBytes = largestBytes;
    grownBytes = 0;
  }

  /** A group's index has grown. Until the next survey it is taken to be the largest. */
  public void onGrown(long bytes) {
    usedBytes += bytes;
    largestBytes += bytes;
    grownBytes += bytes;
  }

  public long grownSinceSurveyBytes() {
    return grownBytes;
  }

  /** {@code bytes} is the heap that states on their way in and out take or have been promised. */
  public void setTransfers(long bytes, Awaited awaited) {
    transferBytes = bytes;
    this.awaited = awaited;
  }

  public Awaited awaited() {
    return awaited;
  }

  /** The limit less the room for a copy, if the groups keep their present proportions. */
  public long usableBytes() {
    double total = Math.max(1, usedBytes + awaited.heapBytes);
    return (long) (limitBytes * total / (total + Math.max(largestBytes, awaited.largestBytes)));
  }

  /** How far grants may go beyond the room for new events: half as far as voters can follow. */
  public long overdraftBytes() {
    return (votersLimitBytes() - limitBytes) / 2;
  }

  /** Whether a follower may take another put. */
  public boolean fitsPut() {
    return usedBytes + Math.max(largestBytes, transferBytes) < votersLimitBytes();
  }

  /** Whether a copy of a state that this node holds fits beside the other transfers. */
  public boolean fitsCopy(long bytes) {
    return transferBytes == 0 || usedBytes + transferBytes + bytes <= votersLimitBytes();
  }

  /** Whether a peer's state fits, first beside and then in place of one of {@code oldBytes}. */
  public boolean fitsState(long bytes, long oldBytes, boolean voter) {
    long afterwards = usedBytes + transferBytes - oldBytes + bytes + Math.max(largestBytes, bytes);
    return bytes <= oldBytes
        ? fitsCopy(bytes)
        : afterwards <= (voter ? votersLimitBytes() : limitBytes);
  }

  private long votersLimitBytes() {
    return limitBytes + limitBytes / 16;
  }
}
