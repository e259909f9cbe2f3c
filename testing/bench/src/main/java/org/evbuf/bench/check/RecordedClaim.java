package org.evbuf.bench.check;

import org.evbuf.bench.record.ClaimRecord;
import org.evbuf.bench.record.ClaimRecord.Ending;
import org.evbuf.checker.HistoryClock;
import org.evbuf.checker.ObservedClaim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;

/** A claim's record, as the shared rules see it. */
record RecordedClaim(ClaimRecord claim, int leaseMs, HistoryClock clock) implements ObservedClaim {
  @Override
  public Queue queue() {
    return claim.queue();
  }

  @Override
  public long token() {
    return claim.token();
  }

  @Override
  public long askedAt() {
    return claim.sentUs();
  }

  @Override
  public long grantedAt() {
    return claim.arrivedUs();
  }

  @Override
  public long lastAcceptedSentAt() {
    return claim.lastAcceptedSentUs();
  }

  @Override
  public boolean endedIn(Action.Kind kind) {
    return switch (kind) {
      case DELETE -> claim.endedIn(Ending.DELETE);
      case KEEP -> claim.endedIn(Ending.KEEP);
      case RELEASE -> claim.endedIn(Ending.RELEASE);
      case RENEW, PASS, GIVE_BACK -> false;
    };
  }

  @Override
  public long leaseFromTime() {
    return claim.leaseFromUs();
  }

  /** A delete doesn't explain a later claim: had it worked, there would be none. */
  @Override
  public boolean mayBeGivenUpBy(long timeUs) {
    return (claim.ending() == Ending.RELEASE || claim.ending() == Ending.KEEP)
        && !clock.surelyBefore(timeUs, claim.endSentUs());
  }
}
