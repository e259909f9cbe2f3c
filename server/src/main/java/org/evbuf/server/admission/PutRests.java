package org.evbuf.server.admission;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.MemoryBudget;
import org.evbuf.protocol.net.MemoryBudget.Use;
import org.evbuf.server.support.Invariant;
import org.evbuf.server.support.Ticks;

/**
 * Near a full buffer a put may fit only in parts, as the replicas report their room. The
 * <em>rest</em> of it waits here and enters as a put of its own, so its payload travels only once.
 * It still takes its link's credit, and so goes back to its client if it gets nowhere.
 */
final class PutRests {
  /** Replicas report their room about so often. */
  private static final int LONGEST_GAP_MS = 4 * Ticks.TICK_MS;

  /** Takes a rest as if it had just arrived. */
  interface Entrance {
    void enter(PutQueue queue, ArrivedPut rest);
  }

  /** It stands between a put and its caller, and answers for both parts. */
  private final class Rest {
    final PutQueue queue;
    final ArrivedPut put;
    final Consumer<Reply> caller;
    final Fragments fragments;
    final long progressMs;

    Rest(PutQueue queue, ArrivedPut put, Fragments fragments, long progressMs) {
      this.queue = queue;
      this.put = put;
      this.fragments = fragments;
      this.progressMs = progressMs;
      caller = put.caller;
    }

    void onFirstPart(Reply reply) {
      if (reply instanceof Reply.Answers first) {
        long nowMs = clockMs.getAsLong();
        // The waits double, as a client's would.
        waiting.add(
            new Waiting(this, first, nowMs + 1 + Math.min(nowMs - progressMs, LONGEST_GAP_MS)));
      } else {
        count(-put.bytes);
        caller.accept(reply);
      }
    }

    void enter(Reply.Answers first, long nowMs) {
      count(-put.bytes);
      if (!queue.owner.lasts() || put.session.closed() || put.isLate(nowMs)) {
        caller.accept(first);
        return;
      }
      Request.Age age = new Request.Age((int) put.ageMs(nowMs), (int) put.leftMs(nowMs));
      Request.Put whole = put.request;
      ArrivedPut rest =
          new ArrivedPut(
              put.session,
              new Request.Put(
                  whole.group(), whole.run(), fragments, whole.label(), age, List.of(), 0),
              reply -> caller.accept(joined(first, reply)),
              nowMs);
      rest.progressMs = progressMs;
      entrance.enter(queue, rest);
    }
  }

  private record Waiting(Rest rest, Reply.Answers first, long dueMs) {}

  private final MemoryBudget memory;
  private final SaveRate rate;
  private final LongSupplier clockMs;
  private final Entrance entrance;
  private final List<Waiting> waiting = new ArrayList<>();
  private long bytes;

  PutRests(MemoryBudget memory, SaveRate rate, LongSupplier clockMs, Entrance entrance) {
    this.memory = memory;
    this.rate = rate;
    this.clockMs = clockMs;
    this.entrance = entrance;
  }

  /** Call it before the put is answered, while its values are still there. */
  void keepRestOf(PutQueue queue, ArrivedPut put, byte[] codes, boolean storesAny) {
    Fragments rest = PutHandler.withCode(put.request.fragments(), codes, Reply.Answers.AGAIN);
    long nowMs = clockMs.getAsLong();
    // Its wait in the queue doesn't count: sent again, it would only wait there once more.
    long progressMs = storesAny ? nowMs : nowMs - Math.max(0, put.arrivedMs - put.progressMs);
    if (rest.table().length > 0
        && nowMs - progressMs < PutQueue.STUCK_MS + 2 * rate.commitMs()
        && bytes < memory.limitOf(Use.PUTS)) {
      count(put.bytes);
      Fragments copy = new Fragments(rest.table(), Unpooled.copiedBuffer(rest.values()));
      put.caller = new Rest(queue, put, copy, progressMs)::onFirstPart;
    }
  }

  private void count(int more) {
    bytes += more;
    Invariant.check(bytes >= 0, "the rests of puts are miscounted");
  }

  boolean anyWaitOf(long run) {
    return waiting.stream().anyMatch(each -> each.rest.put.request.run() == run);
  }

  /** Call it in every turn. */
  void admit() {
    if (!waiting.isEmpty()) {
      long nowMs = clockMs.getAsLong();
      List<Waiting> due = waiting.stream().filter(each -> each.dueMs <= nowMs).toList();
      waiting.removeIf(each -> each.dueMs <= nowMs);
      due.forEach(each -> each.rest.enter(each.first, nowMs));
    }
  }

  /** A refusal of the rest says nothing of the first part, which may be saved. */
  private static Reply joined(Reply.Answers first, Reply ofRest) {
    if (!(ofRest instanceof Reply.Answers rest)) {
      boolean inDoubt =
          ofRest instanceof Reply.InDoubt
              || (ofRest instanceof Reply.Busy busy && busy.ifItLasts() == Answer.UNKNOWN);
      return inDoubt ? ofRest : first;
    }
    byte[] codes = first.codes().clone();
    for (int row = 0, next = 0; row < codes.length; row++) {
      codes[row] = codes[row] == Reply.Answers.AGAIN ? rest.codes()[next++] : codes[row];
    }
    return new Reply.Answers(
        codes,
        Math.max(first.fillPermille(), rest.fillPermille()),
        first.message(),
        rest.creditBytes(),
        rest.stages());
  }
}
