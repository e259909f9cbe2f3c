package org.evbuf.audit.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.evbuf.audit.clients.Load;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.History;
import org.evbuf.client.EvbufClient;

/**
 * Causes faults. While one node is at fault every group must serve, and after any fault the cluster
 * must return to three copies of everything.
 */
public final class Saboteur {
  /** Long enough for a starved machine: this tells "never" from "late", and measures no speed. */
  private static final long PATIENCE_US = 90_000_000;

  /** Past the 10 s of silence after which a node's replicas are rebuilt elsewhere. */
  private static final int LONG_HOLD_MS = 12_000;

  private static final int SLOW_DISK_MS = 3000;

  /** A loan takes under 2 s. None comes if the node owns nothing, or its followers own enough. */
  private static final long LOAN_PATIENCE_US = 5_000_000;

  /** More than a group marks in one step. */
  private static final int HALF_BUILT_PER_GROUP = 5000;

  /** The cluster didn't do unaided what it should have. */
  public static final class Stalled extends Exception {
    private static final long serialVersionUID = 1;

    Stalled(String what) {
      super(what);
    }
  }

  private final Cluster cluster;
  private final Load load;
  private final History history;
  private final SplittableRandom random;
  private final int spared;
  private final Consumer<String> notes;
  private boolean bitsFlipped;

  /** The first {@code spared} nodes are never restarted, so that a leak in them can add up. */
  public Saboteur(
      Cluster cluster, Load load, History history, long seed, int spared, Consumer<String> notes) {
    this.cluster = cluster;
    this.load = load;
    this.history = history;
    this.random = new SplittableRandom(seed);
    this.spared = spared;
    this.notes = notes;
  }

  /**
   * Causes the fault, ends it, and waits for full health.
   *
   * @param harsh the fault may last long, meet a full buffer, or have a crash follow it
   */
  public void inflict(Fault fault, boolean harsh)
      throws IOException, InterruptedException, Stalled {
    int node = random.nextInt(fault.restartsNodes() ? spared : 0, cluster.nodes.size());
    int holdMs = harsh && random.nextInt(6) == 0 ? LONG_HOLD_MS : random.nextInt(300, 2000);
    // Without a backlog a disk holds hardly anything that is still needed.
    boolean backlog = fault == Fault.FLIP_BITS || (harsh && random.nextInt(3) == 0);
    boolean aftershock = harsh && random.nextInt(3) == 0 && fault.restartsNodes();
    notes.accept(
        "%s (node %d, %d ms)%s%s"
            .formatted(
                fault,
                node,
                holdMs,
                backlog ? ", when full" : "",
                aftershock ? ", and a crash" : ""));
    if (backlog) {
      fill();
    }
    strike(fault, node, holdMs, harsh);
    cluster.startAll();
    if (aftershock) {
      Thread.sleep(random.nextInt(500, 4000));
      // A rollback while no peer runs would be a second failure.
      if (fault != Fault.ROLL_BACK && random.nextBoolean()) {
        killAllBut(spared - 1, 0);
      } else {
        cluster.nodes.get(node).kill();
      }
      cluster.startAll();
    }
    if (backlog) {
      Thread.sleep(holdMs);
    }
    load.setFarmRuns(true);
    await("three copies of every group", cluster::healthy);
    awaitService();
    bitsFlipped |= fault == Fault.FLIP_BITS;
    // Clients never see spoilt bytes, because a node gets them again from a peer.
    Optional<String> damage = bitsFlipped ? Optional.empty() : cluster.loggedDamage();
    if (damage.isPresent()) {
      throw new Stalled("damage that nobody had caused: " + damage.get());
    }
  }

  private void strike(Fault fault, int node, int holdMs, boolean harsh)
      throws IOException, InterruptedException, Stalled {
    Server server = cluster.nodes.get(node);
    switch (fault) {
      case KILL_ONE -> {
        server.kill();
        endure(holdMs);
      }
      case KILL_ALL -> killAllBut(spared - 1, holdMs);
      case KILL_MAJORITY -> killAllBut(spared > 0 ? 0 : node, holdMs);
      case KILL_GATEWAY -> cluster.gateway.kill();
      case PAUSE -> {
        server.signal("STOP");
        endure(holdMs);
        server.signal("CONT");
      }
      case WIPE -> {
        server.kill();
        Folders.delete(cluster.folder(node));
      }
      case ROLL_BACK -> rollBack(node, holdMs);
      case FLIP_BITS -> flipBits(node, holdMs);
      case FILL -> {
        fill();
        Thread.sleep(holdMs);
      }
      case CLOG -> {
        load.setFarmRuns(true);
        await("a new run", load::sendOperatorAway);
        await("a refusal for lack of space", () -> load.flood(true));
        awaitService();
        load.recallOperator();
      }
      case DRAIN -> {
        if (cluster.hasSpareNode()) {
          load.setFarmRuns(true);
          await("an empty node", () -> cluster.drain(node, true));
          await("replicas on the node again", () -> cluster.drain(node, false));
        }
      }
      case ISOLATE, CUT_PAIR, CUT_ONE_WAY -> {
        partition(fault, node);
        endure(holdMs);
        cluster.network.heal();
      }
      case LAG_NODE -> {
        lag(node, random.nextInt(30, 100));
        int borrower = awaitLoan(node);
        int victim = random.nextBoolean() && borrower >= spared ? borrower : node;
        endLag(victim, holdMs, harsh);
      }
      case LAG_CLIENTS -> {
        lag(Network.CLIENTS, random.nextInt(40, 120));
        Thread.sleep(holdMs);
        endLag(node, holdMs, harsh);
      }
      case SLOW_DISK -> slowDisks(server, holdMs);
      case KILL_IN_CLOSE -> killInClose(server);
      case SPARSE -> killAfterSparseEvents(holdMs);
      case FLOOD_AND_HOLD -> {
        load.setFarmRuns(true);
        await("claims to hold", load::floodAndHold);
      }
    }
  }

  private void lag(int party, int lagMs) {
    notes.accept("  the links lag by up to " + lagMs + " ms");
    // A full buffer commits no puts, and so would show nobody to be slow.
    load.setFarmRuns(true);
    load.setTrickle(true);
    cluster.network.lag(party, lagMs);
  }

  /** Returns the borrower while the handover is under way, or the node itself if none begins. */
  private int awaitLoan(int node) throws IOException, InterruptedException {
    int earlier = cluster.borrowersFrom(node).size();
    long endUs = history.nowUs() + LOAN_PATIENCE_US;
    while (history.nowUs() < endUs) {
      List<Integer> borrowers = cluster.borrowersFrom(node);
      if (borrowers.size() > earlier) {
        notes.accept("  it lends a group to node " + borrowers.get(earlier));
        return borrowers.get(earlier);
      }
      Thread.sleep(10);
    }
    notes.accept("  it lends nothing");
    return node;
  }

  /** Ends the lag, after a while or, if harsh, after another fault. */
  private void endLag(int victim, int holdMs, boolean harsh)
      throws IOException, InterruptedException, Stalled {
    if (harsh && random.nextInt(4) > 0) {
      List<Fault> sequels = List.of(Fault.KILL_ONE, Fault.PAUSE, Fault.DRAIN);
      Fault sequel = sequels.get(random.nextInt(cluster.hasSpareNode() ? 3 : 2));
      // As likely within a handover as after it.
      int afterMs = 1 << random.nextInt(4, 12);
      notes.accept("  %s (node %d) follows in %d ms".formatted(sequel, victim, afterMs));
      Thread.sleep(afterMs);
      strike(sequel, victim, holdMs, harsh);
    } else {
      endure(holdMs);
    }
    cluster.network.heal();
    load.setTrickle(false);
  }

  private void slowDisks(Server server, int holdMs)
      throws IOException, InterruptedException, Stalled {
    List<Server> victims = oneOrAll(server);
    int delayMs = 10 << random.nextInt(6);
    notes.accept("  %d disks take %d ms a call".formatted(victims.size(), delayMs));
    List<Process> tracers = new ArrayList<>();
    try {
      for (Server victim : victims) {
        tracers.add(victim.slowDisk(delayMs));
      }
      Thread.sleep(holdMs + SLOW_DISK_MS);
      if (!tracers.stream().allMatch(Process::isAlive)) {
        throw new Stalled("strace or its node stopped by itself; see " + server.log());
      }
      if (random.nextBoolean()) {
        victims.parallelStream().forEach(Server::kill);
      }
    } finally {
      tracers.forEach(Process::destroy);
      tracers.forEach(tracer -> tracer.onExit().join());
    }
  }

  private void killInClose(Server server) throws InterruptedException, Stalled {
    load.setFarmRuns(true);
    await("a new run", load::sendOperatorAway);
    load.putHalfBuilt(cluster.groups() * HALF_BUILT_PER_GROUP);
    CompletableFuture<?> closing = CompletableFuture.runAsync(load::closeRunNow);
    Thread.sleep(1 << random.nextInt(3, 9));
    oneOrAll(server).parallelStream().forEach(Server::kill);
    closing.join();
    load.recallOperator();
  }

  private void killAfterSparseEvents(int holdMs) throws IOException, InterruptedException, Stalled {
    load.setFarmRuns(true);
    await("a new run", load::sendOperatorAway);
    Runnable putAgain = load.putSparse();
    Thread.sleep(holdMs);
    killAllBut(spared - 1, 0);
    cluster.startAll();
    awaitService();
    putAgain.run();
    load.recallOperator();
  }

  private List<Server> oneOrAll(Server server) {
    return random.nextBoolean()
        ? List.of(server)
        : cluster.nodes.subList(spared, cluster.nodes.size());
  }

  private void fill() throws InterruptedException, Stalled {
    load.setFarmRuns(false);
    await("a refusal for lack of space", () -> load.flood(false));
  }

  private void killAllBut(int survivor, int holdMs) throws InterruptedException {
    cluster.nodes.parallelStream()
        .filter(server -> cluster.nodes.indexOf(server) != survivor)
        .forEach(Server::kill);
    long startUs = history.nowUs();
    Thread.sleep(holdMs + 2 * Load.DEADLINE.toMillis());
    history.add(new Entry.Outage(history.since(startUs)));
  }

  private void rollBack(int node, int holdMs) throws IOException, InterruptedException, Stalled {
    Server server = cluster.nodes.get(node);
    Path folder = cluster.folder(node);
    Path backup = folder.resolveSibling("backup");
    server.signal("STOP");
    Folders.copy(folder, backup);
    server.signal("CONT");
    endure(holdMs);
    await("three copies of every group", cluster::healthy);
    server.kill();
    Folders.delete(folder);
    Files.move(backup, folder);
  }

  /** Damages a running node's data, then restarts it on that data, or on none if it refuses. */
  private void flipBits(int node, int holdMs) throws IOException, InterruptedException, Stalled {
    Server server = cluster.nodes.get(node);
    Folders.flipBits(cluster.folder(node), 1 << random.nextInt(9), random.split());
    if (random.nextBoolean()) {
      endure(holdMs);
    }
    server.kill();
    server.start();
    load.setFarmRuns(true);
    await("a start on damaged data", () -> server.stoppedByItself() || cluster.healthy());
    if (server.stoppedByItself()) {
      notes.accept("node " + node + " won't start on its damaged data, and gets an empty folder");
      server.kill();
      Folders.delete(cluster.folder(node));
    }
  }

  private void partition(Fault fault, int node) {
    int nodes = cluster.nodes.size();
    boolean coin = random.nextBoolean();
    int partner = (node + random.nextInt(1, nodes)) % nodes;
    int first = fault == Fault.ISOLATE && coin ? Network.CLIENTS : 0;
    for (int other = first; other < nodes; other++) {
      if (other != node && (fault != Fault.CUT_PAIR || other == partner)) {
        if (fault != Fault.CUT_ONE_WAY || coin) {
          cluster.network.cut(node, other);
        }
        if (fault != Fault.CUT_ONE_WAY || !coin) {
          cluster.network.cut(other, node);
        }
      }
    }
  }

  private void endure(int holdMs) throws InterruptedException, Stalled {
    Thread.sleep(holdMs);
    load.setFarmRuns(true);
    awaitService();
  }

  private void awaitService() throws InterruptedException, Stalled {
    // In an overload, any put may be refused.
    boolean overload = load.setOverload(false);
    await("puts and reads in every group", () -> load.probe(cluster.groups()));
    load.setOverload(overload);
    try (EvbufClient newcomer = load.newcomer()) {
      await("a new client to prepare the run", () -> load.prepare(newcomer));
    }
  }

  public void await(String what, BooleanSupplier done) throws InterruptedException, Stalled {
    long startUs = history.nowUs();
    while (!done.getAsBoolean()) {
      Optional<Server> stopped = cluster.stoppedByItself();
      if (stopped.isPresent() && !done.getAsBoolean()) {
        throw new Stalled("a process stopped by itself; see " + stopped.get().log());
      }
      if (history.nowUs() - startUs > PATIENCE_US) {
        throw new Stalled("waited in vain for " + what + cluster.describe());
      }
      Thread.sleep(50);
    }
    long waitedS = (history.nowUs() - startUs) / 1_000_000;
    if (waitedS >= 5) {
      notes.accept("  waited %d s for %s".formatted(waitedS, what));
    }
  }
}
