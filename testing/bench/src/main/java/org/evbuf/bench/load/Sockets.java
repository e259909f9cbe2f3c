package org.evbuf.bench.load;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Workload;

/** The limit on open files, which thousands of clients in one process can reach. */
public final class Sockets {
  /** For jars, selectors, the nodes' pipes and so on. */
  private static final double USABLE = 0.8;

  /** A worker watches a few nodes, and a node has a few watchers. This is generous for either. */
  private static final int FARM_LINKS = 48;

  private Sockets() {}

  /** How many processes it takes for the workload's clients to have all their links at once. */
  public static int processesFor(Workload workload) {
    long nodes = workload.cluster().nodes();
    long readouts = workload.runs().stream().mapToLong(run -> run.readouts().count()).sum();
    long links =
        (readouts + workload.scanners().count()) * nodes
            + linksOfFarm(workload.workers().count(), nodes)
            + linksOfFarm(workload.archivers(), nodes);
    return (int) Math.ceil(links / (USABLE * system().getMaxFileDescriptorCount()));
  }

  private static long linksOfFarm(long workers, long nodes) {
    return Math.min(workers * nodes, FARM_LINKS * (workers + nodes));
  }

  /** Without this, a process that is out of sockets would blame the cluster for what follows. */
  public static void check() {
    try {
      system().getOpenFileDescriptorCount();
    } catch (InternalError cannotOpenProc) {
      throw new BenchException(
          "the clients have used up this process's "
              + system().getMaxFileDescriptorCount()
              + " open files: raise `ulimit -n`, or use more shares",
          cannotOpenProc);
    }
  }

  private static UnixOperatingSystemMXBean system() {
    return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
  }
}
