package org.evbuf.simulator.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.Timeline;

/** The reads that an owner has turned away for want of a payload, until a peer sends it one. */
public final class AwaitedFetches implements Network.Tap {
  /** Longer than any call's deadline. */
  private static final int KEPT_MS = 10_000;

  private record Asked(Host client, Host owner, long id) {}

  private record Miss(Host client, Host owner, Request.Read read, long atMs) {}

  private record Supplied(Host owner, Key key) {}

  private final Timeline timeline;
  private final Map<Asked, Request.Read> reads = new HashMap<>();

  /** Reads for which a payload set out before their answer. It may arrive after that. */
  private final Set<Asked> suppliedMeanwhile = new HashSet<>();

  private final List<Miss> misses = new ArrayList<>();
  private final Map<Host, Long> lastMissMs = new HashMap<>();

  /** Sending an owner the same payload again is no progress. */
  private final Set<Supplied> supplied = new HashSet<>();

  AwaitedFetches(Timeline timeline) {
    this.timeline = timeline;
  }

  boolean turnedAway(Host client, long sinceMs) {
    return lastMissMs.getOrDefault(client, Long.MIN_VALUE) >= sinceMs;
  }

  /** How long an owner has gone without any payload for a read that the client sent since then. */
  long longestWaitMs(Host client, long sinceMs) {
    return misses.stream()
        .filter(miss -> miss.client == client && miss.atMs >= sinceMs)
        .mapToLong(miss -> timeline.nowMs() - miss.atMs)
        .max()
        .orElse(0);
  }

  @Override
  public void onSend(Host from, Host to, Object message) {
    if (message instanceof Call call && call.request() instanceof Request.Read read) {
      reads.put(new Asked(from, to, call.id()), read);
    } else if (message instanceof Response response) {
      Asked asked = new Asked(to, from, response.id());
      Request.Read read = reads.remove(asked);
      boolean underWay = suppliedMeanwhile.remove(asked);
      if (read != null
          && (response.reply() instanceof Reply.Fetching
              || (response.reply() instanceof Reply.Busy busy
                  && busy.ifItLasts() == Answer.DAMAGED))) {
        misses.removeIf(miss -> timeline.nowMs() - miss.atMs > KEPT_MS);
        if (!underWay) {
          misses.add(new Miss(to, from, read, timeline.nowMs()));
        }
        lastMissMs.put(to, timeline.nowMs());
      }
    } else if (message instanceof Packet packet && !(misses.isEmpty() && reads.isEmpty())) {
      for (PeerMessage each : packet.messages()) {
        if (each instanceof PeerMessage.HavePayloads have) {
          onSupplied(to, have);
        }
      }
    }
  }

  void onSupplied(Host owner, PeerMessage.HavePayloads have) {
    FragmentTable rows = have.fragments().rows();
    for (int row = 0; row < rows.count(); row++) {
      Key key = new Key(have.run(), rows.event(row), rows.subdetector(row));
      if (supplied.add(new Supplied(owner, key))) {
        misses.removeIf(miss -> miss.owner == owner && covers(miss.read, have.group(), key));
        reads.forEach(
            (asked, read) -> {
              if (asked.owner == owner && covers(read, have.group(), key)) {
                suppliedMeanwhile.add(asked);
              }
            });
      }
    }
  }

  private static boolean covers(Request.Read read, int group, Key key) {
    return read.group() == group
        && read.run() == key.run()
        && Long.compareUnsigned(read.firstEvent(), key.event()) <= 0
        && Long.compareUnsigned(key.event(), read.lastEvent()) <= 0;
  }
}
