package org.evbuf.server.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evbuf.server.raft.RaftState.Position;

/**
 * What a committed log remembers of its trimmed entries, so that it can tell whether a returning
 * replica's log is a part of it. That is the {@link RollCall} at which each node last came or went.
 *
 * <p>A replica that has committed as far as that roll call must have the same as its own last one.
 * One that stopped short of it must be on its trail. So no number of elections or entries hides a
 * second history, and where other nodes have crowded the record out, it says so. server/rollback.md
 * has the argument.
 *
 * @param presences the latest first
 * @param forks where it went on without the word of a witness, the latest first
 */
public record History(List<Presence> presences, List<Forks.Fork> forks) {
  public static final History NONE = new History(List.of(), List.of());

  private static final int KEPT_NODES = 64;
  private static final int KEPT_DIGESTS = 4096;
  private static final int KEPT_FORKS = 40;

  /** A node came or went with the roll call that has this index and digest. */
  public record Presence(long node, boolean present, long index, long digest, List<Integer> trail) {
    private Presence withoutTrail() {
      return new Presence(node, present, index, digest, List.of());
    }

    private boolean contradicts(Tip tip) {
      if (index <= tip.at.index()) {
        return digest != tip.rollCallDigest;
      }
      long back = index - tip.at.index();
      return back <= trail.size() && trail.get(trail.size() - (int) back) != (int) tip.digest;
    }
  }

  /**
   * Where a replica's committed log ends.
   *
   * @param rollCallDigest that of its own {@link Presence} there, or 0
   */
  public record Tip(Position at, long digest, long rollCallDigest) {
    public static final Tip NONE = new Tip(Position.NONE, 0, 0);
  }

  /** Where the log of that term's generation last went on without the word of a witness. */
  public Optional<Forks.Fork> lastSkip(long term) {
    return forks.stream()
        .filter(fork -> fork.skips() && Generation.ofTerm(fork.term()) == Generation.ofTerm(term))
        .findFirst();
  }

  Optional<Presence> of(long node) {
    return presences.stream().filter(presence -> presence.node == node).findFirst();
  }

  /** Whether the last roll call that named the node said the same. */
  boolean says(long node, boolean present) {
    for (Presence presence : presences) {
      if (presence.node == node) {
        return presence.present == present;
      }
    }
    return false;
  }

  /** Whether the node has committed what this log lacks. This one must have committed as far. */
  boolean leftOut(long node, Tip tip) {
    return forks.stream().anyMatch(fork -> fork.leftOut(tip.at))
        || of(node)
            .map(presence -> presence.contradicts(tip))
            .orElse(tip.rollCallDigest != 0 && presences.size() < KEPT_NODES);
  }

  /** Whether it has given up the part of its record that {@link #leftOut} would need. */
  boolean forgot(long node, Tip tip) {
    return of(node)
        .map(last -> !last.present && last.trail.isEmpty() && last.index > tip.at.index())
        .orElse(presences.size() >= KEPT_NODES);
  }

  History after(RollCall call, long index, long digest) {
    List<Presence> latest =
        Stream.concat(
                call.present().stream()
                    .map(node -> new Presence(node, true, index, digest, List.of())),
                call.absent().stream()
                    .map(node -> new Presence(node, false, index, digest, call.trail())))
            .filter(presence -> !says(presence.node, presence.present))
            .toList();
    List<Presence> all = new ArrayList<>(latest);
    int digests = latest.stream().mapToInt(presence -> presence.trail.size()).sum();
    for (Presence old : presences) {
      if (latest.stream().noneMatch(presence -> presence.node == old.node)) {
        digests += old.trail.size();
        all.add(digests <= KEPT_DIGESTS ? old : old.withoutTrail());
      }
    }
    for (int i = all.size() - 1; i >= 0 && all.size() > KEPT_NODES; i--) {
      if (!all.get(i).present) {
        all.remove(i);
      }
    }
    return new History(List.copyOf(all), forks);
  }

  History with(Forks.Fork fork) {
    return new History(
        presences,
        Stream.concat(forks.stream(), Stream.of(fork))
            .distinct()
            .sorted(Comparator.comparingLong(Forks.Fork::term).reversed())
            .limit(KEPT_FORKS)
            .toList());
  }
}
