package org.evbuf.client.core;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Fragment;
import org.evbuf.client.MeteredReads;
import org.evbuf.client.Sample;
import org.evbuf.client.Span;
import org.evbuf.client.core.read.MergingScan;
import org.evbuf.client.core.read.Reads;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.SpanLedger;

/** Passes metered reads to the client's loop. {@code bookkeeping} has the same meter. */
record MeteredCalls(ClientContext context, Reads reads, Bookkeeping bookkeeping, Meter meter)
    implements MeteredReads {
  @Override
  public CompletableFuture<List<Fragment>> firstPage(long run, Span span, Selection selection) {
    return context.call(
        () -> reads.firstPage(new MergingScan.Query(run, span, selection, 0), meter));
  }

  @Override
  public CompletableFuture<List<Sample>> sample(
      long run, int max, Selection selection, List<String> types) {
    return context.call(() -> bookkeeping.sample(run, max, selection, types));
  }

  @Override
  public CompletableFuture<List<HeldEvent>> list(long run, HeldEvent.Listing listing, int max) {
    return context.call(() -> bookkeeping.list(run, listing, max));
  }

  @Override
  public CompletableFuture<Ledger> ledger(long run) {
    return context.call(() -> bookkeeping.ledger(run));
  }

  @Override
  public CompletableFuture<SpanLedger> ledger(long run, long firstEvent, long lastEvent) {
    return context.call(() -> bookkeeping.ledger(run, firstEvent, lastEvent));
  }

  @Override
  public CompletableFuture<List<Gap>> gaps(long run, long firstEvent, long lastEvent) {
    return context.call(() -> bookkeeping.gaps(run, firstEvent, lastEvent));
  }
}
