package org.evbuf.client.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Claims from the better of two nodes, going by the hints on earlier replies: the last one that had
 * events, and one drawn at random. It backs off while claims find nothing.
 */
final class TwoChoiceScout implements Scout {
  private static final int MAX_BACKOFF_MS = 200;

  private final Context context;
  private final Sources sources;
  private @Nullable Source last;
  private int misses;
  private long nextTryMs = Source.LONG_AGO;

  TwoChoiceScout(Context context, Sources sources) {
    this.context = context;
    this.sources = sources;
  }

  @Override
  public @Nullable Source choose(long nowMs) {
    List<Source> all = sources.all();
    Source drawn = all.get(context.random.nextInt(all.size()));
    if (!drawn.available(nowMs)) {
      drawn.peer.poke();
    }
    Source kept = last;
    if (kept != null && kept.events(nowMs) > 0 && kept.available(nowMs)) {
      boolean promising =
          drawn.events(nowMs) > 0
              ? drawn.oldestReadyAtMs < kept.oldestReadyAtMs
              : drawn.heardMs < kept.oldestReadyAtMs;
      return promising && drawn.available(nowMs) ? drawn : kept;
    }
    return nowMs >= nextTryMs && drawn.available(nowMs) ? drawn : null;
  }

  @Override
  public long look(int wanted, long nowMs) {
    return Math.max(nextTryMs, nowMs + 1);
  }

  @Override
  public void onOffer(Source source, Source.Asked answering, long nowMs) {
    if (source.events(nowMs) > 0) {
      last = source;
    }
    misses = source.events(nowMs) > 0 || source.granted ? 0 : misses + 1;
    long backoffMs = misses == 0 ? 0 : Math.min(MAX_BACKOFF_MS, 1L << Math.min(misses - 1, 10));
    nextTryMs = nowMs + context.jitter(backoffMs);
  }

  @Override
  public boolean covering() {
    return true;
  }
}
