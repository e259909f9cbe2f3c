package org.evbuf.simulator.world;

/** What a program's processor spends on each frame that it sends or receives. */
public record CpuCost(int frameUs, double byteUs) {
  public static final CpuCost FREE = new CpuCost(0, 0);

  public CpuCost times(double factor) {
    return new CpuCost((int) (factor * frameUs), factor * byteUs);
  }

  long ofFrameUs(int bytes) {
    return frameUs + (long) (byteUs * bytes);
  }
}
