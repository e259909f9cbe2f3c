package org.evbuf.bench.record;

import java.util.IntSummaryStatistics;
import java.util.function.ObjLongConsumer;
import org.evbuf.protocol.PutStages;
import org.evbuf.protocol.SlowPut;

/** The parts of a put's wait, from when it was due until its answer. */
public enum WaitPart {
  /** The load generator made it late. */
  GENERATOR,
  /** In the client, before its first send. */
  READOUT,
  /** From then until its last send. */
  EARLIER_SENDS,
  /** Of that send, all but the time at the owner: both ways, and both ends' sockets. */
  SOCKETS,
  /** From being read to being admitted. */
  OWNER,
  COMMIT,
  /** A last send that was refused, or never answered. */
  UNTOLD,
  /** The whole of a put that took under {@link SlowPut#LEAST_MS}, which has no trace. */
  QUICK;

  /** Gives microseconds that add up to the put's wait. */
  static void split(LatePut put, ObjLongConsumer<WaitPart> parts) {
    parts.accept(GENERATOR, put.madeUs() - put.dueUs());
    long restUs = put.answeredUs() - put.madeUs();
    LatePut.Message message = put.message();
    if (message == null) {
      parts.accept(QUICK, restUs);
      return;
    }
    IntSummaryStatistics sends =
        message.steps().stream()
            .filter(step -> step.kind() == SlowPut.Kind.SENT)
            .mapToInt(SlowPut.Step::atMs)
            .summaryStatistics();
    if (sends.getCount() > 0) {
      // The message may have begun with an earlier put, so the parts count from the end.
      long lastUs = Math.min(restUs, 1000L * (message.tookMs() - sends.getMax()));
      long earlierUs = Math.min(restUs - lastUs, 1000L * (sends.getMax() - sends.getMin()));
      restUs -= lastUs + earlierUs;
      parts.accept(EARLIER_SENDS, earlierUs);
      PutStages stages = message.stages();
      if (stages == null) {
        parts.accept(UNTOLD, lastUs);
      } else {
        long thereUs = Math.min(lastUs, 1000L * stages.answeredMs());
        long admittedUs = Math.min(thereUs, 1000L * Math.max(0, stages.admittedMs()));
        parts.accept(SOCKETS, lastUs - thereUs);
        parts.accept(OWNER, admittedUs);
        parts.accept(COMMIT, thereUs - admittedUs);
      }
    }
    parts.accept(READOUT, restUs);
  }
}
