package org.evbuf.checker;

/**
 * What a history's times prove. A <em>moment</em> orders calls and a <em>time</em> measures timers;
 * a history may use one scale for both. Doubt always counts in the cluster's favour.
 */
public interface HistoryClock {
  /** The moment or time of something that hasn't happened. */
  long NEVER = Long.MAX_VALUE;

  boolean surelyBefore(long moment, long otherMoment);

  /** Whether some node's clock can have moved on by this much between the two times. */
  boolean mayHavePassed(long sinceTime, long untilTime, long durationMs);
}
