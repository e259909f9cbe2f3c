package org.evbuf.audit.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evbuf.audit.clients.Farm;
import org.evbuf.audit.clients.Load;
import org.evbuf.audit.clients.PlannedFragment;
import org.evbuf.audit.clients.Traffic;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.History;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.NodeReport;

/**
 * The cluster under load, with the steps and waits that all faults share.
 *
 * @param spared so many nodes, from 0 up, are never restarted, so that a leak in them can add up
 */
public record Testbed(
    Cluster cluster,
    Load load,
    History history,
    SplittableRandom random,
    int spared,
    Consumer<String> notes) {
  /** Long enough for a starved machine: this tells "never" from "late", and measures no speed. */
  private static final long PATIENCE_US = 90_000_000;

  void note(String text) {
    notes.accept(text);
  }

  /** So many nodes at random that may be restarted, none of them among {@code taken}. */
  List<Integer> pick(int count, Collection<Integer> taken) {
    List<Integer> free = new ArrayList<>(allBut(taken));
    List<Integer> picked = new ArrayList<>();
    while (picked.size() < count && !free.isEmpty()) {
      picked.add(free.remove(random.nextInt(free.size())));
    }
    return picked;
  }

  /** The node, and as many others as may fail with it. */
  List<Integer> minorityWith(int node) {
    List<Integer> minority = new ArrayList<>(List.of(node));
    minority.addAll(pick(cluster.shape.minority() - 1, minority));
    return minority;
  }

  /** The nodes that may be restarted, other than these. */
  List<Integer> allBut(Collection<Integer> nodes) {
    return IntStream.range(spared, cluster.nodes.size())
        .boxed()
        .filter(node -> !nodes.contains(node))
        .toList();
  }

  /** Leaves no majority running, for long enough that some puts fall wholly into the outage. */
  void killAllBut(Collection<Integer> survivors, int holdMs) throws InterruptedException {
    cluster.kill(allBut(survivors));
    long startUs = history.nowUs();
    Thread.sleep(holdMs + 2 * Load.DEADLINE.toMillis());
    history.add(new Entry.Outage(history.since(startUs)));
  }

  void fill() throws InterruptedException, Stalled {
    load.setFarm(Farm.STOPPED);
    await("a refusal for lack of space", () -> load.flood(false));
  }

  /** Lets a minority's fault last, and requires every group to serve through it. */
  void endure(int holdMs) throws InterruptedException, Stalled {
    Thread.sleep(holdMs);
    load.setFarm(Farm.RUNNING);
    awaitService();
  }

  void awaitService() throws InterruptedException, Stalled {
    // In an overload, any new fragment may be refused.
    boolean overload = load.set(Traffic.FLOOD, false);
    await("puts and reads in every group", () -> load.probe(cluster.groups()));
    await("a read through the gateway", load::probeGateway);
    load.set(Traffic.FLOOD, overload);
    // By name, because the audit also runs on releases that lack this cause.
    await(
        "a signal that no groups are stopped",
        () -> load.signals(cause -> !cause.name().equals("STOPPED")));
    try (EvbufClient newcomer = load.newcomer()) {
      await("a new client to prepare the run", () -> load.prepare(newcomer));
    }
  }

  void awaitCopies() throws InterruptedException, Stalled {
    await("all copies of every group", cluster::healthy);
  }

  /** New fragments, one in every group at least, whose events stay half built. */
  List<PlannedFragment> saveInEveryGroup() throws InterruptedException, Stalled {
    List<PlannedFragment> saved = new ArrayList<>();
    await("a put in every group", () -> saved.addAll(load.saveInEveryGroup(cluster.groups())));
    return saved;
  }

  /** Starts a run that nobody marks, times out or closes until the operator is recalled. */
  void sendOperatorAway() throws InterruptedException, Stalled {
    load.setFarm(Farm.RUNNING);
    await("a new run", load::sendOperatorAway);
  }

  /** What every running node says of itself, in the nodes' order. */
  List<NodeReport> reports() throws InterruptedException, Stalled {
    List<NodeReport> reports = new ArrayList<>();
    await("every node's report", () -> reports.addAll(cluster.reports()));
    return reports;
  }

  /** The payload that would fill all disks, if each fragment had only a majority of its copies. */
  public long roomBytes() throws InterruptedException, Stalled {
    return reports().stream().mapToLong(report -> report.gauges().capacityBytes()).sum()
        / (cluster.shape.minority() + 1);
  }

  /** Ends the open runs, and requires the farm to finish every event that they hold. */
  void finishRuns() throws InterruptedException, Stalled {
    long lastRun = load.currentRun();
    load.setFarm(Farm.RUNNING);
    await("the runs to close", () -> load.closeThrough(lastRun));
    // A large backlog takes long on a starved machine, so each halving has the whole patience.
    for (long held = load.heldThrough(lastRun); held > 0; held = load.heldThrough(lastRun)) {
      long half = held / 2;
      await("the farm to finish the closed runs", () -> load.heldThrough(lastRun) <= half);
    }
  }

  public void await(String what, BooleanSupplier done) throws InterruptedException, Stalled {
    await(what, 1, done);
  }

  /** For a wait that has so many times the usual work to do. */
  void await(String what, long times, BooleanSupplier done) throws InterruptedException, Stalled {
    long startUs = history.nowUs();
    while (!done.getAsBoolean()) {
      Optional<Server> stopped = cluster.stoppedByItself();
      if (stopped.isPresent() && !done.getAsBoolean()) {
        throw new Stalled(
            "a process stopped by itself, with code %d; see %s"
                .formatted(stopped.get().exitCode(), stopped.get().log()));
      }
      if (history.nowUs() - startUs > times * PATIENCE_US) {
        throw new Stalled("waited in vain for " + what + cluster.describe());
      }
      Thread.sleep(50);
    }
    long waitedS = (history.nowUs() - startUs) / 1_000_000;
    if (waitedS >= 5) {
      note("  waited %d s for %s".formatted(waitedS, what));
    }
  }
}
