package org.evbuf.bench.workload;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;

/** A log-normal factor with a mean of exactly 1, drawn from a table to cost one load. */
public final class LogNormal {
  private static final int TABLE_BITS = 13;

  private final float[] factors = new float[1 << TABLE_BITS];

  public LogNormal(double sigma) {
    // Random and StrictMath give the same numbers on every JVM, which shares rely on.
    Random random = new Random(1);
    double[] draws = new double[factors.length];
    Arrays.setAll(draws, i -> StrictMath.exp(sigma * random.nextGaussian()));
    double sum = 0;
    for (double draw : draws) {
      sum += draw;
    }
    for (int i = 0; i < draws.length; i++) {
      factors[i] = (float) (draws[i] * draws.length / sum);
    }
  }

  public double greatest() {
    return IntStream.range(0, factors.length).mapToDouble(i -> factors[i]).max().orElseThrow();
  }

  public double factor(long randomBits) {
    return factors[(int) (randomBits >>> (Long.SIZE - TABLE_BITS))];
  }
}
