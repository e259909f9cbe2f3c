package org.evbuf.bench.pipeline;

import java.util.List;

/**
 * What one thread of the load saw in a step.
 *
 * @param readBytes what its workers got
 * @param waits of the answered puts, by the part of the step in which they were due
 */
public record Flowed(long puts, long putBytes, long readBytes, List<byte[]> waits) {
  static final int PARTS = 4;
}
