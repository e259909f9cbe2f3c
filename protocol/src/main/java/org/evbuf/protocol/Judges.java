package org.evbuf.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Who rules on a run's ranges. Each slot has two judges, which are other slots' groups: a
 * <em>stand-in</em>, which may hold ranges in place of the slot's <em>home</em>, and a
 * <em>referee</em>. Each group plays each part for one slot. They are fixed when the run opens.
 *
 * <p>A part is a fixed shuffle of the slots and a few swaps, so 4,000 slots take some 300 bytes.
 *
 * <pre>
 * all          nothing if the run has no judges; else stand-ins | referees | generations
 * a part       count: small | for each swap, the step from the last one's slot: small, and the other slot
 * generations  count: small | for each group past its first generation, the two numbers: small, long
 * </pre>
 */
public record Judges(byte[] packed) {
  public static final Judges NONE = new Judges(new byte[0]);

  private static final long STAND_IN_SEED = 1L << 32;
  private static final long REFEREE_SEED = 2L << 32;

  /**
   * The judges, unpacked.
   *
   * @param standIns by slot, the slot whose group is its stand-in
   * @param generations by group, its generation when the run opened, unless that was 0
   */
  public record Table(int[] standIns, int[] referees, SortedMap<Integer, Long> generations) {
    public Judges pack() {
      BitWriter out = new BitWriter();
      writePart(out, standIns, STAND_IN_SEED);
      writePart(out, referees, REFEREE_SEED);
      out.writeSmall(generations.size());
      generations.forEach((group, generation) -> out.writeSmall(group).writeLong(generation));
      return new Judges(out.toBytes());
    }

    /** The slot for which this one's group stands in. */
    public int guestOf(int slot) {
      return indexOf(standIns, slot);
    }

    /** The slot whose referee is this one's group. */
    public int refereedBy(int slot) {
      return indexOf(referees, slot);
    }
  }

  /** The table that packs smallest. Some of its slots may be their own judges. */
  public static Table shuffled(int slots) {
    return new Table(shuffle(slots, STAND_IN_SEED), shuffle(slots, REFEREE_SEED), new TreeMap<>());
  }

  public boolean exist() {
    return packed.length > 0;
  }

  /** They must {@link #exist}. */
  public Table unpack(int slots) {
    BitReader in = new BitReader(packed, 0);
    Table table = shuffled(slots);
    readPart(in, table.standIns);
    readPart(in, table.referees);
    for (int left = in.readUpTo(slots); left > 0; left--) {
      table.generations.put(in.readUpTo(Limits.MAX_GROUPS), in.readLong());
    }
    return table;
  }

  private static void writePart(BitWriter out, int[] judges, long seed) {
    int[] sofar = shuffle(judges.length, seed);
    List<Integer> swaps = new ArrayList<>();
    for (int slot = 0; slot < judges.length; slot++) {
      if (sofar[slot] != judges[slot]) {
        int other = indexOf(sofar, judges[slot]);
        swap(sofar, slot, other);
        swaps.add(slot);
        swaps.add(other);
      }
    }
    out.writeSmall(swaps.size() / 2);
    for (int at = 0; at < swaps.size(); at += 2) {
      out.writeSmall(swaps.get(at) - (at == 0 ? 0 : swaps.get(at - 2)))
          .writeBits(swaps.get(at + 1), bitsOfSlot(judges.length));
    }
  }

  private static void readPart(BitReader in, int[] judges) {
    for (int left = in.readUpTo(judges.length), slot = 0; left > 0; left--) {
      slot += in.readUpTo(judges.length - 1 - slot);
      int other = (int) in.readBits(bitsOfSlot(judges.length));
      BitReader.check(other < judges.length, "a judge has no slot");
      swap(judges, slot, other);
    }
  }

  private static int bitsOfSlot(int slots) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(slots);
  }

  /** Fisher and Yates's. Stored data depends on it, so it is no library's. */
  private static int[] shuffle(int slots, long seed) {
    int[] order = IntStream.range(0, slots).toArray();
    for (int at = slots - 1; at > 0; at--) {
      swap(order, at, Math.floorMod(Placement.mix(seed + at), at + 1));
    }
    return order;
  }

  private static void swap(int[] slots, int one, int other) {
    int kept = slots[one];
    slots[one] = slots[other];
    slots[other] = kept;
  }

  private static int indexOf(int[] slots, int slot) {
    int at = 0;
    while (slots[at] != slot) {
      at++;
    }
    return at;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Judges same && Arrays.equals(packed, same.packed);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(packed);
  }

  @Override
  public String toString() {
    return "Judges[" + HexFormat.of().formatHex(packed) + "]";
  }
}
