package org.evbuf.warmup;

import java.io.IOException;
import java.time.Duration;
import org.evbuf.protocol.RunSettings;

/**
 * A synthetic run. The compiler counts calls and not bytes, so most fragments are tiny and ranges
 * are short.
 */
interface Load extends AutoCloseable {
  long RUN = 1;

  /** A real run may have judges or not, and code compiled for one kind is dropped at the other. */
  long JUDGED_RUN = 2;

  int READOUTS = 12;
  RunSettings SETTINGS = RunSettings.of(READOUTS).withRangeWidth(4).withIncompleteAfterMs(500);

  interface Starter {
    Load start(TemporaryCluster cluster) throws IOException;
  }

  /** Triggers events for so long, at a rate that leaves the compiler a core. */
  void run(Duration time) throws IOException, InterruptedException;

  /** How many claims have been worked through. */
  long finished();

  @Override
  void close() throws IOException;

  /** The same bytes each time, of lengths on both sides of the hash's changes of method. */
  static byte[] fragment(long event, int subdetector) {
    long key = event * READOUTS + subdetector;
    int length =
        switch ((int) (key % 11)) {
          case 0 -> key % 4001 == 0 ? 70_000 : 2100;
          case 1 -> 12;
          case 2 -> 200;
          case 3 -> 300;
          default -> 64;
        };
    return new byte[length];
  }
}
