package org.evbuf.simulator.check;

/** A fragment's key. */
public record Key(long run, long event, int subdetector) {
  @Override
  public String toString() {
    return run + "/" + Long.toUnsignedString(event) + "/" + subdetector;
  }
}
