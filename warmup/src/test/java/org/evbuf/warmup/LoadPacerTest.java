package org.evbuf.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadPacerTest {
  private static final long MS = 1_000_000;
  private static final long SLICE_NS = 100 * MS;

  private long nowNs;
  private long usedNs;
  private final LoadPacer pacer = new LoadPacer(2, () -> nowNs, () -> usedNs);

  @Test
  void theLoadGetsWhatTheCompilersLeave() {
    assertThat(coresOfLoad(10 * MS, 1.3)).isBetween(0.4, 0.6);
    assertThat(coresOfLoad(10 * MS, 0.1)).isBetween(1.6, 1.8);
    assertThat(coresOfLoad(10 * MS, 1.0)).isBetween(0.7, 0.9);
  }

  @Test
  void itNeitherStopsNorSpins() {
    assertThat(coresOfLoad(MS, 5)).isPositive();
    assertThat(coresOfLoad(MS / 100, 0)).isLessThan(0.01);
  }

  @Test
  void theEndOfAThreadChangesNothing() {
    coresOfLoad(10 * MS, 1.0);
    long pauseNs = pacer.nextPauseNs();
    nowNs += SLICE_NS;
    usedNs /= 2;
    assertThat(pacer.nextPauseNs()).isEqualTo(pauseNs);
  }

  /** After three seconds in which each step takes so much, beside compilers on so many cores. */
  private double coresOfLoad(long stepNs, double compilers) {
    double cores = 0;
    for (int slice = 0; slice < 30; slice++) {
      cores = (double) stepNs / pacer.nextPauseNs();
      nowNs += SLICE_NS;
      usedNs += (long) ((cores + compilers) * SLICE_NS);
    }
    return cores;
  }
}
