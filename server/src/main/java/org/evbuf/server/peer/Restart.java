package org.evbuf.server.peer;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.evbuf.server.store.LogWriter;

/** Which of a node's replicas must wait after a restart, and for whom they needn't. */
public final class Restart {
  private final Marker marker;
  private final LogWriter log;
  private final Set<Long> gone = new HashSet<>();

  /** The groups whose waits are over, on the strength of promises up to {@link #endedSequence}. */
  private final BitSet ended = new BitSet();

  private long endedSequence;

  public Restart(Marker marker, LogWriter log) {
    this.marker = marker;
    this.log = log;
  }

  /** Whether this node's disk may lack something that the node has promised the group. */
  public boolean mayHaveForgotten(int group) {
    return !marker.vouchesFor(group);
  }

  /**
   * The replica has caught up with all that it may have forgotten. Call at each tick for as long as
   * that holds. A later restart is spared the wait only once the disk has caught up too.
   */
  public void onWaitOver(int group) {
    if (group >= 0 && mayHaveForgotten(group) && !ended.get(group)) {
      ended.set(group);
      endedSequence = log.sequence();
      vouchIfDurable();
    }
  }

  /** Only comparing shows that a replica has diverged, so it must compare after a restart again. */
  public void onDiverged(int group) {
    ended.clear(group);
    marker.setVouchesFor(group, false);
  }

  /** The cluster had only so many groups at some time since the restart. */
  public void onGroupsCounted(int groups) {
    marker.vouchFrom(groups);
  }

  /** Call before any replica hears that the log's durable sequence has risen. */
  public void onSynced() {
    marker.onSynced(log.durableSequence());
    vouchIfDurable();
  }

  private void vouchIfDurable() {
    if (!ended.isEmpty() && log.durableSequence() >= endedSequence) {
      marker.onSynced(log.durableSequence());
      ended.stream().forEach(group -> marker.setVouchesFor(group, true));
      ended.clear();
    }
  }

  public void keepMarkerIn(Markers markers) {
    marker.keepIn(markers);
  }

  /** The node has said that it can't trust its disk, so waiting for it would tell nothing. */
  public void onGone(long node) {
    gone.add(node);
  }

  /** Whether this node had that identity until it emptied its disk, and so may speak for it. */
  public boolean hasErased(long node) {
    return log.hasReplaced(node);
  }

  /** It may have started again, on a disk that it trusts. */
  public void onHeard(long node) {
    if (!gone.isEmpty()) {
      gone.remove(node);
    }
  }

  public boolean gone(long node) {
    return gone.contains(node);
  }
}
