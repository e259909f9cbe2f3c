package org.evbuf.bench.workload;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One of the parts of a load. A run on one machine is share 0 of 1.
 *
 * @param speeds of each share's machine, in any unit
 */
public record Share(int index, List<Integer> speeds) {
  public static final Share WHOLE = new Share(0, 1);

  public Share {
    int count = speeds.size();
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "a share is I/N with I from 0 to N-1, not " + index + "/" + count);
    }
  }

  /** One of so many equal parts. */
  public Share(int index, int count) {
    this(index, Collections.nCopies(count, 1));
  }

  public int count() {
    return speeds.size();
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

  /** Whether it has this one of a few light clients, which are dealt out in turn. */
  public boolean has(int client) {
    return client % count() == index;
  }

  /** Those of this many clients that it runs. */
  public int[] clientsOf(int clients) {
    return IntStream.range(0, clients).filter(this::has).toArray();
  }
}
