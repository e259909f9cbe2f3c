package org.evbuf.client.core.claim;

import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.protocol.Reply;

/** One node as a place to claim from: what it last offered, and what we have asked of it. */
final class NodeOffer {
  /** Time enough to claim an event that has only just become ready. */
  private static final int MIN_TRUST_MS = 10;

  /** A believed offer keeps its link open, so even an old backlog's ends. */
  private static final int MAX_TRUST_MS = 30_000;

  /** Three times this is under a second, so that a slow node that freezes is still noticed. */
  private static final int MAX_ANSWER_MS = 300;

  static final long LONG_AGO = Long.MIN_VALUE / 2;

  /** What the node has been asked about its queue. */
  enum Asked {
    NOTHING,
    /** A watch that doesn't wait. */
    POLLED,
    PARKED
  }

  final NodeConnection connection;

  /** In {@link NodeOffers#all}, unless it has left the map. */
  int place;

  Asked asked = Asked.NOTHING;
  long watchId;
  long askedMs = LONG_AGO;
  long answerDueMs;
  int claimsInFlight;
  long backoffUntilMs = LONG_AGO;

  /** Watches and claims are numbered as they are sent. This is the last one sent here. */
  long lastAskedSerial;

  /** The last one that was answered with an offer. */
  long lastHeardSerial;

  /** Whether its last answer was something other than an offer. */
  boolean declines;

  long heardMs = LONG_AGO;
  long oldestReadyAtMs;
  int watchers;

  /** How long its polls and claims have lately taken. It rises at once, and falls slowly. */
  private long answerMs;

  private int events;
  private long trustedUntilMs;

  NodeOffer(NodeConnection connection) {
    this.connection = connection;
  }

  /**
   * Records an offer. It is trusted for as long as its oldest event has already waited, since few
   * workers can be claiming there.
   */
  void note(Reply.Offer offer, long serial, long nowMs) {
    declines = false;
    events = offer.events();
    watchers = offer.watchers();
    heardMs = nowMs;
    lastHeardSerial = Math.max(lastHeardSerial, serial);
    oldestReadyAtMs = nowMs - offer.oldestAgeMs();
    trustedUntilMs = nowMs + Math.min(MAX_TRUST_MS, MIN_TRUST_MS + offer.oldestAgeMs());
  }

  /** How many events it is believed to have that we haven't asked for yet. */
  int events(long nowMs) {
    return events > 0 && nowMs <= trustedUntilMs ? events : 0;
  }

  void take(int count) {
    events = Math.max(0, events - count);
  }

  void forgetOffer() {
    events = 0;
  }

  /** Whether it is believed to have events, and to answer a claim for them. */
  boolean claimable(long nowMs) {
    return events(nowMs) > 0 && nowMs >= backoffUntilMs && responsive();
  }

  void answeredAfter(long tookMs) {
    answerMs = Math.max(Math.min(tookMs, MAX_ANSWER_MS), answerMs * 3 / 4);
  }

  /**
   * A node that was slow before is not taken for frozen when it is as slow again. Otherwise every
   * worker would pass over just the nodes that are falling behind.
   */
  boolean responsive() {
    return connection.usable() || (!connection.down() && connection.quietMs() < 3 * answerMs);
  }
}
