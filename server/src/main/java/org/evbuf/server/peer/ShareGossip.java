package org.evbuf.server.peer;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ShareSignal;

/** What this node has heard of the runs' shares on all nodes. It travels with the busy signal. */
public final class ShareGossip {
  /** Of one run. */
  public record News(long run, Level level) {
    private ShareSignal signal() {
      return new ShareSignal(run, level.warningHops() > 0, level.fillPermille());
    }
  }

  /** The part of the news that can't wait for a heartbeat. */
  private record Alarm(long run, int busyHops, long usedUpHops) {}

  private List<News> news = List.of();
  private List<Alarm> alarms = List.of();
  private List<ShareSignal> signals = List.of();
  private final Map<Long, Long> fullSinceMs = new HashMap<>();
  private final Long2IntMap fillPermilles = new Long2IntOpenHashMap();
  private long mergedMs;

  /** Returns whether the peers should hear of the result at once. */
  public boolean merge(Collection<ShareSignal> own, List<News> heard, int hops, long nowMs) {
    if (own.isEmpty() && heard.isEmpty() && news.isEmpty()) {
      return false;
    }
    Map<Long, Level> byRun = new TreeMap<>();
    own.forEach(it -> byRun.put(it.run(), Level.own(it.busy(), it.fillPermille(), hops)));
    Level empty = Level.own(false, 0, hops);
    heard.forEach(it -> byRun.put(it.run, byRun.getOrDefault(it.run, empty).merge(it.level)));
    news =
        byRun.entrySet().stream()
            .map(each -> new News(each.getKey(), each.getValue()))
            .filter(each -> each.level.warningHops() > 0 || each.level.fillPermille() > 0)
            .toList();
    signals = news.stream().map(News::signal).toList();
    fillPermilles.clear();
    signals.forEach(share -> fillPermilles.put(share.run(), share.fillPermille()));
    List<Alarm> before = alarms;
    alarms = news.stream().filter(each -> each.signal().busy()).map(ShareGossip::alarmOf).toList();
    List<Long> full =
        signals.stream()
            .filter(share -> share.fillPermille() >= BusySignal.FALL_PERMILLE)
            .map(ShareSignal::run)
            .toList();
    // Owners serve such a run differently, so all should begin to at once.
    boolean anyNewlyFull = !fullSinceMs.keySet().containsAll(full);
    fullSinceMs.keySet().retainAll(full);
    full.forEach(run -> fullSinceMs.putIfAbsent(run, nowMs));
    mergedMs = nowMs;
    return anyNewlyFull || !alarms.equals(before);
  }

  private static Alarm alarmOf(News news) {
    return new Alarm(
        news.run,
        news.level.warningHops(),
        Arrays.stream(news.level.fillWithin()).filter(fill -> fill >= 1000).count());
  }

  public List<News> news() {
    return news;
  }

  /** By run number, of the runs that take any of their share. */
  public List<ShareSignal> signals() {
    return signals;
  }

  /** Whether the run has taken all of its share of some node. */
  public boolean isUsedUp(long run) {
    return fillPermille(run) >= 1000;
  }

  /** How much of its share the run has taken, on the node where that is most. */
  public int fillPermille(long run) {
    return fillPermilles.get(run);
  }

  /** For how long the run has taken 85% of its share of some node. Its signal may rise sooner. */
  public long fullForMs(long run) {
    return mergedMs - fullSinceMs.getOrDefault(run, mergedMs);
  }
}
