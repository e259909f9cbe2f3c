package org.evbuf.server.controller;

import java.util.List;
import org.evbuf.server.raft.Forks;

/**
 * What a group has gone on without. Only an untrusted disk's own node can see whether that has any
 * of it, so it looks before it empties the disk.
 *
 * @param fragments those of which no voter can read a copy
 * @param forks where its log went on without the word of a witness
 */
public record GroupLosses(int group, List<Fragment> fragments, List<Forks.Fork> forks) {
  /** A group that has lost more needs every untrusted disk, until some of those events are gone. */
  public static final int MOST_FRAGMENTS = 1024;

  public record Fragment(long run, long event, int subdetector) {}

  public boolean any() {
    return !fragments.isEmpty() || !forks.isEmpty();
  }
}
