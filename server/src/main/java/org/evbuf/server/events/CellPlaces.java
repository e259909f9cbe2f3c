package org.evbuf.server.events;

import java.util.BitSet;

/**
 * Where the events of one trigger type keep each subdetector's cell. They have none for the run's
 * other subdetectors, so a small type costs the index no more than a narrow run does.
 */
final class CellPlaces {
  /** The place of a subdetector that the type lacks. */
  static final int NONE = -1;

  final int count;
  private final long[] words;

  /** For each word, how many subdetectors the earlier ones have. */
  private final char[] before;

  CellPlaces(BitSet subdetectors) {
    count = subdetectors.cardinality();
    words = subdetectors.toLongArray();
    before = new char[words.length];
    for (int word = 1; word < words.length; word++) {
      before[word] = (char) (before[word - 1] + Long.bitCount(words[word - 1]));
    }
  }

  int of(int subdetector) {
    int word = subdetector >>> 6;
    // A shift takes only the lowest six bits.
    long bit = 1L << subdetector;
    return word < words.length && (words[word] & bit) != 0
        ? before[word] + Long.bitCount(words[word] & (bit - 1))
        : NONE;
  }
}
