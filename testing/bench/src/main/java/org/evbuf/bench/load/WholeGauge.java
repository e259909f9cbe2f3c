package org.evbuf.bench.load;

import java.util.BitSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.evbuf.bench.record.Resolution;
import org.evbuf.bench.record.SavedSamples;

/**
 * Follows which of a run's sampled events lack no fragment of this share. Any thread may use it.
 */
final class WholeGauge {
  private final Resolution resolution;

  /** By sample, the first puts that were made and are not saved. */
  private final AtomicIntegerArray unsaved;

  WholeGauge(Resolution resolution) {
    this.resolution = resolution;
    unsaved = new AtomicIntegerArray(resolution.samples());
  }

  void sent(int index) {
    add(index, 1);
  }

  void saved(int index) {
    add(index, -1);
  }

  private void add(int index, int puts) {
    int sample = resolution.sampleOf(index);
    if (sample >= 0) {
      unsaved.addAndGet(sample, puts);
    }
  }

  /** Of the events before this one, of which the share must have sent all that it has. */
  SavedSamples before(int index) {
    BitSet saved = new BitSet();
    int samples = Math.min(unsaved.length(), index / resolution.eventsPerSample());
    for (int sample = 0; sample < samples; sample++) {
      saved.set(sample, unsaved.get(sample) == 0);
    }
    return new SavedSamples(resolution.eventsPerSample(), saved.toByteArray());
  }
}
