package org.evbuf.simulator.load;

import org.evbuf.client.Span;
import org.evbuf.protocol.Selection;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.world.SeededRandom;

/** Reads keys and spans while they are being written and deleted. */
final class Inspector {
  private static final int MOST_READS = 4;

  private final CheckedClient client;
  private final SeededRandom random;
  private int readsUnderWay;

  Inspector(CheckedClient client, SeededRandom random) {
    this.client = client;
    this.random = random;
  }

  static Span spanBetween(Key one, Key other) {
    int order = Long.compareUnsigned(one.event(), other.event());
    return order > 0 || (order == 0 && one.subdetector() > other.subdetector())
        ? spanBetween(other, one)
        : new Span(one.event(), one.subdetector(), other.event(), other.subdetector());
  }

  /** A read straight after the acknowledgement is the one that a deposed owner gets wrong. */
  void get(Key key) {
    soon(() -> count(client.get(key)));
  }

  void scan(Run run) {
    Span span =
        random.chance(0.1)
            ? Span.ofEvents(0, -1)
            : spanBetween(run.recentKey(random), run.recentKey(random));
    soon(
        () ->
            count(
                client.scan(
                    run.number, span, random.chance(0.8) ? Selection.ALL : Selection.of(0))));
  }

  private void soon(Runnable read) {
    client
        .host()
        .program()
        .afterUs(
            0,
            () -> {
              if (readsUnderWay < MOST_READS) {
                read.run();
              }
            });
  }

  private void count(Pending<?> read) {
    readsUnderWay++;
    read.onEnd(answer -> readsUnderWay--);
  }
}
