package org.evbuf.bench;

import java.io.PrintWriter;

/** Hears how a benchmark goes, on any of its threads. */
public interface BenchListener {
  /** The cluster has formed. The addresses are {@code host:port,host:port...}. */
  default void onCluster(String addresses) {}

  default void onProgress(Progress progress) {}

  /** A sentence about a step of the benchmark, or about a fault. */
  default void onNote(String sentence) {}

  /** Prints a line for each. */
  static BenchListener printingTo(PrintWriter out) {
    return new BenchListener() {
      @Override
      public void onCluster(String addresses) {
        onNote("The cluster is up at " + addresses.replaceFirst(",.*", "") + ".");
      }

      @Override
      public void onProgress(Progress progress) {
        onNote(progress.line());
      }

      @Override
      public void onNote(String sentence) {
        out.println(sentence);
        out.flush();
      }
    };
  }
}
