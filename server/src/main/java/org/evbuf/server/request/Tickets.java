package org.evbuf.server.request;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a send that its client has given up from acting later, however long it was held on its way.
 * An order is carried out only with a ticket, which is void once any of these holds:
 *
 * <ul>
 *   <li>It has been spent on the order's subject, or a later one has. So the send that gets a call
 *       its answer voids the call's other sends, and so does any later call that they could undo.
 *   <li>The node has restarted, or the group is in another term. So nothing here needs saving.
 *   <li>The call's deadline has passed.
 * </ul>
 */
public final class Tickets {
  private static final int MAX_SUBJECTS = 4096;

  /** The subject of all orders on nodes, zones and salvage. */
  private static final Object CLUSTER = new Object();

  /** Without the order's id, so that a mark voids an equal one that was given up. */
  private record MarkedSpan(int group, long run, long firstEvent, long lastEvent) {}

  /** The newest tickets whose orders on one subject have begun, and have been answered. */
  private static final class Subject {
    long spent;
    long answered;
  }

  /** An order that is being carried out. */
  final class Permit {
    final Request.Ticketed send;
    private final Subject subject;

    private Permit(Request.Ticketed send, Subject subject) {
      this.send = send;
      this.subject = subject;
    }

    /** Whether an order that has had to wait, or takes several steps, may still act. */
    boolean lasts() {
      return send.ticket().number() > Math.max(subject.answered, forgotten) && inTime(send);
    }

    void onAnswered() {
      subject.answered = Math.max(subject.answered, send.ticket().number());
    }
  }

  private final long boot;
  private final LongSupplier clockMs;

  /** The one that was used longest ago comes first. */
  private final Map<Object, Subject> subjects = new LinkedHashMap<>(16, 0.75f, true);

  private long issued;

  /** The newest ticket that was spent on a subject which is no longer kept. */
  private long forgotten;

  public Tickets(long boot, LongSupplier clockMs) {
    this.boot = boot;
    this.clockMs = clockMs;
  }

  Reply.Ticket issue(long term) {
    return new Reply.Ticket(boot, term, ++issued, clockMs.getAsLong());
  }

  boolean hasIssued(Reply.Ticket ticket) {
    return ticket.boot() == boot && ticket.number() <= issued;
  }

  /** Null if the ticket is void. */
  @Nullable Permit spend(Request.Ticketed send, long term) {
    Reply.Ticket ticket = send.ticket();
    if (!hasIssued(ticket) || ticket.term() != term) {
      return null;
    }
    Subject subject = find(subjectOf(send.order()));
    if (ticket.number() <= Math.max(subject.spent, forgotten) || !inTime(send)) {
      return null;
    }
    subject.spent = ticket.number();
    return new Permit(send, subject);
  }

  /** The ticket was issued before its client had it, so this ends no later than the call. */
  private boolean inTime(Request.Ticketed send) {
    return clockMs.getAsLong() - send.ticket().issuedMs() < send.leftMs();
  }

  private Subject find(Object key) {
    Subject subject = subjects.computeIfAbsent(key, any -> new Subject());
    if (subjects.size() > MAX_SUBJECTS) {
      Iterator<Subject> oldestFirst = subjects.values().iterator();
      forgotten = Math.max(forgotten, oldestFirst.next().spent);
      oldestFirst.remove();
    }
    return subject;
  }

  /**
   * Orders that can undo each other have one subject. No mark, take-back or discard undoes another.
   */
  static Object subjectOf(Request.Order order) {
    if (order instanceof Request.RunOrder onRun) {
      return onRun.run();
    } else if (order instanceof Request.MarkIncomplete mark) {
      return new MarkedSpan(mark.group(), mark.run(), mark.firstEvent(), mark.lastEvent());
    }
    return order instanceof Request.TakeBack || order instanceof Request.Discard ? order : CLUSTER;
  }
}
