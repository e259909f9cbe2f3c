package org.evbuf.client.core.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Fragment;
import org.evbuf.client.FragmentPage;
import org.evbuf.client.MeteredReads.Meter;
import org.evbuf.client.Span;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.routing.RunPlacement;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Selection;
import org.jspecify.annotations.Nullable;

/**
 * Reads a span from the groups that share it, in key order. A fragment is handed out only when no
 * group can still have an earlier one, so a group that can't be read stops the scan at its key,
 * unless its slot's other group shows that it holds that range.
 */
public final class MergingScan {
  private static final int READ_AHEAD_GROUPS = 16;
  private static final int BUFFER_BYTES = 32 << 20;
  private static final int ONE_PAGE_BUFFER_BYTES = 8 << 20;
  private static final int CURSOR_BYTES = 192;
  private static final int MIN_PAGE_BYTES = 16 << 10;
  private static final int MAX_PAGE_BYTES = Limits.MAX_BATCH_BYTES;

  /** Several pages of this size, from several nodes, arrive sooner than one larger. */
  private static final int STRETCH_PAGE_BYTES = 1_000_000;

  /** What is read. A token of 0 reads without a claim. */
  public record Query(long run, Span span, Selection selection, long token) {}

  private final ClientContext context;
  private final Router router;
  private final Query query;
  private final NavigableSet<Cursor> cursors = new TreeSet<>(Cursor.BY_KEY);
  private final Map<Integer, Cursor> byGroup = new HashMap<>();
  private final int groups;

  /** Set if a range may be in either of two groups. */
  private @Nullable RunPlacement judged;

  private int bufferBytes = BUFFER_BYTES;
  private long bufferedBytes;

  /** Set if the scan ends after one page. */
  private @Nullable Meter meter;

  private long meteredBytes;
  private boolean anyAnswered;
  private int fetches;

  /**
   * The cursor that gave the last fragment. A stretch is a run of consecutive fragments from one
   * group, which is a range if event numbers are dense.
   */
  private @Nullable Cursor current;

  private long stretchBytes;
  private long lastStretchBytes;
  private @Nullable CompletableFuture<List<Fragment>> wanted;
  private long deadlineMs;
  private final List<Cursor> failed = new ArrayList<>();

  /** Of the groups that may have a share of the span. */
  MergingScan(ClientContext context, Router router, Query query, RunPlacement run) {
    this(context, router, query, run.sharesOf(query.span.firstEvent(), query.span.lastEvent()));
    judged = run.run().judges().exist() ? run : null;
  }

  /** Of one group. */
  MergingScan(ClientContext context, Router router, Query query, int group) {
    this(context, router, query, Map.of(group, query.span.firstEvent()));
  }

  /** {@code shares} gives each group's first event in the span. */
  private MergingScan(
      ClientContext context, Router router, Query query, Map<Integer, Long> shares) {
    this.context = context;
    this.router = router;
    this.query = query;
    Span span = query.span;
    shares.forEach(
        (group, event) ->
            byGroup.put(
                group,
                new Cursor(
                    group, event, event == span.firstEvent() ? span.firstSubdetector() : 0)));
    cursors.addAll(byGroup.values());
    this.groups = shares.size();
  }

  /** What these fragments cost on the heap. */
  public static long bytesOf(List<Fragment> fragments) {
    return fragments.stream().mapToLong(Cursor::bytesOf).sum();
  }

  /** One page, after which it holds nothing, asks for nothing, and drops what still arrives. */
  CompletableFuture<List<Fragment>> only(Meter meter, long deadlineMs) {
    meter.take((long) groups * CURSOR_BYTES);
    this.meter = meter;
    bufferBytes = ONE_PAGE_BUFFER_BYTES;
    return next(deadlineMs)
        .whenComplete(
            (page, failure) -> {
              cursors.forEach(Cursor::evict);
              cursors.clear();
            });
  }

  /** The next fragments, or none at the end. The last page must have arrived. */
  CompletableFuture<List<Fragment>> next(long deadlineMs) {
    CompletableFuture<List<Fragment>> page = new CompletableFuture<>();
    this.wanted = page;
    this.deadlineMs = deadlineMs;
    failed.forEach(cursor -> cursor.failure = null);
    failed.clear();
    advance();
    return page;
  }

  /** All that is left. Each page has a deadline of its own, as an event may be gigabytes. */
  CompletableFuture<List<Fragment>> rest(long deadlineMs) {
    return addRest(new ArrayList<>(), deadlineMs);
  }

  private CompletableFuture<List<Fragment>> addRest(List<Fragment> all, long deadlineMs) {
    return next(deadlineMs)
        .thenCompose(
            page -> {
              all.addAll(page);
              return cursors.isEmpty()
                  ? CompletableFuture.completedFuture(all)
                  : addRest(all, context.deadlineMs());
            });
  }

  private void advance() {
    CompletableFuture<List<Fragment>> page = wanted;
    if (page == null) {
      return;
    }
    List<Fragment> fragments = takeInOrder();
    EvbufException failure = cursors.isEmpty() ? null : cursors.first().failure;
    if (!fragments.isEmpty() || cursors.isEmpty()) {
      wanted = null;
      if (meter == null) {
        readAhead(context.deadlineMs());
      }
      page.complete(fragments);
    } else if (failure != null) {
      wanted = null;
      page.completeExceptionally(failure);
    } else if (meter != null && !anyAnswered) {
      // With dense numbers the first range's group alone gives the page.
      int ofOneRange = judged == null ? 1 : 2;
      for (Cursor cursor : cursors.stream().limit(ofOneRange).toList()) {
        if (cursor.fetchable()) {
          fetch(cursor, groups == ofOneRange ? MAX_PAGE_BYTES : STRETCH_PAGE_BYTES, deadlineMs);
        }
      }
    } else {
      readAhead(deadlineMs);
    }
  }

  private List<Fragment> takeInOrder() {
    List<Fragment> fragments = new ArrayList<>();
    long bytes = 0;
    skipOthersRanges();
    while (bytes < MAX_PAGE_BYTES && !cursors.isEmpty() && cursors.first().buffered()) {
      Cursor cursor = cursors.first();
      cursors.remove(cursor);
      Cursor next = cursors.isEmpty() ? null : cursors.first();
      if (!cursor.equals(current)) {
        current = cursor;
        lastStretchBytes = stretchBytes;
        stretchBytes = 0;
      }
      do {
        Fragment fragment = cursor.take();
        stretchBytes += Cursor.bytesOf(fragment);
        fragments.add(fragment);
        bytes += Cursor.bytesOf(fragment);
      } while (cursor.buffered() && (next == null || Cursor.BY_KEY.compare(cursor, next) < 0));
      if (!cursor.exhausted()) {
        cursors.add(cursor);
      }
      skipOthersRanges();
    }
    bufferedBytes -= bytes;
    return fragments;
  }

  /** Moves the first cursors past the ranges that their slots' other groups hold. */
  private void skipOthersRanges() {
    RunPlacement run = judged;
    while (run != null && !cursors.isEmpty() && standsInOthersRange(run, cursors.first())) {
      Cursor cursor = cursors.first();
      cursors.remove(cursor);
      OptionalLong next = run.nextRangeOf(cursor.group, cursor.event, query.span.lastEvent());
      if (next.isPresent()) {
        cursor.skipTo(next.getAsLong());
        cursors.add(cursor);
      }
    }
  }

  private boolean standsInOthersRange(RunPlacement run, Cursor cursor) {
    Cursor other = byGroup.get(run.otherOf(cursor.group, cursor.event));
    return !cursor.buffered() && other != null && other.holds(run.placement(), cursor.event);
  }

  /**
   * Fills the buffers of the groups whose turns come next, each with about a stretch, so that
   * several nodes send at once. The first is always read; those behind it only while there is room.
   */
  private void readAhead(long untilMs) {
    long turnBytes = Math.min(Math.max(stretchBytes, lastStretchBytes), bufferBytes / 4);
    int sharedPageBytes =
        Math.max(MIN_PAGE_BYTES, Math.min(MAX_PAGE_BYTES, bufferBytes / 2 / groups));
    long expectedBytes = 0;
    for (Cursor cursor : cursors.stream().limit(READ_AHEAD_GROUPS).toList()) {
      boolean leads = expectedBytes == 0;
      long lackingBytes = turnBytes - cursor.bufferedBytes();
      boolean room = fetches < READ_AHEAD_GROUPS && expectedBytes < bufferBytes / 2;
      if (cursor.fetchable() && (!cursor.buffered() || lackingBytes > 0) && (leads || room)) {
        fetch(
            cursor,
            (int) Math.max(sharedPageBytes, Math.min(lackingBytes, STRETCH_PAGE_BYTES)),
            untilMs);
      }
      expectedBytes += Math.max(Math.max(turnBytes, sharedPageBytes), cursor.bufferedBytes());
    }
  }

  private void fetch(Cursor cursor, int maxBytes, long untilMs) {
    Span rest = cursor.rest(query.span);
    Request read =
        new Request.Read(
            cursor.group,
            query.run,
            rest.firstEvent(),
            rest.firstSubdetector(),
            rest.lastEvent(),
            rest.lastSubdetector(),
            query.selection,
            query.token,
            maxBytes);
    cursor.fetching = true;
    fetches++;
    ClientContext.when(
        router.ask(cursor.group, SingleCall.query(read, untilMs, Fetched::of)),
        fetched -> {
          if (meter == null || wanted != null) {
            if (fetched.holdsFirst) {
              cursor.onOwn(rest.firstEvent());
            }
            onPage(cursor, fetched.page, fetched.nextEvent);
            onFetched(cursor);
          }
        },
        failure -> {
          // If it was begun for an earlier page, the one that is wanted has time left.
          if (wanted == null || untilMs >= deadlineMs) {
            cursor.failure = failure;
            failed.add(cursor);
          }
          onFetched(cursor);
        });
  }

  private record Fetched(FragmentPage page, long nextEvent, boolean holdsFirst) {
    static Fetched of(Reply reply) {
      Reply.Page page = RetryingCall.expect(Reply.Page.class, reply);
      return new Fetched(decodePage(page), page.nextEvent(), page.holdsFirst());
    }
  }

  public static FragmentPage decodePage(Reply reply) {
    Reply.Page page = RetryingCall.expect(Reply.Page.class, reply);
    return new FragmentPage(new FragmentDecoder(page.fragments()).rest(), page.more());
  }

  private void onPage(Cursor cursor, FragmentPage page, long nextEvent) {
    cursors.remove(cursor);
    bufferedBytes -= cursor.bufferedBytes();
    cursor.fill(page.fragments(), page.more() && !endsSpan(page.fragments()), nextEvent);
    bufferedBytes += cursor.bufferedBytes();
    if (!cursor.exhausted()) {
      cursors.add(cursor);
    }
    // With sparse numbers every group answers with fragments that are not needed for a long time.
    for (Iterator<Cursor> last = cursors.descendingIterator();
        bufferedBytes > bufferBytes && last.hasNext(); ) {
      Cursor furthest = last.next();
      // A page on its way continues the buffer, and would leave a gap without it.
      if (!furthest.fetching) {
        bufferedBytes -= furthest.bufferedBytes();
        furthest.evict();
      }
    }
  }

  private boolean endsSpan(List<Fragment> page) {
    return !page.isEmpty()
        && page.get(page.size() - 1).event() == query.span.lastEvent()
        && page.get(page.size() - 1).subdetector() >= query.span.lastSubdetector();
  }

  private void onFetched(Cursor cursor) {
    cursor.fetching = false;
    fetches--;
    anyAnswered = true;
    CompletableFuture<List<Fragment>> page = wanted;
    if (meter != null && page != null && bufferedBytes > meteredBytes) {
      try {
        meter.take(bufferedBytes - meteredBytes);
        meteredBytes = bufferedBytes;
      } catch (EvbufException refusal) {
        wanted = null;
        page.completeExceptionally(refusal);
      }
    }
    advance();
  }
}
