package org.evbuf.server.admission;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.support.Fingerprinter;

/**
 * The fingerprints of the latest values that came with a {@link Request.Put#label}. A client whose
 * large put was answered too late can so have it judged again without sending it.
 */
final class LabelledValues {
  /** A GiB of values at least, so seconds of a node's traffic. */
  private static final int MAX_VALUES = 4096;

  private record Seen(long key, long fingerprint) {}

  private final Long2ObjectLinkedOpenHashMap<Seen> byLabel = new Long2ObjectLinkedOpenHashMap<>();

  void onPut(Request.Put put, long[] fingerprints, Fingerprinter used) {
    if (put.label() != Request.Put.NO_LABEL && fingerprints.length == 1) {
      byLabel.putAndMoveToLast(put.label(), new Seen(used.key(), fingerprints[0]));
      if (byLabel.size() > MAX_VALUES) {
        byLabel.removeFirst();
      }
    }
  }

  /** For a repeat whose saved copy is being read: its label must not stand for a damaged one. */
  void onceSaved(ArrivedPut put, long[] fingerprints, Fingerprinter used) {
    Consumer<Reply> caller = put.caller;
    put.caller =
        reply -> {
          if (reply instanceof Reply.Answers answers && answers.codes()[0] == Answer.SAVED.code()) {
            onPut(put.request, fingerprints, used);
          }
          caller.accept(reply);
        };
  }

  /** Its rows, with the fingerprints that are known: that of its label, and of empty values. */
  FragmentTable rowsOf(Request.Compare request, Fingerprinter needed) {
    FragmentTable rows = new FragmentTable(request.table());
    Seen seen = rows.count() == 1 ? byLabel.get(request.label()) : null;
    long known =
        seen != null && seen.key == needed.key() ? seen.fingerprint : FragmentTable.NO_FINGERPRINT;
    long[] column = new long[rows.count()];
    Arrays.setAll(column, row -> rows.length(row) == 0 ? needed.ofEmptyValue() : known);
    return rows.withFingerprints(column);
  }
}
