package org.evbuf.bench.load;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Workload;

/** The limit on open files, which thousands of clients in one process can reach. */
public final class Sockets {
  /** For jars, selectors, the nodes' pipes and so on. */
  private static final double USABLE = 0.8;

  private Sockets() {}

  /** How many processes it takes for each of the workload's clients to reach every node at once. */
  public static int processesFor(Workload workload) {
    long clients =
        (long) workload.workers().count()
            + workload.archivers()
            + workload.scanners().count()
            + workload.runs().stream().mapToLong(run -> run.readouts().count()).sum();
    return (int)
        Math.ceil(
            clients * workload.cluster().nodes() / (USABLE * system().getMaxFileDescriptorCount()));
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
