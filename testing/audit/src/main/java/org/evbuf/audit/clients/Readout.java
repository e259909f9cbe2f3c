package org.evbuf.audit.clients;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.evbuf.audit.history.Event;
import org.evbuf.protocol.Answer;

/** Puts new events, with some fragments late or never. */
final class Readout {
  private static final int CATCH_UP_WINDOW = 32;
  private static final int EVENTS = 5;
  private static final int BURST_EVENTS = 64;
  private static final int CHURN_EVENTS = 16;
  private static final int MAX_BYTES = 4096;
  private static final int BULK_BYTES = 128 << 10;
  private static final int TINY_BYTES = 16;
  private static final int SPARSE_EVENTS = 5000;
  private static final int PUTS_AT_ONCE = 2000;
  private static final long MAX_STAGGER_NS = 50_000_000;

  private final Recorder calls;
  private final EventSource eventSource;
  private final SplittableRandom random;
  private final Set<PlannedFragment> unsettled = new LinkedHashSet<>();
  private List<PlannedFragment> again = List.of();
  private List<PlannedFragment> lastFlood = List.of();

  Readout(Recorder calls, EventSource eventSource, SplittableRandom random) {
    this.calls = calls;
    this.eventSource = eventSource;
    this.random = random;
  }

  void step() {
    if (!again.isEmpty()) {
      calls.put(again);
    }
    List<PlannedFragment> pieces = new ArrayList<>();
    List<PlannedFragment> late = new ArrayList<>();
    for (PlannedFragment piece : draw(EVENTS, MAX_BYTES)) {
      eventSource.remember(piece);
      (random.nextInt(40) == 0 ? late : pieces).add(piece);
    }
    List<Answer> answers = calls.put(pieces);
    for (int i = 0; i < pieces.size(); i++) {
      if (Recorder.worthRepeating(answers.get(i))) {
        late.add(pieces.get(i));
      }
    }
    // A refused fragment that is never sent again must never appear.
    late.removeIf(piece -> random.nextInt(4) == 0);
    again = late;
  }

  /** Puts one tiny event, out of step with the other readouts. */
  void trickle() {
    LockSupport.parkNanos(random.nextLong(MAX_STAGGER_NS));
    List<PlannedFragment> pieces = draw(1, TINY_BYTES);
    pieces.forEach(eventSource::remember);
    calls.put(pieces);
  }

  /** Puts many ordinary events at once, and returns how many fragments were saved. */
  int burst() {
    List<PlannedFragment> saved = save(draw(BURST_EVENTS, MAX_BYTES));
    saved.forEach(eventSource::remember);
    return saved.size();
  }

  /** Puts many tiny events at once. */
  void churn() {
    save(draw(CHURN_EVENTS, TINY_BYTES)).stream().limit(1).forEach(eventSource::remember);
  }

  /**
   * Puts large events, with retries from the last flood behind them. Says whether any was refused
   * for lack of space.
   */
  boolean flood(boolean halfBuilt) {
    List<PlannedFragment> pieces = draw(16, BULK_BYTES);
    long run = pieces.get(0).key().event().run();
    if (halfBuilt) {
      unsettled.removeIf(piece -> piece.key().event().run() != run);
      unsettled.addAll(pieces);
    }
    pieces.removeIf(piece -> halfBuilt && piece.key().subdetector() == 0);
    lastFlood.stream().filter(p -> p.key().event().run() == run).limit(2).forEach(pieces::add);
    List<Answer> answers = calls.put(pieces);
    lastFlood = savedOf(pieces, answers);
    lastFlood.forEach(unsettled::remove);
    return answers.contains(Answer.FULL);
  }

  /** Puts the first of the fragments that floods have left half built. True once none is left. */
  boolean catchUp() {
    List<PlannedFragment> pieces = unsettled.stream().limit(CATCH_UP_WINDOW).toList();
    List<Answer> answers = calls.put(pieces);
    for (int i = 0; i < pieces.size(); i++) {
      if (!Recorder.worthRepeating(answers.get(i))) {
        unsettled.remove(pieces.get(i));
      }
    }
    return unsettled.isEmpty();
  }

  /** Puts tiny events, of which every filter will release one in so many. */
  void putSomeUndecodable(int events, int every) {
    List<PlannedFragment> pieces = draw(events, TINY_BYTES);
    pieces.stream()
        .map(piece -> piece.key().event())
        .filter(event -> event.number() % every == 0)
        .forEach(eventSource::makeUndecodable);
    putInTurn(pieces);
  }

  /** Begins so many tiny events, and completes none. */
  void putHalfBuilt(int events) {
    List<PlannedFragment> pieces = draw(events, TINY_BYTES);
    pieces.removeIf(piece -> piece.key().subdetector() != 0);
    putInTurn(pieces);
  }

  /** Puts most of some tiny events with far-apart numbers. What it returns puts them all. */
  Runnable putSparse() {
    List<PlannedFragment> all = new ArrayList<>();
    List<PlannedFragment> most = new ArrayList<>();
    for (int i = 0; i < SPARSE_EVENTS; i++) {
      eventSource.take(1 << random.nextInt(17));
      List<PlannedFragment> event = draw(1, TINY_BYTES);
      all.addAll(event);
      if (random.nextInt(5) > 0) {
        most.addAll(event);
        eventSource.remember(event.get(0));
      }
    }
    putInTurn(most);
    return () -> putInTurn(all);
  }

  private void putInTurn(List<PlannedFragment> pieces) {
    for (int from = 0; from < pieces.size(); from += PUTS_AT_ONCE) {
      calls.put(pieces.subList(from, Math.min(pieces.size(), from + PUTS_AT_ONCE)));
    }
  }

  /** Whether every group saves a new fragment and serves a read. */
  boolean probe(int groups) {
    List<PlannedFragment> saved = saveInEveryGroup(groups);
    return !saved.isEmpty() && scan(saved) == Answer.OK;
  }

  /** Puts new fragments that reach every group. Returns them, or none unless all were saved. */
  List<PlannedFragment> saveInEveryGroup(int groups) {
    // Two rounds of ranges hold a whole one, which gives each group a range.
    int ranges = 2 * groups;
    Event first = eventSource.take(ranges * EventSource.RANGE_WIDTH);
    List<PlannedFragment> pieces = new ArrayList<>();
    for (long range = 0; range < ranges; range++) {
      pieces.add(
          new PlannedFragment(
              first.plus(range * EventSource.RANGE_WIDTH).key(0), 16, random.nextLong()));
    }
    return save(pieces).equals(pieces) ? pieces : List.of();
  }

  /** Reads the fragments, which are of one run and in order, and puts other values for them. */
  void readAndContradict(List<PlannedFragment> pieces) {
    scan(pieces);
    calls.put(pieces.stream().map(PlannedFragment::rival).toList());
  }

  private Answer scan(List<PlannedFragment> pieces) {
    return calls.scan(pieces.get(0).key().event(), pieces.get(pieces.size() - 1).key().event());
  }

  private List<PlannedFragment> save(List<PlannedFragment> pieces) {
    return savedOf(pieces, calls.put(pieces));
  }

  private static List<PlannedFragment> savedOf(List<PlannedFragment> pieces, List<Answer> answers) {
    return IntStream.range(0, pieces.size())
        .filter(i -> answers.get(i) == Answer.SAVED)
        .mapToObj(pieces::get)
        .toList();
  }

  private List<PlannedFragment> draw(int events, int maxBytes) {
    Event first = eventSource.take(events);
    int subdetectors = eventSource.subdetectorsOf(first.run());
    List<PlannedFragment> pieces = new ArrayList<>();
    for (int i = 0; i < events; i++) {
      Event event = first.plus(i);
      for (int subdetector = 0; subdetector < subdetectors; subdetector++) {
        // A wide run has more fragments, but hardly more bytes.
        int limit = subdetector < EventSource.SUBDETECTORS ? maxBytes : TINY_BYTES;
        int length = random.nextInt(50) == 0 ? 0 : random.nextInt(8, limit);
        pieces.add(new PlannedFragment(event.key(subdetector), length, random.nextLong()));
      }
    }
    return pieces;
  }
}
