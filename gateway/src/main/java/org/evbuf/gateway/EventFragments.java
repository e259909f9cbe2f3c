package org.evbuf.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.evbuf.client.Fragment;
import org.evbuf.client.FragmentPage;
import org.evbuf.protocol.Limits;

/**
 * A claimed event's fragments on their way into a reply: those that are held, and where the rest
 * begin. One thread calls it at a time, and none while one of its reads is under way.
 */
final class EventFragments {
  private static final int FRAGMENT_OVERHEAD_BYTES = 64;

  /** The most that a page can cost. */
  static final int PAGE_BYTES =
      Limits.MAX_BATCH_BYTES + Limits.MAX_BATCH_FRAGMENTS * FRAGMENT_OVERHEAD_BYTES;

  private final MemoryBudget memory;
  private final IntFunction<CompletableFuture<FragmentPage>> pageFrom;
  private final List<Fragment> held = new ArrayList<>();
  private long heldBytes;
  private int nextSubdetector;
  private boolean more = true;

  EventFragments(MemoryBudget memory, IntFunction<CompletableFuture<FragmentPage>> pageFrom) {
    this.memory = memory;
    this.pageFrom = pageFrom;
  }

  boolean hasMore() {
    return more;
  }

  /** Counts the claim's own memory with that of its first fragments, if there is room. */
  boolean offerClaim(long bytes) {
    boolean fits = memory.tryTakeForClaim(bytes);
    heldBytes += fits ? bytes : 0;
    return fits;
  }

  /** Holds the next page if there is memory for it. If not, it will be read again later. */
  boolean offer(FragmentPage page) {
    long bytes = bytesOf(page);
    if (bytes <= MemoryBudget.SMALL_BYTES) {
      memory.take(bytes);
    } else if (!memory.tryTake(bytes)) {
      return false;
    }
    hold(page, bytes);
    return true;
  }

  /** Reads a page, and further ones until it holds this much or memory runs out. */
  CompletableFuture<?> gather(long mostBytes) {
    return pageFrom
        .apply(nextSubdetector)
        .thenCompose(
            page ->
                offer(page) && more && heldBytes < mostBytes
                    ? gather(mostBytes).thenAccept(done -> {})
                    : completedFuture(null));
  }

  /** How many there are in all. Those not held are read to find out, and dropped. */
  CompletableFuture<Integer> count() {
    return more ? countFrom(nextSubdetector, held.size()) : completedFuture(held.size());
  }

  /** Reads the next page into {@link #PAGE_BYTES} of memory, which the caller has taken. */
  CompletableFuture<?> fetch() {
    heldBytes += PAGE_BYTES;
    return pageFrom.apply(nextSubdetector).thenAccept(page -> hold(page, 0));
  }

  /** Returns how many it wrote. */
  int writeHeld(RespWriter out) {
    int count = held.size();
    held.forEach(fragment -> out.integer(fragment.subdetector()).bytes(fragment.value()));
    out.inherit(heldBytes);
    held.clear();
    heldBytes = 0;
    return count;
  }

  void discard() {
    memory.release(heldBytes);
    held.clear();
    heldBytes = 0;
  }

  private CompletableFuture<Integer> countFrom(int subdetector, int before) {
    return pageFrom
        .apply(subdetector)
        .thenCompose(
            page -> {
              int count = before + page.fragments().size();
              return page.more()
                  ? countFrom(page.nextSubdetector(), count)
                  : completedFuture(count);
            });
  }

  private void hold(FragmentPage page, long bytes) {
    held.addAll(page.fragments());
    heldBytes += bytes;
    more = page.more();
    nextSubdetector = more ? page.nextSubdetector() : 0;
  }

  private static long bytesOf(FragmentPage page) {
    return page.fragments().stream()
        .mapToLong(fragment -> fragment.value().length + FRAGMENT_OVERHEAD_BYTES)
        .sum();
  }
}
