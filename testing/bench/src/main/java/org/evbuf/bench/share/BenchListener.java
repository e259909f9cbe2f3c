package org.evbuf.bench.share;

import java.io.PrintWriter;
import java.util.function.Consumer;

/** Hears how a benchmark goes, on any of its threads. */
public interface BenchListener {
  /** The cluster has formed. The addresses are {@code host:port,host:port...}. */
  default void onCluster(String addresses) {}

  default void onProgress(Progress progress) {}

  /** Share 0, in a process of its own, has ended its drain. */
  default void onDrained() {}

  /** A sentence about a step of the benchmark, or about a fault. */
  default void onNote(String sentence) {}

  /** Prints a line for each. */
  static BenchListener printingTo(PrintWriter out) {
    return telling(
        line -> {
          out.println(line);
          out.flush();
        });
  }

  /** Makes a line of each. */
  static BenchListener telling(Consumer<String> lines) {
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
        lines.accept(sentence);
      }
    };
  }
}
