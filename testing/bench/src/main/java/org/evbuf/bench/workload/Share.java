package org.evbuf.bench.workload;

import java.util.stream.IntStream;

/** One of the equal parts of a load. A run on one machine is share 0 of 1. */
public record Share(int index, int count) {
  public static final Share WHOLE = new Share(0, 1);

  public Share {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "a share is I/N with I from 0 to N-1, not " + index + "/" + count);
    }
  }

  /** From {@code I/N}. */
  public static Share parse(String text) {
    if (!text.matches("\\d{1,6}/\\d{1,6}")) {
      throw new IllegalArgumentException("a share is I/N, such as 0/4, not " + text);
    }
    int slash = text.indexOf('/');
    return new Share(
        Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
  }

  /** Whether it opens and closes the runs, and decides when the drain is over. */
  public boolean leads() {
    return index == 0;
  }

  /** Clients are assigned in a zigzag, because the first readouts make the most bytes. */
  public boolean has(int client) {
    int place = client % count;
    return index == (client / count % 2 == 0 ? place : count - 1 - place);
  }

  /** Those of this many clients that it runs. */
  public int[] clientsOf(int clients) {
    return IntStream.range(0, clients).filter(this::has).toArray();
  }
}
