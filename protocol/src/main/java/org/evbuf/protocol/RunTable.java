package org.evbuf.protocol;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.SortedSet;
import java.util.TreeSet;
import org.evbuf.protocol.wire.Codec;

/**
 * Every run of a {@link ClusterMap}, in the order of opening. It never changes. A cluster may have
 * tens of thousands of closed runs, so a look-up is a binary search, and an edit only copies
 * arrays.
 */
public final class RunTable extends AbstractList<RunRecord> implements RandomAccess {
  private static final Codec<RunRecord> CODEC = Codec.of(RunRecord.class);
  private static final RunTable EMPTY =
      new RunTable(new RunRecord[0], new long[0], new int[0], new TreeSet<>(), 0);

  private final RunRecord[] records;

  /** The run numbers in ascending order, and the place of each in {@link #records}. */
  private final long[] numbers;

  private final int[] places;
  private final SortedSet<Integer> unclosedPlaces;
  private final long encodedBytes;

  private RunTable(
      RunRecord[] records,
      long[] numbers,
      int[] places,
      SortedSet<Integer> unclosedPlaces,
      long encodedBytes) {
    this.records = records;
    this.numbers = numbers;
    this.places = places;
    this.unclosedPlaces = unclosedPlaces;
    this.encodedBytes = encodedBytes;
  }

  static RunTable of(List<RunRecord> runs) {
    return runs instanceof RunTable table ? table : EMPTY.with(runs);
  }

  @Override
  public RunRecord get(int index) {
    return records[index];
  }

  @Override
  public int size() {
    return records.length;
  }

  Optional<RunRecord> find(long run) {
    int at = Arrays.binarySearch(numbers, run);
    return at < 0 ? Optional.empty() : Optional.of(records[places[at]]);
  }

  /** The runs that are open or closing. */
  public List<RunRecord> unclosed() {
    return unclosedPlaces.stream().map(this::get).toList();
  }

  /** The runs that are not closed, and those that may have changed since the older table. */
  public List<RunRecord> unclosedOrChangedSince(RunTable older) {
    SortedSet<Integer> wanted = new TreeSet<>(unclosedPlaces);
    int common = Math.min(size(), older.size());
    for (int place = 0; place < size(); place++) {
      if (place >= common || !isShared(place, older)) {
        wanted.add(place);
      }
    }
    return wanted.stream().map(this::get).toList();
  }

  /**
   * An edit reuses the record objects that it doesn't replace, so comparing by identity finds the
   * changes.
   */
  @SuppressWarnings("ReferenceEquality")
  private boolean isShared(int place, RunTable older) {
    return records[place] == older.records[place];
  }

  /** What the records add to an encoded map. */
  public long encodedBytes() {
    return encodedBytes;
  }

  /** This table with these records added, or in place of those with their numbers. */
  RunTable with(List<RunRecord> changed) {
    if (changed.isEmpty()) {
      return this;
    }
    int size = size();
    RunRecord[] newRecords = Arrays.copyOf(records, size + changed.size());
    long[] newNumbers = Arrays.copyOf(numbers, newRecords.length);
    int[] newPlaces = Arrays.copyOf(places, newRecords.length);
    SortedSet<Integer> unclosed = new TreeSet<>(unclosedPlaces);
    long bytes = encodedBytes;
    for (RunRecord record : changed) {
      int at = Arrays.binarySearch(newNumbers, 0, size, record.run());
      if (at < 0) {
        at = -at - 1;
        System.arraycopy(newNumbers, at, newNumbers, at + 1, size - at);
        System.arraycopy(newPlaces, at, newPlaces, at + 1, size - at);
        newNumbers[at] = record.run();
        newPlaces[at] = size++;
      } else {
        bytes -= CODEC.size(newRecords[newPlaces[at]]);
      }
      newRecords[newPlaces[at]] = record;
      bytes += CODEC.size(record);
      if (record.state() == RunRecord.State.CLOSED) {
        unclosed.remove(newPlaces[at]);
      } else {
        unclosed.add(newPlaces[at]);
      }
    }
    return new RunTable(
        Arrays.copyOf(newRecords, size),
        Arrays.copyOf(newNumbers, size),
        Arrays.copyOf(newPlaces, size),
        unclosed,
        bytes);
  }
}
