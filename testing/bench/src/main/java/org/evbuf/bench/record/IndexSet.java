package org.evbuf.bench.record;

import java.util.function.IntConsumer;
import org.roaringbitmap.RoaringBitmap;

/** Event indexes as the gaps between them, which compress to about a byte each. */
public record IndexSet(int[] gaps) {
  public static IndexSet of(RoaringBitmap indexes) {
    int[] gaps = indexes.toArray();
    for (int i = gaps.length - 1; i > 0; i--) {
      gaps[i] -= gaps[i - 1];
    }
    return new IndexSet(gaps);
  }

  public void forEach(IntConsumer action) {
    int index = 0;
    for (int gap : gaps) {
      index += gap;
      action.accept(index);
    }
  }
}
