package org.evbuf.protocol;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.evbuf.protocol.wire.Packer;

/**
 * Every run of a {@link ClusterMap}, in the order of opening. It never changes. A cluster may have
 * a million closed runs, so a look-up is a binary search, and an edit shares every {@link RunPage}
 * that it leaves alone.
 */
public final class RunTable extends AbstractList<RunRecord> implements RandomAccess {
  private static final RunTable EMPTY = new RunTable(List.of(), new long[0], new TreeSet<>());

  /** All but the last are full. */
  private final List<RunPage> pages;

  /** For each run of the full pages, the low half of its number and then its place, ascending. */
  private final long[] index;

  private final SortedSet<Integer> unclosedPlaces;
  private final int size;
  private final int encodedBytes;

  /** Its stored form: the pages, one after the other. */
  public static final class Form implements Packer<RunRecord> {
    @Override
    public byte[] pack(List<RunRecord> runs) {
      RunTable table = of(runs);
      ByteBuffer bytes = ByteBuffer.allocate(table.encodedBytes);
      table.pages.forEach(page -> bytes.put(page.packed));
      return bytes.array();
    }

    @Override
    public RunTable unpack(byte[] bytes) {
      List<RunPage> pages = new ArrayList<>();
      SortedSet<Integer> unclosed = new TreeSet<>();
      for (int at = 0, place = 0; at < bytes.length; ) {
        BitReader.check(place == pages.size() * RunPage.RUNS, "a page of runs isn't full");
        RunPage page = RunPage.read(bytes, at);
        for (RunRecord record : page.records) {
          note(unclosed, place++, record);
        }
        pages.add(page);
        at += page.packed.length;
      }
      return new RunTable(pages, EMPTY.index, unclosed);
    }
  }

  /** {@code earlierIndex} is that of a table which this one continues. */
  private RunTable(List<RunPage> pages, long[] earlierIndex, SortedSet<Integer> unclosedPlaces) {
    this.pages = pages;
    this.unclosedPlaces = unclosedPlaces;
    size = pages.stream().mapToInt(page -> page.records.size()).sum();
    encodedBytes = pages.stream().mapToInt(page -> page.packed.length).sum();
    int indexed = size - size % RunPage.RUNS;
    if (indexed == earlierIndex.length) {
      index = earlierIndex;
    } else {
      index = Arrays.copyOf(earlierIndex, indexed);
      for (int place = earlierIndex.length; place < indexed; place++) {
        index[place] = (get(place).run() << Integer.SIZE) | place;
      }
      Arrays.sort(index);
    }
  }

  static RunTable of(List<RunRecord> runs) {
    return runs instanceof RunTable table ? table : EMPTY.with(runs);
  }

  @Override
  public RunRecord get(int place) {
    return pages.get(place / RunPage.RUNS).records.get(place % RunPage.RUNS);
  }

  @Override
  public int size() {
    return size;
  }

  Optional<RunRecord> find(long run) {
    int place = placeOf(run);
    return place < 0 ? Optional.empty() : Optional.of(get(place));
  }

  private int placeOf(long run) {
    int found = Arrays.binarySearch(index, run << Integer.SIZE);
    int at = found < 0 ? -found - 1 : found;
    if (at < index.length && get((int) index[at]).run() == run) {
      return (int) index[at];
    }
    for (int place = size - 1; place >= index.length; place--) {
      if (get(place).run() == run) {
        return place;
      }
    }
    return -1;
  }

  /** The runs that are open or closing. */
  public List<RunRecord> unclosed() {
    return unclosedPlaces.stream().map(this::get).toList();
  }

  /**
   * The runs that are not closed, and those that may have changed since the older table. An edit
   * reuses the pages and records that it doesn't replace, so comparing by identity finds those.
   */
  @SuppressWarnings("ReferenceEquality")
  public List<RunRecord> unclosedOrChangedSince(RunTable older) {
    SortedSet<Integer> wanted = new TreeSet<>(unclosedPlaces);
    for (int page = 0; page < pages.size(); page++) {
      if (page >= older.pages.size() || pages.get(page) != older.pages.get(page)) {
        int end = Math.min(size, (page + 1) * RunPage.RUNS);
        for (int place = page * RunPage.RUNS; place < end; place++) {
          if (place >= older.size || get(place) != older.get(place)) {
            wanted.add(place);
          }
        }
      }
    }
    return wanted.stream().map(this::get).toList();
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
    Map<Long, Integer> added = new HashMap<>();
    Map<Integer, List<RunRecord>> edited = new TreeMap<>();
    SortedSet<Integer> unclosed = new TreeSet<>(unclosedPlaces);
    for (RunRecord record : changed) {
      int place = placeOf(record.run());
      if (place < 0) {
        place = added.computeIfAbsent(record.run(), run -> size + added.size());
      }
      List<RunRecord> records =
          edited.computeIfAbsent(
              place / RunPage.RUNS,
              page -> new ArrayList<>(page < pages.size() ? pages.get(page).records : List.of()));
      setOrAdd(records, place % RunPage.RUNS, record);
      note(unclosed, place, record);
    }
    List<RunPage> newPages = new ArrayList<>(pages);
    edited.forEach((page, records) -> setOrAdd(newPages, page, RunPage.of(records)));
    return new RunTable(newPages, index, unclosed);
  }

  private static <T> void setOrAdd(List<T> list, int at, T item) {
    if (at == list.size()) {
      list.add(item);
    } else {
      list.set(at, item);
    }
  }

  private static void note(SortedSet<Integer> unclosedPlaces, int place, RunRecord record) {
    if (record.state() == RunRecord.State.CLOSED) {
      unclosedPlaces.remove(place);
    } else {
      unclosedPlaces.add(place);
    }
  }
}
