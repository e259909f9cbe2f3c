package org.evbuf.server.scheduler;

import java.util.Arrays;
import java.util.List;
import org.evbuf.protocol.WaitHistogram;

/** Counts turns by the processor time that they took, which is how long a peer went unheard. */
public final class TurnMeter {
  private static final int MAX_MS = 100;

  private final long[] turnsByMs = new long[MAX_MS + 1];
  private final WaitHistogram histogram = new WaitHistogram();

  public void record(long cpuMs) {
    turnsByMs[(int) Math.min(cpuMs, MAX_MS)]++;
    histogram.record(cpuMs);
  }

  public List<Long> turnsByMs() {
    return Arrays.stream(turnsByMs).boxed().toList();
  }

  public WaitHistogram histogram() {
    return histogram.copy();
  }
}
