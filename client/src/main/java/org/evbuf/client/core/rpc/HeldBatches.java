package org.evbuf.client.core.rpc;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.wire.MalformedException;

/**
 * Names the batches that wait for one node, and hears which of their fragments it takes, puts off
 * or refuses. While the node is short of time or room, no batch goes before that. So what it can't
 * save is never sent.
 */
public final class HeldBatches {
  /** A waiting batch, and what is to hear the node's codes for it. */
  public record Keys(
      RetryingCall batch, Request.HeldBatch request, Consumer<Reply.Answers> onAnswers) {}

  /** A waiting batch. Its keys are gathered only if the list has room for them. */
  public record Unnamed(long deadlineMs, Supplier<Keys> keys) {}

  /** Of a put's time. The busy signal rises then, and most of the time is still left. */
  private static final double TOLD_AT = 0.2;

  /** A node remembers what it has shed for only a few times as long. */
  private static final int LATEST_MS = 1_000;

  private final ClientContext context;
  private final NodeConnection connection;
  private long toldMs = Long.MIN_VALUE / 2;
  private long fullMs = Long.MIN_VALUE / 2;
  private boolean telling;

  /** Whether the last list had no room for all batches, and the node has put none of it off. */
  private boolean goesOn;

  HeldBatches(ClientContext context, NodeConnection connection) {
    this.context = context;
    this.connection = connection;
  }

  void onReply(Reply reply) {
    if (reply instanceof Reply.Answers answers && answers.fillPermille() >= 1000) {
      fullMs = context.nowMs();
    }
  }

  boolean isFull() {
    return context.nowMs() - fullMs < Limits.CREDIT_LASTS_MS;
  }

  /**
   * A node that is short of time gets few lists, and best in a put's packet. One that only lacks
   * room gets them at once, and so does one that has settled all of a full list.
   */
  boolean isDue(RetryingCall oldest, boolean shortOfTime, boolean sharesPacket) {
    if (telling || !connection.mayTry()) {
      return false;
    } else if (goesOn || (!shortOfTime && isFull())) {
      return true;
    }
    double gapMs = Math.min(TOLD_AT * context.timeoutMs(), LATEST_MS);
    // Until the node asks, only a batch that has waited twice as long is worth a list.
    long madeMs = oldest.deadlineMs - context.timeoutMs();
    double sinceMs = shortOfTime ? toldMs : Math.max((double) toldMs, madeMs + gapMs);
    return context.nowMs() - sinceMs >= (sharesPacket ? 0.75 : 1) * gapMs && connection.usable();
  }

  void tell(List<Unnamed> batches, Runnable onNamed) {
    goesOn = false;
    toldMs = context.nowMs();
    if (batches.isEmpty()) {
      return;
    }
    batches.sort(Comparator.comparingLong(Unnamed::deadlineMs));
    List<Keys> told = new ArrayList<>();
    int rows = 0;
    for (Unnamed batch : batches) {
      Keys keys = batch.keys.get();
      rows += keys.request.rows().count();
      if (rows > Request.Held.MAX_FRAGMENTS) {
        break;
      }
      told.add(keys);
    }
    List<Request.HeldBatch> requests = told.stream().map(Keys::request).toList();
    telling = true;
    connection.send(
        new Request.Held(requests, connection.queuedPutBytes, toldMs - context.newestBatchMs),
        new NodeConnection.Handler() {
          @Override
          public void onReply(Reply reply) {
            try {
              if (reply instanceof Reply.Shed shed) {
                pass(shed.batches(), told);
              } else {
                told.forEach(keys -> keys.batch.named = true);
              }
            } finally {
              telling = false;
            }
            goesOn = told.size() < batches.size() && putsNoneOff(reply);
            onNamed.run();
          }

          @Override
          public void onLost(Link.Ending ending, String reason) {
            telling = false;
            fullMs = Long.MIN_VALUE / 2;
          }
        });
  }

  private static boolean putsNoneOff(Reply reply) {
    return reply instanceof Reply.Shed shed
        && shed.batches().stream().noneMatch(HeldBatches::putsAnyOff);
  }

  private static boolean putsAnyOff(Reply.Answers answers) {
    byte[] codes = answers.codes();
    return IntStream.range(0, codes.length).anyMatch(row -> codes[row] == Reply.Answers.LATER);
  }

  private void pass(List<Reply.Answers> answers, List<Keys> told) {
    if (answers.size() != told.size()) {
      throw new MalformedException(answers.size() + " answers for " + told.size() + " batches");
    }
    for (int batch = 0; batch < answers.size(); batch++) {
      if (answers.get(batch).codes().length > 0) {
        onReply(answers.get(batch));
        told.get(batch).onAnswers.accept(answers.get(batch));
      } else {
        told.get(batch).batch.named = true;
      }
    }
  }
}
