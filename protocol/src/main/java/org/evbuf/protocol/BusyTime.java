package org.evbuf.protocol;

import org.evbuf.protocol.wire.FormerComponents;

/** For how long the {@link BusySignal} was up, by cause. It is stored. */
public record BusyTime(long fullMs, long overloadedMs, long stoppedMs) {
  public static final BusyTime NONE = new BusyTime(0, 0);

  @FormerComponents(before = 4)
  public BusyTime(long fullMs, long overloadedMs) {
    this(fullMs, overloadedMs, 0);
  }

  public long totalMs() {
    return fullMs + overloadedMs + stoppedMs;
  }

  public BusyTime plus(BusySignal.Cause cause, long ms) {
    return switch (cause) {
      case NONE, SHARE -> this;
      case FULL -> new BusyTime(fullMs + ms, overloadedMs, stoppedMs);
      case OVERLOADED -> new BusyTime(fullMs, overloadedMs + ms, stoppedMs);
      case STOPPED -> new BusyTime(fullMs, overloadedMs, stoppedMs + ms);
    };
  }

  public BusyTime since(BusyTime earlier) {
    return new BusyTime(
        fullMs - earlier.fullMs,
        overloadedMs - earlier.overloadedMs,
        stoppedMs - earlier.stoppedMs);
  }

  public BusyTime max(BusyTime other) {
    return new BusyTime(
        Math.max(fullMs, other.fullMs),
        Math.max(overloadedMs, other.overloadedMs),
        Math.max(stoppedMs, other.stoppedMs));
  }
}
