package org.evbuf.server.raft;

import java.util.List;
import org.evbuf.protocol.Membership;

/**
 * Rises whenever a group is salvaged or founded anew. It sits in the high bits of both terms and
 * indexes, so a salvaged log outranks all that came before, and a replica from before gives up its
 * log on meeting it.
 *
 * <p>Those who start one may know nothing of each other. So the numbers come in rounds, in which
 * each has a place of its own: the controller first, then the members, then other nodes.
 */
public final class Generation {
  private static final int TERM_SHIFT = 32;
  private static final int INDEX_SHIFT = Membership.GENERATION_SHIFT;

  private static final int PLACES = 64;
  private static final int MEMBERS_PLACES = 8;

  /** The last that fits an index and a token. */
  public static final long LAST = Long.MAX_VALUE >>> INDEX_SHIFT;

  private Generation() {}

  /**
   * The generation that a node starts by a salvage. Its place keeps its tokens apart from those of
   * an heir in another lineage.
   *
   * @param known the latest generation that the node has heard of
   * @param members the group's, as the map has them
   * @param nodes all of the map's
   */
  public static long ofSalvage(long known, long heir, List<Long> members, List<Long> nodes) {
    List<Long> placed = members.stream().limit(MEMBERS_PLACES).toList();
    int place =
        placed.contains(heir)
            ? placed.indexOf(heir)
            : MEMBERS_PLACES + Math.floorMod(nodes.indexOf(heir), PLACES - 1 - MEMBERS_PLACES);
    return (known / PLACES + 1) * PLACES + 1 + place;
  }

  /** It outranks any salvage that an operator may be ordering meanwhile. */
  public static long ofRefounding(long known) {
    return (known / PLACES + 2 + MEMBERS_PLACES) * PLACES;
  }

  /** If not, no earlier generation of the group has had events. */
  public static boolean isOfSalvage(long generation) {
    return generation % PLACES != 0;
  }

  public static long ofTerm(long term) {
    return term >>> TERM_SHIFT;
  }

  public static long ofIndex(long index) {
    return index >>> INDEX_SHIFT;
  }

  public static boolean isStart(long index) {
    return index == start(ofIndex(index)).index();
  }

  /** Where a generation's log starts. Generation 0 is the group's founding. */
  public static RaftState.Position start(long generation) {
    return new RaftState.Position((generation << INDEX_SHIFT) + 1, generation << TERM_SHIFT);
  }
}
