package org.evbuf.simulator.check;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.evbuf.server.support.CoverageMark;

/** The rare paths that the nodes of one simulation reach. It must stay on its thread. */
public final class Coverage {
  private static final CoverageMark[] MARKS = CoverageMark.values();

  private final long[] foreign = counts();

  /** Runs a check that uses the server's code, which is no node's doing. */
  void uncounted(Runnable check) {
    long[] before = counts();
    check.run();
    Arrays.setAll(foreign, i -> foreign[i] + MARKS[i].count() - before[i]);
  }

  /** How often each path was reached, if at all. */
  public Map<CoverageMark, Long> reached() {
    Map<CoverageMark, Long> reached = new EnumMap<>(CoverageMark.class);
    for (int i = 0; i < MARKS.length; i++) {
      if (MARKS[i].count() > foreign[i]) {
        reached.put(MARKS[i], MARKS[i].count() - foreign[i]);
      }
    }
    return reached;
  }

  private static long[] counts() {
    long[] counts = new long[MARKS.length];
    Arrays.setAll(counts, i -> MARKS[i].count());
    return counts;
  }
}
