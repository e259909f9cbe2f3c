package org.evbuf.audit.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.audit.clients.Farm;
import org.evbuf.audit.clients.Load;
import org.evbuf.audit.clients.PlannedFragment;

/** Disks that forget, rot or crawl. */
record DiskFaults(Testbed bed) {
  private static final int SLOW_DISK_MS = 3000;

  void rollBack(int node, int holdMs) throws IOException, InterruptedException, Stalled {
    Path backup = backUp(node);
    bed.endure(holdMs);
    bed.awaitCopies();
    restore(node, backup);
  }

  /** Damages a running node's data, then restarts it on that data. */
  void flipBits(int node, int holdMs) throws IOException, InterruptedException, Stalled {
    Cluster cluster = bed.cluster();
    Folders.flipBits(cluster.folder(node), 1 << bed.random().nextInt(9), bed.random().split());
    if (bed.random().nextBoolean()) {
      bed.endure(holdMs);
    }
    cluster.kill(List.of(node));
    cluster.start(List.of(node));
    bed.load().setFarm(Farm.RUNNING);
    awaitStartOnDamage(node);
  }

  /** A bare majority saves fragments, and one of its disks then forgets them. */
  void rollBackWithLateWitness(int node) throws IOException, InterruptedException, Stalled {
    bed.finishRuns();
    bed.load().setFarm(Farm.STOPPED);
    List<Integer> absent = killMinorityBeside(node);
    Path backup = backUp(node);
    Thread.sleep(bed.random().nextInt(100, 3000));
    List<PlannedFragment> saved = saveInEveryGroup();
    bed.killAllBut(List.of(), 0);
    restore(node, backup);
    startWitnessesLate(node, absent, saved);
    bed.awaitCopies();
    bed.load().readAndContradict(saved);
  }

  /** A bare majority saves fragments, and one of its logs is then overwritten from there on. */
  void damageTail(int node) throws IOException, InterruptedException, Stalled {
    bed.finishRuns();
    bed.load().setFarm(Farm.STOPPED);
    List<Integer> absent = killMinorityBeside(node);
    // Without other writes, these fragments are at the log's very end.
    bed.load().setPaused(true);
    Thread.sleep(2 * Load.DEADLINE.toMillis());
    Path folder = bed.cluster().folder(node);
    int[] before = Folders.checksums(folder);
    List<PlannedFragment> saved = saveInEveryGroup();
    Thread.sleep(bed.random().nextInt(300));
    bed.killAllBut(List.of(), 0);
    bed.load().setPaused(false);
    byte filler = bed.random().nextBoolean() ? (byte) 0xff : 0;
    List<byte[]> values = saved.stream().map(PlannedFragment::bytes).toList();
    int blocks = Folders.overwriteTail(folder, before, values, filler);
    bed.note("  %d blocks on node %d are overwritten with %02x".formatted(blocks, node, filler));
    startWitnessesLate(node, absent, saved);
    awaitStartOnDamage(node);
    bed.load().readAndContradict(saved);
  }

  void slowDown(List<Integer> victims, int holdMs)
      throws IOException, InterruptedException, Stalled {
    int delayMs = 10 << bed.random().nextInt(6);
    bed.note("  %d disks take %d ms a call".formatted(victims.size(), delayMs));
    List<Process> tracers = new ArrayList<>();
    try {
      for (int victim : victims) {
        tracers.add(bed.cluster().nodes.get(victim).slowDisk(delayMs));
      }
      Thread.sleep(holdMs + SLOW_DISK_MS);
      if (!tracers.stream().allMatch(Process::isAlive)) {
        throw new Stalled("strace or its node stopped by itself; see the logs of " + victims);
      }
      if (bed.random().nextBoolean()) {
        bed.cluster().kill(victims);
      }
    } finally {
      tracers.forEach(Process::destroy);
      tracers.forEach(tracer -> tracer.onExit().join());
    }
  }

  private List<Integer> killMinorityBeside(int node) throws InterruptedException, Stalled {
    List<Integer> absent = bed.pick(bed.cluster().shape.minority(), List.of(node));
    bed.cluster().kill(absent);
    bed.awaitService();
    return absent;
  }

  private List<PlannedFragment> saveInEveryGroup() throws InterruptedException, Stalled {
    List<PlannedFragment> saved = new ArrayList<>();
    int groups = bed.cluster().groups();
    bed.await("a put in every group", () -> saved.addAll(bed.load().saveInEveryGroup(groups)));
    return saved;
  }

  /**
   * Starts the nodes that lack the fragments, which are a majority, before those that have them.
   */
  private void startWitnessesLate(int node, List<Integer> absent, List<PlannedFragment> saved)
      throws IOException, InterruptedException {
    List<Integer> early = new ArrayList<>(absent);
    early.add(node);
    List<Integer> witnesses = bed.pick(bed.cluster().shape.minority(), early);
    int lateS = bed.random().nextInt(4) == 0 ? 30 : bed.random().nextInt(4, 10);
    bed.note("  nodes %s missed the puts; %s start %d s late".formatted(absent, witnesses, lateS));
    bed.cluster().start(bed.allBut(witnesses));
    Thread.sleep((lateS - 1) * 1000L);
    bed.load().readAndContradict(saved);
    bed.cluster().start(witnesses);
  }

  /** A node may refuse damaged data, and then gets an empty folder. */
  private void awaitStartOnDamage(int node) throws IOException, InterruptedException, Stalled {
    Cluster cluster = bed.cluster();
    Server server = cluster.nodes.get(node);
    bed.await("a start on damaged data", () -> server.stoppedByItself() || cluster.healthy());
    if (server.stoppedByItself()) {
      bed.note("  node " + node + " won't start on its damaged data, and gets an empty folder");
      cluster.destroy(List.of(node));
    }
  }

  private Path backUp(int node) throws IOException, InterruptedException {
    Server server = bed.cluster().nodes.get(node);
    Path folder = bed.cluster().folder(node);
    Path backup = folder.resolveSibling("backup");
    server.signal("STOP");
    Folders.copy(folder, backup);
    server.signal("CONT");
    return backup;
  }

  private void restore(int node, Path backup) throws IOException {
    bed.cluster().destroy(List.of(node));
    Files.move(backup, bed.cluster().folder(node));
  }
}
