package org.evbuf.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.SpanLedger;

/**
 * The reads that gather many groups' replies, for a program that must bound its memory, as the
 * gateway does. A call holds nothing once it has ended. Any thread may call it.
 */
public interface MeteredReads {
  /** Runs on the client's thread. */
  @FunctionalInterface
  interface Meter {
    Meter NONE = bytes -> {};

    /**
     * A call is about to hold so much more.
     *
     * @throws EvbufException if it may not, which fails the call
     */
    void take(long bytes);
  }

  /** The first page of {@link EvbufClient#scan}, with no reading ahead. */
  CompletableFuture<List<Fragment>> firstPage(long run, Span span, Selection selection);

  /** As {@link EvbufClient#sample}. */
  CompletableFuture<List<Sample>> sample(
      long run, int max, Selection selection, List<String> types);

  /** As {@link Admin#oldestFilling} and {@link Admin#oldestClaimed}. */
  CompletableFuture<List<HeldEvent>> list(long run, HeldEvent.Listing listing, int max);

  CompletableFuture<Ledger> ledger(long run);

  CompletableFuture<SpanLedger> ledger(long run, long firstEvent, long lastEvent);

  CompletableFuture<List<Gap>> gaps(long run, long firstEvent, long lastEvent);
}
