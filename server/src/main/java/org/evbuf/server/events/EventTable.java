package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A run's events by their unsigned numbers, in pages of 64 consecutive numbers. The rows of a
 * message are mostly neighbours, so the message costs one search, and each further row an index
 * into the same page. See journal/decisions/small-fragments.md.
 */
final class EventTable {
  private static final int PAGE_BITS = 6;

  /** Estimates, which matter where numbers are so far apart that each event has its own page. */
  private static final int PAGE_HEAP_BYTES = 88;

  private static final int HOLDING_HEAP_BYTES = 40;

  private static final class Page {
    /** A bit for each number that has a place in {@link #events}, which are in order. */
    long places;

    /** Null where an event has been removed. */
    @Nullable Event[] events = new Event[2];

    long present;
    int held;

    /** A shift takes only the lowest six bits of the number. */
    int placeOf(long number) {
      return Long.bitCount(places & ((1L << number) - 1));
    }

    boolean hasPlace(long number) {
      return (places & (1L << number)) != 0;
    }

    void add(Event event) {
      int place = placeOf(event.number);
      if (!hasPlace(event.number)) {
        int used = Long.bitCount(places);
        if (used == events.length) {
          events = Arrays.copyOf(events, 2 * used);
        }
        System.arraycopy(events, place, events, place + 1, used - place);
        places |= 1L << event.number;
      }
      events[place] = event;
      present |= 1L << event.number;
    }

    /** It shrinks, since one event may outlive its neighbours by hours. */
    void remove(long number) {
      events[placeOf(number)] = null;
      present &= ~(1L << number);
      if (4 * Long.bitCount(present) < events.length) {
        @Nullable Event[] before = events;
        events = new Event[2];
        places = 0;
        present = 0;
        for (Event event : before) {
          if (event != null) {
            add(event);
          }
        }
      }
    }
  }

  private final Long2ObjectOpenHashMap<Page> pages = new Long2ObjectOpenHashMap<>();

  /** The pages that have a held event. */
  private final Long2ObjectSortedMap<Page> holding = new Long2ObjectRBTreeMap<>();

  private long lastKey;
  private @Nullable Page lastPage;
  private int held;
  private int heldWithoutFingerprints;
  private long heldCells;
  private long goneCells;

  static long keyOf(long number) {
    return number >>> PAGE_BITS;
  }

  private @Nullable Page pageOf(long number) {
    if (keyOf(number) != lastKey) {
      lastKey = keyOf(number);
      lastPage = pages.get(lastKey);
    }
    return lastPage;
  }

  @Nullable Event get(long number) {
    Page page = pageOf(number);
    return page != null && page.hasPlace(number) ? page.events[page.placeOf(number)] : null;
  }

  /** A bit for each of the 64 numbers of this one's page, set if the event is here. */
  long presentAround(long number) {
    Page page = pageOf(number);
    return page == null ? 0 : page.present;
  }

  boolean contains(long number) {
    return (presentAround(number) & (1L << number)) != 0;
  }

  boolean isEmpty() {
    return pages.isEmpty();
  }

  /** How many have not gone. */
  int heldCount() {
    return held;
  }

  /** Of those, how many are not {@link Event#fingerprinted}. */
  int heldWithoutFingerprints() {
    return heldWithoutFingerprints;
  }

  /** The sum of their {@link Event#cellCount}s. */
  long heldCells() {
    return heldCells;
  }

  /** The same of the others. */
  long goneCells() {
    return goneCells;
  }

  /** The heap of the pages that have a held event, but for the first. */
  long heldPageBytes() {
    return (long) (PAGE_HEAP_BYTES + HOLDING_HEAP_BYTES) * Math.max(0, holding.size() - 1);
  }

  /** Likewise, of those whose events have all gone. */
  long gonePageBytes() {
    return (long) PAGE_HEAP_BYTES * Math.max(0, pages.size() - holding.size() - 1);
  }

  /** Its number must be new. */
  void add(Event event) {
    Page page = pageOf(event.number);
    if (page == null) {
      page = new Page();
      pages.put(lastKey, page);
      lastPage = page;
    }
    page.add(event);
    if (event.state == EventState.GONE) {
      goneCells += event.cellCount;
    } else {
      held++;
      heldCells += event.cellCount;
      heldWithoutFingerprints += event.fingerprinted ? 0 : 1;
      if (page.held++ == 0) {
        holding.put(lastKey, page);
      }
    }
  }

  /** A held event has just gone. */
  void onGone(Event event) {
    held--;
    heldCells -= event.cellCount;
    goneCells += event.cellCount;
    heldWithoutFingerprints -= event.fingerprinted ? 0 : 1;
    if (--Objects.requireNonNull(pageOf(event.number)).held == 0) {
      holding.remove(lastKey);
    }
  }

  /** The event must have gone. */
  void remove(Event event) {
    Page page = Objects.requireNonNull(pageOf(event.number));
    page.remove(event.number);
    goneCells -= event.cellCount;
    if (page.present == 0) {
      pages.remove(lastKey);
      lastPage = null;
    }
  }

  /** In no order. */
  Stream<Event> all() {
    return pages.values().stream()
        .flatMap(page -> Arrays.stream(page.events))
        .filter(Objects::nonNull);
  }

  Held held() {
    return held(0, -1);
  }

  Held held(long first, long last) {
    return new Held(first, last);
  }

  /** A view of the held events of a span, in key order. None may go during a walk. */
  final class Held implements Iterable<Event> {
    private final long first;
    private final long last;

    private Held(long first, long last) {
      this.first = first;
      this.last = last;
    }

    Stream<Event> stream() {
      return StreamSupport.stream(spliterator(), false);
    }

    private boolean includes(Event event) {
      return event.state != EventState.GONE
          && Long.compareUnsigned(first, event.number) <= 0
          && Long.compareUnsigned(event.number, last) <= 0;
    }

    @Override
    public Iterator<Event> iterator() {
      Iterator<Page> further = holding.subMap(keyOf(first), keyOf(last) + 1).values().iterator();
      return new Iterator<>() {
        private @Nullable Event[] events = {};
        private int place;

        @Override
        public boolean hasNext() {
          while (place < events.length || further.hasNext()) {
            if (place == events.length) {
              events = further.next().events;
              place = 0;
            }
            Event event = events[place];
            if (event != null && includes(event)) {
              return true;
            }
            place++;
          }
          return false;
        }

        @Override
        public Event next() {
          if (!hasNext()) {
            throw new NoSuchElementException();
          }
          return Objects.requireNonNull(events[place++]);
        }
      };
    }
  }
}
