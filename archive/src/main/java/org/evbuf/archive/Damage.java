package org.evbuf.archive;

import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Selection;

/**
 * The fragments of a claimed event of which no copy can be read.
 *
 * @param onRestStored hears that the others are in a file, while the event stays in the buffer
 * @param recheck reads them again, and tells whether each still gets {@code DAMAGED}
 */
record Damage(
    BitSet subdetectors, Runnable onRestStored, Supplier<CompletableFuture<Boolean>> recheck) {
  static final Damage NONE =
      new Damage(new BitSet(), () -> {}, () -> CompletableFuture.completedFuture(true));

  boolean exists() {
    return !subdetectors.isEmpty();
  }

  /** The other fragments. */
  Selection restOf(Grant event) {
    return exists()
        ? Selection.of(
            IntStream.range(0, event.subdetectors())
                .filter(each -> !subdetectors.get(each))
                .toArray())
        : Selection.ALL;
  }
}
