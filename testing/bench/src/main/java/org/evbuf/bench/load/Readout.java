package org.evbuf.bench.load;

import java.util.concurrent.CompletableFuture;
import org.evbuf.bench.record.LatePut;
import org.evbuf.bench.record.ReadoutLog;
import org.evbuf.bench.record.ReadoutRecord.Send;
import org.evbuf.bench.record.RunLog;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.bench.workload.Payloads;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.SlowPut;

/** One readout computer. Only its {@link Pacer} sends; answers come on the client's thread. */
final class Readout {
  private static final int PUTS_PER_SAMPLE = 7;

  private final LoadContext context;
  private final EvbufClient client;
  private final RunPlan plan;
  private final ReadoutLog log;
  private final WholeGauge whole;
  private final int readout;
  private final int subdetector;
  private int ordinal;
  private long nextDueUs;
  private volatile int nextIndex;

  Readout(LoadContext context, EvbufClient client, RunLog run, WholeGauge whole, int readout) {
    this.context = context;
    this.client = client;
    this.whole = whole;
    this.readout = readout;
    plan = run.plan();
    log = run.addReadout(readout);
    subdetector = plan.subdetectorOf(readout);
    lookAhead();
  }

  long run() {
    return plan.run();
  }

  CompletableFuture<Void> prepare() {
    return client.prepare(plan.run());
  }

  /** Sends what is due, and returns when more will be, or {@link Long#MAX_VALUE}. */
  long sendDue(long nowUs) {
    while (nextDueUs <= nowUs) {
      int index = plan.indexAt(readout, ordinal++);
      if (plan.isSent(index, subdetector)) {
        put(index, context.closedLoop == null ? nextDueUs : context.nowUs());
      }
      lookAhead();
    }
    return nextDueUs;
  }

  /** Leaves out the fragments that it has yet to send. */
  void stop() {
    nextIndex = plan.events();
  }

  boolean sentAll() {
    return nextIndex == plan.events();
  }

  /** It has sent all its fragments of the events before this one. */
  int nextIndex() {
    return nextIndex;
  }

  int unanswered() {
    return log.unanswered();
  }

  private void lookAhead() {
    int index = plan.indexAt(readout, ordinal);
    nextDueUs = index < plan.events() ? plan.dueUs(readout, index) : Long.MAX_VALUE;
    nextIndex = index;
  }

  private void put(int index, long dueUs) {
    byte[] value = plan.payloads().value(index, subdetector);
    int bytes = value.length;
    int heldBytes = plan.payloads().isGiant(index, subdetector) ? 0 : bytes;
    long sentUs = context.nowUs();
    log.sent(heldBytes, sentUs);
    whole.sent(index);
    context.heap.sent(bytes);
    boolean sampled = ordinal % PUTS_PER_SAMPLE == 0;
    if (sampled) {
      context.tally.sentLate(sentUs - dueUs);
    }
    client.put(
        plan.run(),
        plan.trigger().number(index),
        subdetector,
        plan.types().nameOf(index),
        value,
        result -> {
          long nowUs = context.nowUs();
          context.heap.answered(bytes);
          context.tally.firstPutAnswered(
              dueUs, nowUs, bytes, result.answer(), result.fillPermille());
          if (sampled) {
            context.tally.seconds().splitWait(describe(dueUs, sentUs, nowUs, result));
          }
          if (nowUs - dueUs >= 1000L * SlowPut.LEAST_MS || !result.saved()) {
            context.tally.addLatePut(describe(dueUs, sentUs, nowUs, result));
          }
          if (result.saved()) {
            whole.saved(index);
            repeatLater(index, Send.RETRY, nowUs, plan.retryAfterUs(index, subdetector));
            repeatLater(index, Send.CONFLICT, nowUs, plan.conflictAfterUs(index, subdetector));
          }
          // Last, because the load may end as soon as every put is answered.
          log.answered(index, heldBytes, result.answer(), nowUs);
        });
  }

  private LatePut describe(long dueUs, long sentUs, long nowUs, PutResult result) {
    SlowPut trace = result.trace();
    return new LatePut(
        context.share.index(),
        readout,
        dueUs,
        sentUs,
        nowUs,
        result.answer(),
        trace == null ? null : LatePut.Message.of(trace));
  }

  private void repeatLater(int index, Send send, long nowUs, long afterUs) {
    if (afterUs >= 0) {
      context.began();
      context.at(nowUs + afterUs, () -> repeat(index, send));
    }
  }

  private void repeat(int index, Send send) {
    Payloads payloads = plan.payloads();
    byte[] value =
        send == Send.RETRY
            ? payloads.value(index, subdetector)
            : payloads.rival(index, subdetector);
    context.tally.add(send == Send.RETRY ? Count.RETRIES : Count.CONFLICTS, 1);
    client.put(
        plan.run(),
        plan.trigger().number(index),
        subdetector,
        plan.types().nameOf(index),
        value,
        result -> {
          log.repeatAnswered(index, send, result.answer(), context.nowUs());
          context.ended();
        });
  }
}
