package org.evbuf.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.evbuf.protocol.WriterNews;

/**
 * The calls of a program that puts for others, as the gateway does. Those keep their fragments, and
 * can wait out an outage in their own memory. Any thread may call it. A {@code readout} is the
 * {@link org.evbuf.protocol.ClientName} of the one that a put is made for.
 */
public interface Relay {
  /** As {@link EvbufClient#put}. */
  void put(
      String readout,
      long run,
      long event,
      int subdetector,
      String type,
      byte[] value,
      Consumer<PutResult> onResult);

  /** The same in a run without types. */
  default void put(
      String readout,
      long run,
      long event,
      int subdetector,
      byte[] value,
      Consumer<PutResult> onResult) {
    put(readout, run, event, subdetector, "", value, onResult);
  }

  /** As {@link EvbufClient#putIfSaved}. */
  void putIfSaved(
      String readout,
      long run,
      long event,
      int subdetector,
      String type,
      int length,
      long hash,
      Consumer<PutResult> onResult);

  /**
   * As {@link EvbufClient#put}, but it ends with its {@link PutResult#outage} as soon as that has
   * lasted 0.1 s. The run's summary doesn't count such an end.
   */
  void offer(
      String readout,
      long run,
      long event,
      int subdetector,
      String type,
      byte[] value,
      Consumer<PutResult> onResult);

  /** The same in a run without types. */
  default void offer(
      String readout,
      long run,
      long event,
      int subdetector,
      byte[] value,
      Consumer<PutResult> onResult) {
    offer(readout, run, event, subdetector, "", value, onResult);
  }

  /** As {@link #offer}, for {@link EvbufClient#putIfSaved}. */
  void offerIfSaved(
      String readout,
      long run,
      long event,
      int subdetector,
      String type,
      int length,
      long hash,
      Consumer<PutResult> onResult);

  /** Adds to the run's summary the offered fragments that their writer has given up. */
  void countGivenUp(long run, long refused, long inDoubt);

  /** Tells the run's summary of a writer, within a second or so. */
  void report(WriterNews news);

  /** The same at once. It completes when the controller has it, which may be never. */
  CompletableFuture<Void> reportNow(WriterNews news);

  /** Ends the puts that wait for stopped groups, because the caller's memory is short. */
  void giveUpStopped();
}
