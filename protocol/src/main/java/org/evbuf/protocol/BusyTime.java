package org.evbuf.protocol;

/** For how long the {@link BusySignal} was up, by cause. Stored: don't change its components. */
public record BusyTime(long fullMs, long overloadedMs) {
  public static final BusyTime NONE = new BusyTime(0, 0);

  public long totalMs() {
    return fullMs + overloadedMs;
  }

  public BusyTime plus(BusySignal.Cause cause, long ms) {
    return switch (cause) {
      case NONE -> this;
      case FULL -> new BusyTime(fullMs + ms, overloadedMs);
      case OVERLOADED -> new BusyTime(fullMs, overloadedMs + ms);
    };
  }

  public BusyTime since(BusyTime earlier) {
    return new BusyTime(fullMs - earlier.fullMs, overloadedMs - earlier.overloadedMs);
  }

  public BusyTime max(BusyTime other) {
    return new BusyTime(Math.max(fullMs, other.fullMs), Math.max(overloadedMs, other.overloadedMs));
  }
}
