package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evbuf.server.fitness.ProcessorMeter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A made-up machine. Its first core is idle, and the fields give percent of its second. */
class KernelProcessorsTest {
  private final Path root;
  private final KernelProcessors processors;
  private final ProcessorMeter meter = new ProcessorMeter(100);
  private final long[] totals = new long[5];
  private long nowMs;
  private String allowed = "1";
  private int own = 10;
  private int others;
  private int stolen;
  private int queued;
  private int stoppedMs;

  KernelProcessorsTest(@TempDir Path root) {
    this.root = root;
    processors = new KernelProcessors(root, () -> nowMs);
  }

  @Test
  void aNodeGetsAWholeCoreWhetherItIsIdleOrSaturated() throws IOException {
    assertThat(run().percent()).isEqualTo(100);
    own = 100;
    assertThat(run().percent()).isEqualTo(100);
  }

  @Test
  void whatAnotherProgramTakesIsMissingWhetherTheNodeIsIdleOrSaturated() throws IOException {
    others = 80;
    queued = 40;
    assertThat(run().percent()).isEqualTo(20);
    own = 20;
    queued = 80;
    assertThat(run().percent()).isEqualTo(20);
  }

  @Test
  void anIdleCoreCountsOnceTheNodeMayRunOnIt() throws IOException {
    others = 80;
    queued = 40;
    run();
    allowed = "0-1,5";
    assertThat(run().percent()).isEqualTo(100);
  }

  @Test
  void aProgramThatGivesWayTakesNothing() throws IOException {
    others = 90;
    assertThat(run().percent()).isEqualTo(100);
  }

  @Test
  void stolenTimeIsMissingFromIdleCoresTooAndIsNotForgottenWithoutWork() throws IOException {
    allowed = "0-1";
    stolen = 90;
    assertThat(run().percent()).isBetween(20, 22);
    own = 0;
    stolen = 0;
    assertThat(run().percent()).isBetween(20, 22);
  }

  @Test
  void timeInWhichTheProcessWasStoppedIsMissingThoughNoCounterShowsIt() throws IOException {
    stoppedMs = 400;
    assertThat(run().percent()).isEqualTo(2);
  }

  @Test
  void theTightestQuotaAboveTheProcessIsItsLimit() throws IOException {
    write("proc/self/cgroup", "0::/pod/node");
    write("sys/fs/cgroup/pod/node/cpu.max", "max 100000");
    write("sys/fs/cgroup/pod/cpu.max", "30000 100000");
    assertThat(run().percent()).isEqualTo(30);

    others = 20;
    queued = 90;
    assertThat(run().percent()).as("beside another process of the pod").isEqualTo(10);
  }

  @Test
  void anOlderContainerSeesItsOwnGroupAtTheTop() throws IOException {
    write("proc/self/cgroup", "3:cpuset:/docker/1\n2:cpu,cpuacct:/docker/1");
    write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "20000");
    write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "50000");
    write("sys/fs/cgroup/cpu,cpuacct/cpu.stat", "nr_periods 7");
    assertThat(run().percent()).isEqualTo(40);

    write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
    assertThat(run().percent()).isEqualTo(100);
  }

  @Test
  void aSystemWithoutSuchAccountsGivesNoReading() {
    assertThat(processors.read()).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void thisMachinesAccountsCanBeRead() {
    assertThat(new KernelProcessors(Path.of("/"), () -> 1).read().orElseThrow().processUs())
        .isPositive();
  }

  private ProcessorMeter run() throws IOException {
    int[] percents = {own, others, stolen, 100 - own - others - stolen, queued};
    for (int step = 0; step < 15; step++) {
      nowMs += 100 + stoppedMs;
      for (int i = 0; i < totals.length; i++) {
        totals[i] += percents[i] / 10;
      }
      write(
          "proc/stat",
          "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 0 0 0 %d 0 0 0 0 0 0\ncpu1 %d 0 %d %d 0 0 0 %d 0 0\nintr 7"
              .formatted(nowMs / 10, totals[0], totals[1], totals[3], totals[2]));
      write("proc/self/stat", "7 (a) b) S 1 1 1 0 -1 0 0 0 0 0 %d 0 0 0".formatted(totals[0]));
      write("proc/thread-self/status", "Cpus_allowed:\tf\nCpus_allowed_list:\t" + allowed);
      write("proc/thread-self/schedstat", "%d0000000 %d0000000 5".formatted(totals[0], totals[4]));
      write("sys/fs/cgroup/pod/cpu.stat", "usage_usec " + 10_000 * (totals[0] + totals[1]));
      meter.add(nowMs, processors.read().orElseThrow());
    }
    return meter;
  }

  private void write(String file, String text) throws IOException {
    Files.createDirectories(root.resolve(file).getParent());
    Files.writeString(root.resolve(file), text + "\n");
  }
}
