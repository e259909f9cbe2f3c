package org.evbuf.protocol;

/**
 * The history that a map belongs to. Each salvage of the controller begins a new one, since the
 * absent nodes may go on with the former. Numbers of groups, generations, runs and map versions
 * mean the same only within a lineage.
 *
 * @param id rises with the time of that salvage, and is above the former id. Only a node can make
 *     one
 * @param formerId the lineage that was salvaged
 * @param formerVersion the newest map of it that a survivor had
 */
public record Lineage(long id, long formerId, long formerVersion) {
  /** That of a cluster whose controller has never been salvaged. */
  public static final Lineage FIRST = new Lineage(0, 0, 0);

  /** In the year 2223. An id has room for no later time. */
  static final long LATEST_MS = 8_000_000_000_000L;

  /** The lineage that a salvage begins from that version of this one. */
  public Lineage next(long version, long nextId) {
    return new Lineage(nextId, id, version);
  }

  /** Whether this lineage has all that a map of another has. */
  public boolean continues(long otherId, long otherVersion) {
    return otherId == formerId && otherVersion <= formerVersion;
  }
}
