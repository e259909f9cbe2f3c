package org.evbuf.client.core;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.net.Link;
import org.jspecify.annotations.Nullable;

/** Every node as a source of one queue's events, in an order of this client's own. */
final class Sources {
  private static final int REST_MS = 50;
  private static final int FIRST_WAVE = 8;

  /** Offers that were heard within this time of each other are equally fresh. */
  private static final int FRESH_MS = 100;

  /** An event that is this much younger than another is as good to take. */
  private static final int ORDER_SLACK_MS = 500;

  /** Hears what the nodes say. */
  interface Listener {
    /** The source has made an offer, in answer to a watch or a claim. */
    void onOffer(Source source, Source.Asked answering);

    /** A request ended without an offer. */
    void onNoOffer();

    /** Asking again won't help. */
    void onRefused(Answer answer, String message);
  }

  private final Queue queue;
  private final Optional<Runs> runs;
  private final Context context;
  private final Peers peers;
  private final Directory directory;
  private final Listener listener;
  private List<Source> all = List.of();
  private Atlas listed = Atlas.NONE;
  private long serial;

  Sources(
      Queue queue,
      Optional<Runs> runs,
      Context context,
      Peers peers,
      Directory directory,
      Listener listener) {
    this.queue = queue;
    this.runs = runs;
    this.context = context;
    this.peers = peers;
    this.directory = directory;
    this.listener = listener;
  }

  /** The same list for as long as the map stays the same. Newcomers get random places. */
  List<Source> all() {
    if (!listed.equals(directory.atlas())) {
      boolean sameNodes = listed.addresses.equals(directory.atlas().addresses);
      listed = directory.atlas();
      if (!sameNodes) {
        Map<String, Source> known = new HashMap<>();
        all.forEach(source -> known.put(source.peer.address, source));
        all = new ArrayList<>();
        for (String address : listed.addresses) {
          all.add(known.computeIfAbsent(address, unused -> new Source(peers.at(address))));
        }
        context.shuffle(all);
      }
    }
    return all;
  }

  /**
   * The source that seems to have the oldest event. A stale offer can only make a node look older
   * than it is, so a node that falls behind is never passed over, however slowly it answers.
   */
  @Nullable Source oldest(long nowMs) {
    Source best = null;
    for (Source source : all()) {
      if (source.offers(nowMs) && (best == null || source.oldestReadyAtMs < best.oldestReadyAtMs)) {
        best = source;
      }
    }
    return best;
  }

  /**
   * The age below which a claim at this source would be worse than one at the others that were last
   * heard. Its own offer may be stale, and a claim that can come back empty is cheaper than a poll
   * before each.
   */
  long minAgeMs(Source chosen, long nowMs) {
    List<Source> others =
        all.stream().filter(other -> !other.equals(chosen) && other.offers(nowMs)).toList();
    long lastHeardMs = others.stream().mapToLong(other -> other.heardMs).max().orElse(nowMs);
    return others.stream()
        .filter(other -> lastHeardMs - other.heardMs <= FRESH_MS)
        .mapToLong(other -> other.heardMs - other.oldestReadyAtMs - ORDER_SLACK_MS)
        .reduce(0, Math::max);
  }

  /** The number of the last watch or claim sent. */
  long serial() {
    return serial;
  }

  long nextSerial(Source source) {
    source.lastAskedSerial = ++serial;
    return serial;
  }

  /** Asks what the node has now. */
  void poll(Source source) {
    watch(source, 1, 0);
  }

  /** Asks the node to answer once it has events. This ends any earlier watch there. */
  void watch(Source source, int wanted, int waitMs) {
    if (source.asked != Source.Asked.NOTHING) {
      source.peer.forget(source.watchId);
    }
    Source.Asked asked = waitMs == 0 ? Source.Asked.POLLED : Source.Asked.PARKED;
    long number = nextSerial(source);
    source.asked = asked;
    source.askedMs = context.nowMs();
    source.answerDueMs = source.askedMs + waitMs;
    source.watchId =
        source.peer.send(
            new Request.Watch(queue, wanted, waitMs, runs),
            new Peer.Handler() {
              @Override
              public void onReply(Reply reply) {
                source.asked = Source.Asked.NOTHING;
                if (asked == Source.Asked.POLLED) {
                  onAnswer(source, source.askedMs);
                }
                if (reply instanceof Reply.Offer offer) {
                  onOffer(source, offer, number, asked);
                } else {
                  onOtherReply(source, reply);
                }
              }

              @Override
              public void onLost(Link.Ending ending, String reason) {
                source.asked = Source.Asked.NOTHING;
                Sources.this.onLost(source, ending, reason);
              }
            });
  }

  /** A poll or a claim has been answered. */
  void onAnswer(Source source, long sentMs) {
    context.roundTrip.recordWorker(context.nowMs() - sentMs);
    source.answeredAfter(context.nowMs() - sentMs);
  }

  void onOffer(Source source, Reply.Offer offer, long number, Source.Asked answering) {
    source.note(offer, number, context.nowMs());
    directory.heardOfVersion(offer.mapVersion(), source.peer);
    listener.onOffer(source, answering);
    if (!offer.olderNode().isEmpty()) {
      all().stream()
          .filter(older -> older.peer.address.equals(offer.olderNode()))
          .filter(older -> older.asked == Source.Asked.NOTHING && older.peer.mayTry())
          .filter(older -> older.events(context.nowMs()) == 0)
          .forEach(this::poll);
    }
  }

  void onOtherReply(Source source, Reply reply) {
    rest(source);
    if (reply instanceof Reply.Refused refused) {
      listener.onRefused(refused.answer(), refused.message());
    }
  }

  void onLost(Source source, Link.Ending ending, String reason) {
    rest(source);
    if (ending == Link.Ending.DENIED) {
      listener.onRefused(Answer.DENIED, reason);
    }
  }

  private void rest(Source source) {
    source.forgetOffer();
    source.restUntilMs = context.nowMs() + context.jitter(REST_MS);
    listener.onNoOffer();
  }

  /**
   * Polls the nodes that have not been asked since a request number, in growing waves, so that a
   * search which soon finds an event opens few links.
   *
   * @return whether every node has now answered or been given up on
   */
  boolean survey(long afterSerial, long nowMs) {
    List<Source> unasked = new ArrayList<>();
    int asked = 0;
    boolean awaited = false;
    boolean waveOver = true;
    for (Source source : all()) {
      if (source.asked == Source.Asked.POLLED) {
        boolean recent = nowMs - source.askedMs < Peer.OVERDUE_MS;
        waveOver &= !recent;
        awaited |= recent || source.peer.usable();
        asked++;
      } else if (answeredSince(source, afterSerial, nowMs)) {
        asked++;
      } else if (source.peer.mayTry()) {
        unasked.add(source);
      }
    }
    if (waveOver) {
      unasked.stream().limit(Math.max(FIRST_WAVE, 4L * asked)).forEach(this::poll);
    }
    return unasked.isEmpty() && !awaited;
  }

  private static boolean answeredSince(Source source, long afterSerial, long nowMs) {
    return source.lastHeardSerial > afterSerial
        || (source.lastAskedSerial > afterSerial
            && source.asked == Source.Asked.NOTHING
            && source.claimsInFlight == 0
            && (nowMs < source.restUntilMs || !source.peer.usable()));
  }

  String trouble() {
    return all().isEmpty() ? "the cluster has none" : all().get(0).peer.trouble();
  }

  /** Whether some live node has made an offer since a request number, or holds our watch. */
  boolean anyAnswers(long afterSerial) {
    return all().stream()
        .anyMatch(
            source ->
                source.peer.usable()
                    && (source.lastHeardSerial > afterSerial
                        || source.asked == Source.Asked.PARKED));
  }
}
