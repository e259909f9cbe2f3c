package org.evbuf.simulator.world;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Seeded choices. Bounds include both ends. */
public final class SeededRandom {
  private final SplittableRandom random;

  public SeededRandom(long seed) {
    random = new SplittableRandom(seed);
  }

  /** A source whose use doesn't change what this one gives. */
  public SeededRandom fork() {
    return new SeededRandom(random.nextLong());
  }

  public RandomGenerator generator() {
    return random;
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  public int between(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  /** Every order of magnitude is as likely as any other. {@code min} must be positive. */
  public int spread(int min, int max) {
    return (int) Math.round(min * StrictMath.pow((double) max / min, random.nextDouble()));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
