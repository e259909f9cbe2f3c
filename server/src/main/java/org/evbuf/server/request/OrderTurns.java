package org.evbuf.server.request;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/**
 * Keeps a near client's orders from voiding every ticket of a distant one. A ticket that replaces a
 * void one has a turn: later tickets on its subject wait until it is back. This only delays sends,
 * and {@link Tickets} judges them afterwards.
 */
final class OrderTurns {
  /**
   * With so many subjects, or turns or sends on one, further orders are first come, first served.
   */
  private static final int MOST = 1024;

  private static final int SLACK_MS = 100;

  private record Waiting(long number, Runnable carryOut) {}

  /** The orders on one subject. */
  private static final class Line {
    /** When each turn lapses, by its ticket's number. */
    final NavigableMap<Long, Long> lapsesMs = new TreeMap<>();

    final PriorityQueue<Waiting> waiting =
        new PriorityQueue<>(Comparator.comparingLong(Waiting::number));
  }

  private final Tickets tickets;
  private final LongSupplier clockMs;
  private final Map<Object, Line> lines = new LinkedHashMap<>();

  OrderTurns(Tickets tickets, LongSupplier clockMs) {
    this.tickets = tickets;
    this.clockMs = clockMs;
  }

  /** Its turn lasts twice as long as the void ticket was away, and not past the call's deadline. */
  Reply.Ticket reissue(Request.Ticketed voided, long term) {
    Reply.Ticket next = tickets.issue(term);
    long tripMs = next.issuedMs() - voided.ticket().issuedMs();
    if (tickets.hasIssued(voided.ticket()) && lines.size() < MOST) {
      Line line = lines.computeIfAbsent(Tickets.subjectOf(voided.order()), any -> new Line());
      if (line.lapsesMs.size() < MOST) {
        long turnMs = Math.min(2 * tripMs + SLACK_MS, voided.leftMs() - tripMs);
        line.lapsesMs.put(next.number(), next.issuedMs() + turnMs);
      }
    }
    return next;
  }

  /** A turn's client may have died, so a send waits for no more than half of its own time. */
  void await(Request.Ticketed send, Runnable carryOut) {
    Line line = lines.get(Tickets.subjectOf(send.order()));
    if (line == null || !tickets.hasIssued(send.ticket()) || line.waiting.size() >= MOST) {
      carryOut.run();
      return;
    }
    long number = send.ticket().number();
    long latestMs = send.ticket().issuedMs() + send.leftMs() / 2;
    line.lapsesMs.remove(number);
    line.lapsesMs.headMap(number).replaceAll((earlier, atMs) -> Math.min(atMs, latestMs));
    line.waiting.add(new Waiting(number, carryOut));
    advance(line);
  }

  void tick() {
    List.copyOf(lines.values()).forEach(this::advance);
    lines.values().removeIf(line -> line.lapsesMs.isEmpty());
  }

  private void advance(Line line) {
    line.lapsesMs.values().removeIf(atMs -> atMs <= clockMs.getAsLong());
    while (!line.waiting.isEmpty()
        && line.lapsesMs.lowerKey(line.waiting.element().number) == null) {
      line.waiting.remove().carryOut.run();
    }
  }
}
