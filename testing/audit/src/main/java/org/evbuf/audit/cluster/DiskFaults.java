package org.evbuf.audit.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.evbuf.audit.clients.Farm;
import org.evbuf.audit.clients.Load;
import org.evbuf.audit.clients.PlannedFragment;
import org.evbuf.audit.clients.Traffic;

/** Disks that forget, rot or crawl. */
record DiskFaults(Testbed bed) {
  private static final int SLOW_DISK_MS = 3000;
  private static final int URGENT_COPY_MS = 59_000;

  void rollBack(int node, int holdMs) throws IOException, InterruptedException, Stalled {
    backUp(node);
    bed.endure(holdMs);
    bed.awaitCopies();
    restore(node);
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
    List<Integer> absent = killMinorityBeside(node);
    List<PlannedFragment> saved = saveAfterBackUp(node);
    bed.killAllBut(List.of(), 0);
    restore(node);
    startWitnessesLate(node, absent, saved);
    bed.awaitCopies();
    bed.load().readAndContradict(saved);
  }

  /** The same, but the other nodes run all the time, behind cut links. */
  void rollBackBehindCut(int node) throws IOException, InterruptedException, Stalled {
    List<Integer> absent = killMinorityBeside(node);
    List<PlannedFragment> saved = saveAfterBackUp(node);
    // Any other node could tell the rolled-back one at once that its disk is an older copy.
    List<Integer> witnesses = bed.allBut(with(absent, node));
    List<Integer> cutFrom = bed.random().nextBoolean() ? List.of(node) : bed.allBut(witnesses);
    int cutS = pickDelayS();
    bed.note(
        "  nodes %s missed the puts; %s are cut from %s for %d s"
            .formatted(absent, witnesses, cutFrom, cutS));
    for (int witness : witnesses) {
      cutFrom.forEach(other -> bed.cluster().network.cutBothWays(witness, other));
    }
    restore(node);
    bed.cluster().startAll();
    Thread.sleep(cutS * 1000L);
    bed.load().readAndContradict(saved);
    bed.cluster().network.heal();
    bed.awaitCopies();
    bed.load().readAndContradict(saved);
  }

  /** A fragment must be in a majority's files at once, and in every replica's if it lives on. */
  void countCopies() throws InterruptedException, Stalled {
    Cluster cluster = bed.cluster();
    boolean overload = bed.load().set(Traffic.FLOOD, false);
    bed.finishRuns();
    bed.sendOperatorAway();
    List<PlannedFragment> saved = bed.saveInEveryGroup();
    long savedUs = bed.history().nowUs();
    long atOnce = cluster.fewestCopies(saved, List.of());
    if (atOnce <= cluster.shape.minority()) {
      throw new Stalled("a saved fragment is in only %d nodes' files".formatted(atOnce));
    }
    bed.await(
        "every copy of new fragments",
        () -> cluster.fewestCopies(saved, List.of()) >= cluster.shape.replicas());
    long tookMs = (bed.history().nowUs() - savedUs) / 1000;
    bed.note("  %d copies at once, and all within %d ms".formatted(atOnce, tookMs));
    if (tookMs > URGENT_COPY_MS) {
      throw new Stalled("without a burst, the last copies were made only once they were urgent");
    }
    bed.load().set(Traffic.FLOOD, overload);
    bed.load().recallOperator();
  }

  /** A bare majority saves fragments, and one of its logs is then overwritten from there on. */
  void damageTail(int node) throws IOException, InterruptedException, Stalled {
    List<Integer> absent = killMinorityBeside(node);
    // Without other writes, these fragments are at the log's very end.
    bed.load().setPaused(true);
    Thread.sleep(2 * Load.DEADLINE.toMillis());
    Path folder = bed.cluster().folder(node);
    int[] before = Folders.checksums(folder);
    List<PlannedFragment> saved = bed.saveInEveryGroup();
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
      for (Process tracer : tracers) {
        tracer.waitFor();
      }
    }
  }

  private List<Integer> killMinorityBeside(int node) throws InterruptedException, Stalled {
    bed.finishRuns();
    bed.load().setFarm(Farm.STOPPED);
    List<Integer> absent = bed.pick(bed.cluster().shape.minority(), List.of(node));
    bed.cluster().kill(absent);
    bed.awaitService();
    return absent;
  }

  /**
   * Starts the nodes that lack the fragments, which are a majority, before those that have them.
   */
  private void startWitnessesLate(int node, List<Integer> absent, List<PlannedFragment> saved)
      throws IOException, InterruptedException {
    List<Integer> witnesses = bed.pick(bed.cluster().shape.minority(), with(absent, node));
    int lateS = pickDelayS();
    bed.note("  nodes %s missed the puts; %s start %d s late".formatted(absent, witnesses, lateS));
    bed.cluster().start(bed.allBut(witnesses));
    Thread.sleep((lateS - 1) * 1000L);
    bed.load().readAndContradict(saved);
    bed.cluster().start(witnesses);
  }

  private static List<Integer> with(List<Integer> nodes, int another) {
    return Stream.concat(nodes.stream(), Stream.of(another)).toList();
  }

  private int pickDelayS() {
    return bed.random().nextInt(4) == 0 ? 30 : bed.random().nextInt(4, 10);
  }

  private List<PlannedFragment> saveAfterBackUp(int node)
      throws IOException, InterruptedException, Stalled {
    backUp(node);
    Thread.sleep(bed.random().nextInt(100, 3000));
    return bed.saveInEveryGroup();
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

  void backUp(int node) throws IOException, InterruptedException {
    Server server = bed.cluster().nodes.get(node);
    server.signal("STOP");
    Folders.copy(bed.cluster().folder(node), backupOf(node));
    server.signal("CONT");
  }

  /** Kills the node, and puts back what {@link #backUp} saw. */
  void restore(int node) throws IOException {
    bed.cluster().destroy(List.of(node));
    Files.move(backupOf(node), bed.cluster().folder(node));
  }

  private Path backupOf(int node) {
    return bed.cluster().folder(node).resolveSibling("backup" + node);
  }
}
