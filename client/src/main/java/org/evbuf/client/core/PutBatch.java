package org.evbuf.client.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/** Puts of one run to one group. Values stay in the callers' arrays until a link encodes them. */
final class PutBatch extends Batch<Put> {
  /** With each put's overhead, this also keeps a batch under the limit on its fragments. */
  static final int FULL_BYTES = 256 << 10;

  /** The most by which a put's deadline comes forward when it joins an older batch. */
  private static final int MAX_EARLIER_MS = 100;

  private final int group;
  private final long run;
  private final Route route;
  private final Peer destination;
  private int bytes;
  private boolean sent;

  PutBatch(int group, long run, Route route, long deadlineMs) {
    super(deadlineMs);
    this.group = group;
    this.run = run;
    this.route = route;
    this.destination = route.search.owner();
  }

  /** A large fragment fits only an empty batch. */
  boolean fits(Put put) {
    return items.isEmpty() || bytes + put.bytes() <= FULL_BYTES;
  }

  /** Takes the put, or refuses it if the destination's queue would pass its bound. */
  void add(Put put, long queueBytes) {
    if (destination.queuedPutBytes + put.bytes() > queueBytes) {
      String message = "the client's queue for " + destination.address + " is full";
      put.answer(new PutResult(Answer.FULL, route.fillPermille, message));
      return;
    }
    items.add(put);
    bytes += put.bytes();
    destination.queuedPutBytes += put.bytes();
  }

  /** Whether it has never been sent, and would cost its owner more as a message than as bytes. */
  boolean small() {
    return !sent && bytes < FULL_BYTES / 8;
  }

  /** Takes over the puts of a later batch that has never been sent, if they can go together. */
  boolean absorb(Errand errand) {
    if (small()
        && errand instanceof PutBatch later
        && later.run == run
        && later.destination.equals(destination)
        && bytes + later.bytes <= FULL_BYTES
        && Math.abs(later.deadlineMs - deadlineMs) <= MAX_EARLIER_MS) {
      items.addAll(later.items);
      bytes += later.bytes;
      return true;
    }
    return false;
  }

  void submit() {
    if (!items.isEmpty()) {
      route.submit(this);
    }
  }

  @Override
  int bytes() {
    return bytes;
  }

  @Override
  Request request() {
    sent = true;
    byte[] table = new byte[items.size() * FragmentTable.ROW_BYTES];
    ByteBuf rows = Unpooled.wrappedBuffer(table).clear();
    byte[][] values = new byte[items.size()][];
    for (int i = 0; i < values.length; i++) {
      Put put = items.get(i);
      FragmentTable.addRow(rows, put.event(), put.subdetector(), put.value().length, put.hash());
      values[i] = put.value();
    }
    return new Request.Put(group, run, new Fragments(table, Unpooled.wrappedBuffer(values)));
  }

  @Override
  boolean accept(Reply reply) {
    route.fillPermille = expect(Reply.Answers.class, reply).fillPermille();
    return super.accept(reply);
  }

  @Override
  void answer(Put put, Answer answer, String message) {
    bytes -= put.bytes();
    destination.queuedPutBytes -= put.bytes();
    put.answer(new PutResult(answer, route.fillPermille, message));
  }
}
