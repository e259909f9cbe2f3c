package org.evbuf.protocol;

import java.util.List;

/**
 * Where a salvage of its group has left a replica.
 *
 * @param silent for an heir: the survivors whose word on a payload is overdue
 * @param logTimeMs for an outdated replica: how far its state had come
 */
public record SalvageState(Stage stage, List<Long> silent, long logTimeMs) {
  public static final SalvageState NONE = new SalvageState(Stage.NONE, List.of(), 0);

  /** What a node says that takes no part, and may not empty its disk. */
  public static final String DISK_KEPT =
      "the node keeps its disk, which may have events that their group lacks";

  public enum Stage {
    NONE,
    /** It is the heir, and the only voter until it has the payloads that other survivors hold. */
    GATHERING,
    /** The same, but it has no room for them. */
    FULL,
    /** It keeps the events of an earlier generation, and waits for the group's new state. */
    OUTDATED,
    /** It keeps them until they are dumped, as the group may lack some. */
    SET_ASIDE,
    /** It is the heir, and refuses puts until other nodes have copied it. */
    UNCOPIED,
    /** A client has told its node of a salvage of the controller, so it takes no part. */
    SUPERSEDED
  }

  /** Whether the replica has events, though its log is blank. */
  public boolean outdated() {
    return stage == Stage.OUTDATED || stage == Stage.SET_ASIDE;
  }
}
