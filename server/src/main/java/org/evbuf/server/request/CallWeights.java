package org.evbuf.server.request;

import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.Sender;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Release;

/** Roughly what heap a call holds until it is answered, for the {@link CallBudget}. */
final class CallWeights {
  private static final Codec<Call> NEWEST = Call.CODEC.at(Release.OWN.highestLevel());

  /** With what its handler makes for it. */
  private static final int CALL_BYTES = 400;

  /** A list's element with a text, besides its characters. */
  private static final int NAME_BYTES = 80;

  /** Objects take up to so many times their bytes on the wire, but for short texts. */
  private static final int GROWTH = 4;

  /** An order may bring a whole map, which stays as bytes. */
  private static final int MOST_OF_OTHERS = 4 << 20;

  private CallWeights() {}

  /** It is 0 where the handler counts all of the call, or the log does. */
  static long of(Call call) {
    Request request = call.request();
    if (request instanceof Request.Put put) {
      return put.senders().size() <= 1 ? 0 : of(put.senders());
    } else if (request instanceof Request.Act || request instanceof Request.AskCredit) {
      return 0;
    } else if (request instanceof Request.Claim claim) {
      return CALL_BYTES + of(claim.with()) + of(claim.runs());
    } else if (request instanceof Request.Read read) {
      return CALL_BYTES + of(read.selection());
    } else if (request instanceof Request.Watch watch) {
      return (long) CALL_BYTES + of(watch.runs());
    } else if (request instanceof Request.Compare compare) {
      return CALL_BYTES + compare.table().length + of(compare.senders());
    } else if (request instanceof Request.Held held) {
      return CALL_BYTES
          + held.batches().stream()
              .mapToLong(batch -> CALL_BYTES + batch.table().length + of(batch.senders()))
              .sum();
    }
    return CALL_BYTES + Math.min(MOST_OF_OTHERS, (long) GROWTH * NEWEST.size(call));
  }

  private static long of(List<Sender> senders) {
    long bytes = 0;
    for (Sender sender : senders) {
      bytes += NAME_BYTES + 2L * sender.name().length();
    }
    return bytes;
  }

  private static long of(Selection selection) {
    return (long) Integer.BYTES * selection.subdetectors().length;
  }

  /** Each name may have 64 characters. */
  static int of(Optional<Runs> runs) {
    return runs.map(
            its ->
                CALL_BYTES
                    + (NAME_BYTES + 64)
                        * (its.streams().size() + its.shunned().size() + its.types().size()))
        .orElse(0);
  }
}
