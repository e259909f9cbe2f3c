package org.evbuf.simulator.check;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.evbuf.server.support.CoverageMark;

/** The rare paths that the nodes of one simulation reach, until its thread starts another. */
public final class Coverage {
  private static final ThreadLocal<Coverage> OF_THREAD = ThreadLocal.withInitial(Coverage::new);

  static {
    CoverageMark.observe((path, group) -> OF_THREAD.get().add(path, group));
  }

  private final Map<CoverageMark, Long> counts = new EnumMap<>(CoverageMark.class);
  private final Map<Integer, Long> lastPassByGroup = new HashMap<>();
  private boolean checking;

  private Coverage() {}

  public static Coverage start() {
    OF_THREAD.remove();
    return OF_THREAD.get();
  }

  private void add(CoverageMark path, int group) {
    if (!checking) {
      counts.merge(path, 1L, Long::sum);
      if (path == CoverageMark.BACKLOG_PASSED) {
        lastPassByGroup.put(group, count(path));
      }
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

  /** Whether the group's backlog has been passed over since that path had this count. */
  boolean passedBacklogSince(int group, long count) {
    return lastPassByGroup.getOrDefault(group, 0L) > count;
  }

  public Set<CoverageMark> reached() {
    return Set.copyOf(counts.keySet());
  }
}
