package org.evbuf.client.core;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evbuf.client.Outcome;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/** Puts of one run to one group. Values stay in the callers' arrays until a link encodes them. */
final class PutBatch extends Batch<Put> {
  /** With each put's overhead, this also keeps a batch under the limit on its fragments. */
  static final int FULL_BYTES = 256 << 10;

  private final int group;
  private final long run;
  private final Route route;
  private final Peer destination;

  /** The puts that have no value, as there was no room for it. */
  private final List<Put> valueless = new ArrayList<>(0);

  private int bytes;
  private boolean inFlight;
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

  /** Whether it would cost its owner more as a message than as bytes. */
  boolean small() {
    return bytes < FULL_BYTES / 8;
  }

  long groupBusyMs() {
    return route.busyMs();
  }

  void setInFlight(boolean inFlight) {
    this.inFlight = inFlight;
  }

  private boolean unsent() {
    return !inFlight && !inDoubt();
  }

  /** The owner may be about to shed it, so its payload waits. */
  boolean awaitsComparison() {
    return compared && !comparisonEnded;
  }

  void submit() {
    if (!valueless.isEmpty()) {
      route.submit(
          new Comparison(
              route, group, run, valueless, deadlineMs, () -> true, this::refuseValueless));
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
      put.answer(refusal.answer(), route.fillPermille, message);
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
        route,
        group,
        run,
        List.copyOf(items),
        byMs,
        this::unsent,
        refusal -> {
          comparisonEnded = true;
          delayedBy(refusal.answer(), refusal.message());
        });
  }

  /** For a batch that won't be sent again, and of which no send is in doubt. */
  Comparison compareAndEnd() {
    return new Comparison(
        route,
        group,
        run,
        List.copyOf(items),
        deadlineMs,
        this::unsent,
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

    byte[][] values = new byte[items.size()][];
    Arrays.setAll(values, i -> items.get(i).value);
    return new Request.Put(
        group,
        run,
        new Fragments(Put.table(items), Unpooled.wrappedBuffer(values)),
        route.context.ageOf(deadlineMs));
  }

  @Override
  boolean accept(Reply reply) {
    route.fillPermille = expect(Reply.Answers.class, reply).fillPermille();
    return super.accept(reply);
  }

  @Override
  void answer(Put put, Answer answer, String message) {
    release(put);
    put.answer(answer, route.fillPermille, message);
  }

  private void release(Put put) {
    bytes -= put.bytes();
    destination.queuedPutBytes -= put.bytes();
  }
}
