package org.evbuf.server.store;

/** An amount of a node's disk, and of the heap for its index. */
public record Room(long diskBytes, long heapBytes) {
  public static final Room NONE = new Room(0, 0);

  public Room plus(Room other) {
    return new Room(diskBytes + other.diskBytes, heapBytes + other.heapBytes);
  }

  /** Neither part falls below 0. */
  public Room minus(Room other) {
    return new Room(
        Math.max(0, diskBytes - other.diskBytes), Math.max(0, heapBytes - other.heapBytes));
  }

  public Room least(Room other) {
    return new Room(Math.min(diskBytes, other.diskBytes), Math.min(heapBytes, other.heapBytes));
  }

  public Room times(double factor) {
    return new Room((long) (diskBytes * factor), (long) (heapBytes * factor));
  }

  /** Its part of the whole, on disk or in the heap, whichever is more. */
  public double partOf(Room whole) {
    return Math.max(
        (double) diskBytes / Math.max(1, whole.diskBytes),
        (double) heapBytes / Math.max(1, whole.heapBytes));
  }

  public Room dividedBy(int parts) {
    return new Room(diskBytes / parts, heapBytes / parts);
  }

  public boolean fitsIn(Room other) {
    return diskBytes <= other.diskBytes && heapBytes <= other.heapBytes;
  }

  public boolean isNone() {
    return equals(NONE);
  }
}
