package org.evbuf.server.session;

import org.evbuf.protocol.Limits;
import org.evbuf.server.support.Ticks;

/**
 * Shares out the put bytes that may be unanswered at this node. A link's share follows what it has
 * lately sent and how long that had waited, so heavy readouts and late ones get more, and all move
 * through the events together.
 */
public final class PutCredit {

  private static final int HALF_LIFE_TICKS = 1000 / Ticks.TICK_MS;

  /** Shorter waits are only the client's linger. */
  private static final int LEAST_WAIT_MS = 50;

  /** One link's recent puts. */
  public static final class Account {
    private double weight;
    private long epoch;

    /** What the link was last told. */
    public int creditBytes = Limits.STANDING_CREDIT_BYTES;

    public boolean hasPut() {
      return weight > 0;
    }
  }

  private double totalWeight;
  private long ticks;

  public void onPut(Account account, int bytes, int waitedMs) {
    double weight = (double) bytes * Math.max(waitedMs, LEAST_WAIT_MS);
    account.weight = weightOf(account) + weight;
    account.epoch = ticks / HALF_LIFE_TICKS;
    totalWeight += weight;
  }

  /** A link's credit: the standing one, and its share of the budget. */
  public int grant(Account account, int standingBytes, long budgetBytes) {
    double share = Math.min(1, weightOf(account) / (totalWeight + 1));
    account.creditBytes = Math.max(1, standingBytes + (int) (share * budgetBytes));
    return account.creditBytes;
  }

  public void tick() {
    if (++ticks % HALF_LIFE_TICKS == 0) {
      totalWeight /= 2;
    }
  }

  private double weightOf(Account account) {
    return Math.scalb(account.weight, (int) (account.epoch - ticks / HALF_LIFE_TICKS));
  }
}
