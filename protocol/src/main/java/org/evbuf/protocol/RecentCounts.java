package org.evbuf.protocol;

import java.io.ByteArrayOutputStream;
import java.util.List;
import org.evbuf.protocol.wire.Since;

/**
 * What a node counted in each of its last whole seconds. Seconds begin together on nodes whose
 * clocks agree, so their sum is exact however a run's ranges hop between them.
 *
 * @param ageMs since the last of those seconds ended
 * @param varints by second, the newest first, then by {@link Count}; seven bits to a byte
 * @param stages those that an event has entered or left in these seconds
 */
public record RecentCounts(
    int ageMs,
    byte[] varints,
    @Since(value = NodeReport.FLOW_LEVEL, droppable = true) List<OfStage> stages) {
  public static final int SECONDS = 19;
  public static final RecentCounts NONE = new RecentCounts(0, new byte[0], List.of());

  /** Events and puts are counted by their group's owner, so each only once. */
  public enum Count {
    BEGUN,
    /** Events that stopped filling, complete or not. */
    BUILT,
    /** Given up by their run's incomplete-after or full-after time. */
    TIMED_OUT,
    /** By a filter. */
    DELETED,
    KEPT,
    /** Claims that a filter released or let run out. */
    FAILED_CLAIMS,
    QUARANTINED,
    ARCHIVED,
    FRAGMENTS,
    BYTES,
    REFUSED_FRAGMENTS,
    /** Those of the refused that were refused in an overload, and not for space. */
    SHED_FRAGMENTS,
    REPAIRED_BYTES,
    ELECTIONS_WON,
    /** For how long the busy signal was up, by cause. Every node counts the same time. */
    FULL_MS,
    OVERLOADED_MS,
    STOPPED_MS,
    /** The part of that in which the node may only have been cut off from the others. */
    DOUBTED_MS,
    /** For how long it ran, and so saw the signal. */
    AWAKE_MS;

    public static final int KINDS = values().length;
  }

  /** What is counted for each of a run's stages. */
  public enum Passage {
    ENTERED,
    /** By a worker's verdict. */
    LEFT;

    public static final int KINDS = values().length;
  }

  /** One of a run's {@link Stages}. */
  public record StageId(long run, int stage) {}

  /** A stage's counts, encoded like the node's but by {@link Passage}. */
  public record OfStage(StageId id, byte[] varints) {
    public static OfStage of(StageId id, Iterable<long[]> seconds) {
      return new OfStage(id, encode(seconds));
    }

    public long[][] decode() {
      return RecentCounts.decode(varints, Passage.KINDS);
    }
  }

  /** Encodes counts by second, the newest first. */
  public static RecentCounts of(int ageMs, Iterable<long[]> seconds, List<OfStage> stages) {
    return new RecentCounts(ageMs, encode(seconds), stages);
  }

  private static byte[] encode(Iterable<long[]> seconds) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (long[] second : seconds) {
      for (long count : second) {
        long rest = count;
        for (; rest >= 0x80; rest >>>= 7) {
          out.write((int) (rest | 0x80));
        }
        out.write((int) rest);
      }
    }
    return out.toByteArray();
  }

  /** By second, the newest first, then by {@link Count}. Seconds before the node's start are 0. */
  public long[][] decode() {
    return decode(varints, Count.KINDS);
  }

  private static long[][] decode(byte[] varints, int kinds) {
    long[][] seconds = new long[SECONDS][kinds];
    int cell = 0;
    int shift = 0;
    for (int at = 0; at < varints.length && cell < SECONDS * kinds; at++) {
      seconds[cell / kinds][cell % kinds] |= (varints[at] & 0x7fL) << shift;
      boolean last = varints[at] >= 0;
      shift = last ? 0 : shift + 7;
      cell += last ? 1 : 0;
    }
    return seconds;
  }
}
