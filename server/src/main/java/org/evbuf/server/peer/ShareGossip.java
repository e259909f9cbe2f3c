package org.evbuf.server.peer;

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
  /** Of one run. The rest is as in {@link PeerMessage.Pressure}. */
  public record News(long run, int busyHops, int[] fillWithin) {
    private News worst(News other) {
      int[] fills = new int[fillWithin.length];
      Arrays.setAll(fills, hop -> Math.max(fillWithin[hop], other.fillWithin[hop]));
      return new News(run, Math.max(busyHops, other.busyHops), fills);
    }

    private News oneHopOn(int hops) {
      int[] fills = new int[hops];
      for (int hop = 1; hop < hops && fillWithin.length > 0; hop++) {
        fills[hop] = fillWithin[Math.min(hop, fillWithin.length) - 1];
      }
      return new News(run, Math.max(0, busyHops - 1), fills);
    }

    private ShareSignal signal() {
      return new ShareSignal(run, busyHops > 0, fillWithin[fillWithin.length - 1]);
    }
  }

  /** The part of the news that can't wait for a heartbeat. */
  private record Alarm(long run, int busyHops, long usedUpHops) {}

  private List<News> news = List.of();
  private List<Alarm> alarms = List.of();
  private List<ShareSignal> signals = List.of();
  private final Map<Long, Long> fullSinceMs = new HashMap<>();
  private long mergedMs;

  /** Returns whether the peers should hear of the result at once. */
  public boolean merge(Collection<ShareSignal> own, List<News> heard, int hops, long nowMs) {
    if (own.isEmpty() && heard.isEmpty() && news.isEmpty()) {
      return false;
    }
    Map<Long, News> byRun = new TreeMap<>();
    for (ShareSignal share : own) {
      int[] fills = new int[hops];
      Arrays.fill(fills, share.fillPermille());
      byRun.put(share.run(), new News(share.run(), share.busy() ? hops : 0, fills));
    }
    heard.forEach(each -> byRun.merge(each.run, each.oneHopOn(hops), News::worst));
    news =
        byRun.values().stream()
            .filter(each -> each.busyHops > 0 || each.signal().fillPermille() > 0)
            .toList();
    signals = news.stream().map(News::signal).toList();
    List<Alarm> before = alarms;
    alarms = news.stream().filter(each -> each.busyHops > 0).map(ShareGossip::alarmOf).toList();
    List<Long> full =
        signals.stream()
            .filter(share -> share.fillPermille() >= BusySignal.FALL_PERMILLE)
            .map(ShareSignal::run)
            .toList();
    fullSinceMs.keySet().retainAll(full);
    full.forEach(run -> fullSinceMs.putIfAbsent(run, nowMs));
    mergedMs = nowMs;
    return !alarms.equals(before);
  }

  private static Alarm alarmOf(News news) {
    return new Alarm(
        news.run,
        news.busyHops,
        Arrays.stream(news.fillWithin).filter(fill -> fill >= 1000).count());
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
    for (int i = 0; i < signals.size(); i++) {
      if (signals.get(i).run() == run) {
        return signals.get(i).usedUp();
      }
    }
    return false;
  }

  /** For how long the run has taken 85% of its share of some node. Its signal may rise sooner. */
  public long fullForMs(long run) {
    return mergedMs - fullSinceMs.getOrDefault(run, mergedMs);
  }
}
