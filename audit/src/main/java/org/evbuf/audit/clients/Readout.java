package org.evbuf.audit.clients;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.evbuf.audit.history.Event;
import org.evbuf.protocol.Answer;

/** Puts new events, with some fragments late or never, and sends retries and conflicting values. */
final class Readout {
  private static final int EVENTS = 5;
  private static final int MAX_BYTES = 4096;
  private static final int BULK_BYTES = 128 << 10;
  private static final int TINY_BYTES = 16;
  private static final int SPARSE_EVENTS = 5000;
  private static final int PUTS_AT_ONCE = 2000;
  private static final long MAX_STAGGER_NS = 50_000_000;

  private final Recorder calls;
  private final Beam beam;
  private final SplittableRandom random;
  private List<Piece> again = List.of();

  Readout(Recorder calls, Beam beam, SplittableRandom random) {
    this.calls = calls;
    this.beam = beam;
    this.random = random;
  }

  void step() {
    if (!again.isEmpty()) {
      calls.put(again);
    }
    List<Piece> pieces = new ArrayList<>();
    List<Piece> late = new ArrayList<>();
    for (Piece piece : draw(EVENTS, MAX_BYTES)) {
      beam.remember(piece);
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
    List<Piece> pieces = draw(1, TINY_BYTES);
    pieces.forEach(beam::remember);
    calls.put(pieces);
  }

  void repeatOrContradict() {
    beam.recall(random)
        .ifPresent(piece -> calls.put(List.of(random.nextBoolean() ? piece : piece.rival())));
  }

  /** Puts large events, and says whether any was refused for lack of space. */
  boolean flood(boolean halfBuilt) {
    List<Piece> pieces = draw(16, BULK_BYTES);
    pieces.removeIf(piece -> halfBuilt && piece.key().subdetector() == 0);
    return calls.put(pieces).contains(Answer.FULL);
  }

  /** Begins so many tiny events, and completes none. */
  void putHalfBuilt(int events) {
    List<Piece> pieces = draw(events, TINY_BYTES);
    pieces.removeIf(piece -> piece.key().subdetector() != 0);
    putInTurn(pieces);
  }

  /** Puts most of some tiny events with far-apart numbers. What it returns puts them all. */
  Runnable putSparse() {
    List<Piece> all = new ArrayList<>();
    List<Piece> most = new ArrayList<>();
    for (int i = 0; i < SPARSE_EVENTS; i++) {
      beam.take(1 << random.nextInt(17));
      List<Piece> event = draw(1, TINY_BYTES);
      all.addAll(event);
      if (random.nextInt(5) > 0) {
        most.addAll(event);
        beam.remember(event.get(0));
      }
    }
    putInTurn(most);
    return () -> putInTurn(all);
  }

  private void putInTurn(List<Piece> pieces) {
    for (int from = 0; from < pieces.size(); from += PUTS_AT_ONCE) {
      calls.put(pieces.subList(from, Math.min(pieces.size(), from + PUTS_AT_ONCE)));
    }
  }

  /** Whether every group saves a new fragment and serves a read. */
  boolean probe(int groups) {
    // Two rounds of ranges hold a whole one, which gives each group a range.
    int ranges = 2 * groups;
    Event first = beam.take(ranges * Beam.RANGE_WIDTH);
    List<Piece> pieces = new ArrayList<>();
    for (long range = 0; range < ranges; range++) {
      pieces.add(new Piece(first.plus(range * Beam.RANGE_WIDTH).key(0), 16, random.nextLong()));
    }
    return calls.put(pieces).stream().allMatch(Answer.SAVED::equals)
        && calls.scan(first, pieces.get(ranges - 1).key().event()) == Answer.OK;
  }

  private List<Piece> draw(int events, int maxBytes) {
    Event first = beam.take(events);
    List<Piece> pieces = new ArrayList<>();
    for (int i = 0; i < events; i++) {
      Event event = first.plus(i);
      for (int subdetector = 0; subdetector < Beam.SUBDETECTORS; subdetector++) {
        int length = random.nextInt(50) == 0 ? 0 : random.nextInt(8, maxBytes);
        pieces.add(new Piece(event.key(subdetector), length, random.nextLong()));
      }
    }
    return pieces;
  }
}
