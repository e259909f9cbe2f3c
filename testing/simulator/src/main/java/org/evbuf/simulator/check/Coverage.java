package org.evbuf.simulator.check;

import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import org.evbuf.server.support.CoverageMark;

/** The rare paths that the nodes of one simulation reach, until its thread starts another. */
public final class Coverage {
  private static final ThreadLocal<Coverage> OF_THREAD = ThreadLocal.withInitial(Coverage::new);

  static {
    CoverageMark.observe(path -> OF_THREAD.get().add(path));
  }

  private final Map<CoverageMark, Long> counts = new EnumMap<>(CoverageMark.class);
  private boolean checking;

  private Coverage() {}

  public static Coverage start() {
    OF_THREAD.remove();
    return OF_THREAD.get();
  }

  private void add(CoverageMark path) {
    if (!checking) {
      counts.merge(path, 1L, Long::sum);
    }
  }

  /** Runs a check that uses the server's code, which is no node's doing. */
  void uncounted(Runnable check) {
    checking = true;
    check.run();
    checking = false;
  }

  public long count(CoverageMark path) {
    return counts.getOrDefault(path, 0L);
  }

  public Set<CoverageMark> reached() {
    return Set.copyOf(counts.keySet());
  }
}
