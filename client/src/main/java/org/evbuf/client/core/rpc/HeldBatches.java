package org.evbuf.client.core.rpc;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.wire.MalformedException;

/**
 * Tells one node of all the batches that wait for its credit, once they have waited long, and hears
 * which of them it sheds. So what it can't save in time is never sent.
 */
public final class HeldBatches {
  /** A waiting batch, and what is to hear the node's codes for it. */
  public record Keys(Request.HeldBatch request, Consumer<Reply.Answers> onAnswers) {}

  /** Of a put's time. The busy signal rises then, and most of the time is still left. */
  private static final double TOLD_AT = 0.2;

  /** A node remembers what it has shed for only a few times as long. */
  private static final int LATEST_MS = 1_000;

  private final ClientContext context;
  private final NodeConnection connection;
  private long toldMs = Long.MIN_VALUE / 2;

  /** The node has answered for the batches up to this deadline. */
  private long clearedUntilMs = Long.MIN_VALUE;

  HeldBatches(ClientContext context, NodeConnection connection) {
    this.context = context;
    this.connection = connection;
  }

  /** The age of the oldest batch at a telling, and the least time between two. */
  private long gapMs() {
    return (long) Math.min(TOLD_AT * context.timeoutMs(), LATEST_MS);
  }

  /**
   * The latest deadline of a batch to tell of. Younger ones wait, or the readout that is furthest
   * ahead would decide their fate.
   */
  long oldUntilMs() {
    return context.deadlineMs() - gapMs() / 2;
  }

  /** A telling that can share a put's packet is due sooner. */
  boolean isDue(RetryingCall oldest, boolean sharesPacket) {
    long sinceMs = Math.max(toldMs, oldest.deadlineMs - context.timeoutMs());
    return context.nowMs() - sinceMs >= (sharesPacket ? 1 : 1.5) * gapMs() && connection.usable();
  }

  boolean isCleared(RetryingCall batch) {
    return batch.deadlineMs <= clearedUntilMs;
  }

  void tell(List<Keys> batches, long sentBytes, Runnable onCleared) {
    toldMs = context.nowMs();
    batches.sort(Comparator.comparingInt(batch -> batch.request.age().leftMs()));
    List<Keys> told = new ArrayList<>();
    int rows = 0;
    for (Keys batch : batches) {
      rows += batch.request.rows().count();
      if (rows <= Request.Held.MAX_FRAGMENTS) {
        told.add(batch);
      }
    }
    List<Request.HeldBatch> requests = told.stream().map(Keys::request).toList();
    long untilMs = oldUntilMs();
    connection.send(
        new Request.Held(
            requests, sentBytes, connection.queuedPutBytes, toldMs - context.newestBatchMs),
        new NodeConnection.Handler() {
          @Override
          public void onReply(Reply reply) {
            if (reply instanceof Reply.Shed shed) {
              pass(shed.batches(), told);
            }
            clearedUntilMs = Math.max(clearedUntilMs, untilMs);
            onCleared.run();
          }

          @Override
          public void onLost(Link.Ending ending, String reason) {}
        });
  }

  private static void pass(List<Reply.Answers> answers, List<Keys> told) {
    if (answers.size() != told.size()) {
      throw new MalformedException(answers.size() + " answers for " + told.size() + " batches");
    }
    for (int batch = 0; batch < answers.size(); batch++) {
      if (answers.get(batch).codes().length > 0) {
        told.get(batch).onAnswers.accept(answers.get(batch));
      }
    }
  }
}
