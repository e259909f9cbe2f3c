package org.evbuf.server.peer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.evbuf.server.peer.PeerMessage.Sighting;

/**
 * Spreads one kind of {@link Sighting} through the cluster. Each node passes on only what was news
 * to it, so the traffic doesn't grow with the number of nodes that see the same.
 */
public final class NewsRelay {
  /** An echo seems later by the time that it spent under way, which is seldom this long. */
  private static final int ECHO_MS = 100;

  /** It ends the echoes of slow links. Any node is within a third of it. */
  private static final int MAX_HOPS = 18;

  private record Untold(Sighting sighting, long heardMs) {}

  private final LongSupplier clockMs;
  private final PeerTable peers;
  private final Function<List<Sighting>, PeerMessage> kind;
  private final List<Untold> untold = new ArrayList<>();

  public NewsRelay(
      LongSupplier clockMs, PeerTable peers, Function<List<Sighting>, PeerMessage> kind) {
    this.clockMs = clockMs;
    this.peers = peers;
    this.kind = kind;
  }

  /** Whether it is later than the last that the node knew of. If so, it will be passed on. */
  public boolean takeIfNews(Sighting sighting, long knownMs) {
    long nowMs = clockMs.getAsLong();
    boolean news = nowMs - sighting.agoMs() > knownMs + ECHO_MS;
    if (news && sighting.hops() < MAX_HOPS) {
      untold.add(new Untold(sighting, nowMs));
    }
    return news;
  }

  public void tell(List<Long> nodes) {
    long nowMs = clockMs.getAsLong();
    List<Sighting> news =
        untold.stream().map(each -> each.sighting.passedOn(nowMs - each.heardMs)).toList();
    untold.clear();
    if (!news.isEmpty()) {
      nodes.forEach(node -> peers.send(node, kind.apply(news)));
    }
  }
}
