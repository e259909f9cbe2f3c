package org.evbuf.client.core;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evbuf.client.Outcome;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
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

  /** The puts that have no value, as there was no room for it. */
  private final List<Put> valueless = new ArrayList<>(0);

  private int bytes;
  private boolean sent;
  private boolean compared;
  private boolean comparisonEnded;

  PutBatch(int group, long run, Route route, long deadlineMs) {
    super(deadlineMs);
    this.group = group;
    this.run = run;
    this.route = route;
    this.destination = route.search.owner();
  }

  /** A large fragment fits only an empty batch. */
  boolean fits(Put put) {
    return valueless.size() < Limits.MAX_BATCH_FRAGMENTS
        && (items.isEmpty() || bytes + put.bytes() <= FULL_BYTES);
  }

  /** Takes the put, without its value if the destination's queue would pass its bound. */
  void add(Put put, long queueBytes) {
    if (!put.fitInto(destination.queuedPutBytes, queueBytes)) {
      put.refuse(Answer.NO_MAJORITY, destination.trouble());
      return;
    }
    if (put.value == null) {
      valueless.add(put);
    } else {
      items.add(put);
      bytes += put.bytes();
    }
    destination.queuedPutBytes += put.bytes();
  }

  /** Whether it has never been sent, and would cost its owner more as a message than as bytes. */
  boolean small() {
    return !sent && bytes < FULL_BYTES / 8;
  }

  /** Takes over the puts of a later batch that has never been sent, if they can go together. */
  boolean absorb(Errand errand) {
    if (small()
        && !compared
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
    if (!valueless.isEmpty()) {
      route.submit(new Comparison(group, run, valueless, deadlineMs, this::refuseValueless));
    }
    if (!items.isEmpty()) {
      route.submit(this);
    }
  }

  private void refuseValueless(Outcome refusal) {
    String message =
        refusal.answer() == Answer.FULL
            ? "the client's queue for " + destination.address + " is full"
            : refusal.message();
    for (Put put : valueless) {
      destination.queuedPutBytes -= put.bytes();
      put.answer(new PutResult(refusal.answer(), route.fillPermille, message));
    }
  }

  boolean comparisonEnded() {
    return comparisonEnded;
  }

  boolean compared() {
    return compared;
  }

  /**
   * For a batch that has waited long, and goes on waiting. It will be {@code FULL} only if this is
   * answered.
   */
  Comparison compare(long byMs) {
    compared = true;
    delayedBy(Answer.NO_MAJORITY, "");
    return new Comparison(
        group,
        run,
        List.copyOf(items),
        byMs,
        refusal -> {
          comparisonEnded = true;
          delayedBy(refusal.answer(), refusal.message());
        });
  }

  /** For a batch that won't be sent again, and of which no send is in doubt. */
  Comparison compareAndEnd() {
    return new Comparison(
        group,
        run,
        List.copyOf(items),
        deadlineMs,
        refusal -> end(refusal.answer(), refusal.message()));
  }

  /** Lets go of the puts that a comparison has answered, and says whether any are left. */
  boolean dropAnswered() {
    if (compared) {
      items.stream().filter(Put::answered).forEach(this::release);
      items.removeIf(Put::answered);
    }
    return !items.isEmpty();
  }

  @Override
  int bytes() {
    return bytes;
  }

  @Override
  Request request() {
    sent = true;
    byte[][] values = new byte[items.size()][];
    Arrays.setAll(values, i -> items.get(i).value);
    return new Request.Put(
        group, run, new Fragments(Put.table(items), Unpooled.wrappedBuffer(values)));
  }

  @Override
  boolean accept(Reply reply) {
    route.fillPermille = expect(Reply.Answers.class, reply).fillPermille();
    return super.accept(reply);
  }

  @Override
  void answer(Put put, Answer answer, String message) {
    release(put);
    put.answer(new PutResult(answer, route.fillPermille, message));
  }

  private void release(Put put) {
    bytes -= put.bytes();
    destination.queuedPutBytes -= put.bytes();
  }
}
