package org.evbuf.audit.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.NodeReport;
import org.jspecify.annotations.Nullable;

/**
 * Takes the nodes to another release, back, there again and through finalize. Each step meets a
 * kill or a reboot, and both lose all writes that were not synced. The gateway goes along, but for
 * the last time.
 */
public final class Rollout {
  private interface Step {
    void take() throws IOException, InterruptedException, Stalled;
  }

  private final Testbed bed;
  private final Cluster cluster;
  private final boolean rolls;
  private final Deque<Step> steps = new ArrayDeque<>();

  /** Without an unpacked release to go to, it has no steps. */
  public Rollout(Testbed bed, @Nullable Path release) {
    this.bed = bed;
    cluster = bed.cluster();
    rolls = release != null;
    if (release != null) {
      String next = "%1$s/lib/*:%1$s/bench/*".formatted(release.toAbsolutePath());
      addPass("forward", next);
      steps.add(() -> moveGateway(next));
      addPass("back", Server.OWN_JARS);
      steps.add(() -> moveGateway(Server.OWN_JARS));
      addPass("forward", next);
      steps.add(this::finalizeLevel);
    }
  }

  private void addPass(String direction, String jars) {
    IntStream.range(0, cluster.nodes.size())
        .forEach(node -> steps.add(() -> move(node, direction, jars)));
  }

  public boolean isOver() {
    return steps.isEmpty();
  }

  /** Takes the next step, if there is one, and waits for full health. */
  public void step() throws IOException, InterruptedException, Stalled {
    if (!isOver()) {
      steps.remove().take();
      bed.awaitCopies();
      bed.awaitService();
      requireEqualStates();
    }
  }

  private void move(int node, String direction, String jars)
      throws IOException, InterruptedException, Stalled {
    bed.note("node %d goes %s".formatted(node, direction));
    List<NodeReport> before = bed.reports();
    cluster.kill(List.of(node));
    cluster.nodes.get(node).useJars(jars);
    cluster.startAll();
    crashSoon(node, before);
  }

  private void moveGateway(String jars) throws IOException {
    bed.note("the gateway follows");
    cluster.gateway.kill();
    cluster.gateway.useJars(jars);
    cluster.startAll();
  }

  private void finalizeLevel() throws IOException, InterruptedException, Stalled {
    List<NodeReport> before = bed.reports();
    int level = before.get(0).release().release().highestLevel();
    bed.note("finalize, to level " + level);
    bed.await(
        "the order to finalize",
        () -> cluster.admin().finalizeLevel(level).handle((map, no) -> no == null).join());
    crashSoon(bed.random().nextInt(before.size()), before);
    bed.await(
        "level " + level,
        () -> cluster.admin().map().handle((map, no) -> no == null && map.level() == level).join());
  }

  /** As likely within the step as after it. A reboot takes the markers too. */
  private void crashSoon(int node, List<NodeReport> before)
      throws IOException, InterruptedException {
    int afterMs = 1 << bed.random().nextInt(5, 13);
    List<Integer> victims = bed.random().nextInt(3) == 0 ? bed.allBut(List.of()) : List.of(node);
    boolean reboot = bed.random().nextBoolean();
    bed.note("  nodes %s %s in %d ms".formatted(victims, reboot ? "reboot" : "die", afterMs));
    Thread.sleep(afterMs);
    cluster.kill(victims);
    for (int victim : reboot ? victims : List.<Integer>of()) {
      Folders.deleteMarker(cluster.folder(victim), before.get(victim).id());
    }
    cluster.startAll();
  }

  /** A node forgets this when it is killed, so ask after each fault too. */
  public void requireEqualStates() throws InterruptedException, Stalled {
    for (NodeReport node : rolls ? bed.reports() : List.<NodeReport>of()) {
      if (node.replicas().stream().anyMatch(NodeReport.Replica::differs)) {
        throw new Stalled("a replica differs from its owner: " + node);
      }
    }
  }
}
