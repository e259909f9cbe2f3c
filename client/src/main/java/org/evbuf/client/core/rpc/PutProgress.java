package org.evbuf.client.core.rpc;

/**
 * Tells a call that waits its turn at a slow node from one that is stuck there. Hundreds of
 * readouts would each ask about every late group, and their questions would outnumber the puts. So
 * a call's wait starts anew with each answer to an earlier put, as TCP's timer does (RFC 6298).
 */
public final class PutProgress {
  private long sentMs = Long.MIN_VALUE;
  private long answeredMs = Long.MIN_VALUE;

  public void onAnswer(long putSentMs, long nowMs) {
    sentMs = Math.max(sentMs, putSentMs);
    answeredMs = nowMs;
  }

  /** Since when no queue explains the wait of a call that was sent at this time. */
  public long unexplainedSinceMs(long callSentMs) {
    return sentMs < callSentMs ? Math.max(callSentMs, answeredMs) : callSentMs;
  }
}
