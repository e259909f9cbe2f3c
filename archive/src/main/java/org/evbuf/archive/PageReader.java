package org.evbuf.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.FragmentPage;
import org.evbuf.protocol.Selection;

/** Reads one event, a page at a time, and blocks no thread. Any thread may call it. */
final class PageReader {
  private static final long MOST_HELD_BYTES = 16 << 20;

  private final EvbufClient client;
  private final PagePacer pacer;
  private final Claim claim;
  private final Damage damage;
  private final Selection selection;
  private final LongConsumer onPageMs;
  private final List<Fragment> held = new ArrayList<>();
  private volatile long askedNanos;

  /** False while its page waits for its turn. */
  private volatile boolean asked;

  private long lastPageMs;
  private volatile boolean giant;
  private boolean ended;
  private boolean setAside;

  /** {@code onPageMs} hears how long each page took, on the client's thread. */
  PageReader(
      EvbufClient client, PagePacer pacer, Claim claim, Damage damage, LongConsumer onPageMs) {
    this.pacer = pacer;
    this.client = client;
    this.claim = claim;
    this.damage = damage;
    selection = damage.restOf(claim.grant());
    this.onPageMs = onPageMs;
  }

  /** Call it once. It ends with nothing if it was set aside, and its page came after all. */
  CompletableFuture<Optional<Event>> read() {
    return readFrom(0);
  }

  /** If its page has taken this long, it drops what it holds, and will drop that page too. */
  synchronized boolean setAsideAfter(long ms) {
    if (!ended && asked && waitedMs() >= ms) {
      setAside = true;
      held.clear();
    }
    return setAside;
  }

  synchronized long lastPageMs() {
    return lastPageMs;
  }

  private synchronized CompletableFuture<Optional<Event>> readFrom(int subdetector) {
    asked = false;
    return pageFrom(subdetector).thenCompose(this::onPage);
  }

  private CompletableFuture<FragmentPage> pageFrom(int subdetector) {
    return pacer.inTurn(() -> ask(subdetector));
  }

  private CompletableFuture<FragmentPage> ask(int subdetector) {
    askedNanos = System.nanoTime();
    asked = true;
    if (giant) {
      // The client renews a claim for ten minutes, and a giant may take longer.
      var unused = claim.renew();
    }
    return client.readPage(claim.run(), claim.event(), claim.token(), selection, subdetector);
  }

  private synchronized CompletableFuture<Optional<Event>> onPage(FragmentPage page) {
    lastPageMs = waitedMs();
    onPageMs.accept(lastPageMs);
    if (setAside) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    if (!giant) {
      held.addAll(page.fragments());
      giant = page.more() && Event.bytesOf(held) >= MOST_HELD_BYTES;
    }
    // The rest of a giant is read as its file is written, where a failure holds up other giants.
    // So one that has failed before is first read to its end here.
    if (page.more() && (!giant || claim.grant().attempt() > 1)) {
      return readFrom(page.nextSubdetector());
    }
    ended = true;
    List<Fragment> fragments = List.copyOf(held);
    held.clear(); // A giant keeps this reader, also once it has dropped its pages.
    return CompletableFuture.completedFuture(
        Optional.of(
            giant
                ? new Event(
                    claim,
                    damage,
                    new FragmentPage(fragments, true),
                    first -> pageFrom(first).join())
                : new Event(claim, damage, fragments)));
  }

  private long waitedMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - askedNanos);
  }
}
