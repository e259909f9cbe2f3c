package org.evbuf.server.rulings;

/**
 * How many rounds a group asks for at once. It settles where the group asks a few times a second,
 * so that a span lasts a second at most. That is what a sudden failure strands.
 */
final class SpanWidth {
  private static final int PERIOD_MS = 400;

  private final long maxRounds;
  private long rounds = 1;
  private long lastAskMs = Long.MIN_VALUE / 2;
  private long earlierAskMs = Long.MIN_VALUE / 2;

  SpanWidth(long maxRounds) {
    this.maxRounds = maxRounds;
  }

  long rounds() {
    return rounds;
  }

  /**
   * The width for an ask that is made now. Two quick asks show nothing: a slot's place in each
   * round is drawn anew, so two of its ranges may be neighbours.
   */
  long onAsk(long nowMs) {
    if (nowMs - earlierAskMs < PERIOD_MS) {
      rounds = Math.min(2 * rounds, maxRounds);
    } else {
      rounds = Math.max(1, rounds / (1 + (nowMs - lastAskMs) / PERIOD_MS));
    }
    earlierAskMs = lastAskMs;
    lastAskMs = nowMs;
    return rounds;
  }
}
