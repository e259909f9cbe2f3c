package org.evbuf.simulator;

import static org.evbuf.simulator.world.Violation.Rule.EVERY_EVENT_FINISHES;
import static org.evbuf.simulator.world.Violation.Rule.INTERNAL;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.Span;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.simulator.check.AppendOrderRule;
import org.evbuf.simulator.check.AppendSizeRule;
import org.evbuf.simulator.check.Checker;
import org.evbuf.simulator.check.Coverage;
import org.evbuf.simulator.check.DurableSequences;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.check.MajorityRule;
import org.evbuf.simulator.check.ReplicationRules;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.SimDisk;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;
import org.jspecify.annotations.Nullable;

/** A cluster and its clients on one thread. The same seed and calls give the same history. */
public final class Simulation {
  /** How much simulated time anything may take that must happen eventually. */
  public static final int PATIENCE_MS = 120_000;

  private final SeededRandom random;
  private final Timeline timeline;
  private final Network network;
  private final Checker checker;
  private final ReplicationRules replicationRules;
  private final MajorityRule majorityRule;
  private final Cluster cluster;
  private final Coverage coverage = Coverage.start();
  private final List<Host> clientHosts = new ArrayList<>();
  private final CheckedClient operator;

  /** {@code trace} gets a line for each call, answer, frame and fault. */
  public Simulation(long seed, Layout layout, @Nullable Consumer<String> trace) {
    random = new SeededRandom(seed);
    timeline = new Timeline(trace);
    network = new Network(timeline, random.fork());
    cluster = new Cluster(timeline, random.fork(), network, layout);
    checker = new Checker(timeline, cluster, coverage);
    majorityRule = new MajorityRule(timeline, cluster, coverage);
    checker.tell(majorityRule);
    network.tap(majorityRule);
    network.tap(checker.refusals().fetches);
    replicationRules = new ReplicationRules(checker, layout.shape().replicas());
    network.tap(replicationRules);
    network.tap(new AppendSizeRule(layout.limits()));
    network.tap(new AppendOrderRule());
    network.tap(new DurableSequences(cluster));
    operator = newClient(Role.OPERATOR);
  }

  /** Starts the nodes, and waits until every group has all its copies. */
  public void form() {
    found();
    awaitFullCopies();
  }

  /** Starts the nodes, and founds a cluster on the first, which the others have yet to join. */
  public void found() {
    cluster.addNodes(cluster.layout().shape().nodes());
    formOnFirstNode(operator);
  }

  /** Empties every disk, and founds another cluster at the same addresses. */
  public void formAnew() {
    majorityRule.forgetCluster();
    cluster.wipe();
    replicationRules.forgetCluster();
    cluster.nodes().forEach(SimNode::start);
    // The operator's link to the founder has broken, and would leave the order in doubt.
    formOnFirstNode(newClient(Role.OPERATOR));
  }

  private void formOnFirstNode(CheckedClient client) {
    String founder = cluster.seeds().get(0);
    await(client.admin("form", admin -> admin.form(founder, cluster.layout().shape())));
  }

  /** Gives a stopped node an older copy of its disk. */
  public void rollBack(SimNode node, SimDisk.Backup backup) {
    replicationRules.onRollback(node.report().id());
    node.restore(backup);
  }

  public CheckedClient newClient(Role role) {
    return newClient(role, 5_000);
  }

  public CheckedClient newClient(Role role, int deadlineMs) {
    return newClient(role, deadlineMs, "");
  }

  /** An empty name stands for its host's. */
  public CheckedClient newClient(Role role, int deadlineMs, String name) {
    Host host = network.addHost(role.name().toLowerCase(Locale.ROOT) + clientHosts.size(), role);
    clientHosts.add(host);
    ClientOptions options =
        ClientOptions.of(cluster.seeds())
            .withDeadline(Duration.ofMillis(deadlineMs))
            .withCredentials(Credentials.none(role))
            .withName(name);
    return new CheckedClient(timeline, random.fork(), checker, host, options);
  }

  /** Runs until the call has ended. */
  public <T> Pending<T> await(Pending<T> call) {
    demand(call::ended, INTERNAL, () -> "a call never ended");
    return call;
  }

  /** Repeats a call until it succeeds. */
  public <T> Pending<T> insist(Supplier<Pending<T>> call) {
    for (long endMs = timeline.nowMs() + PATIENCE_MS; ; ) {
      Pending<T> attempt = await(call.get());
      if (attempt.answer() == Answer.OK || attempt.answer() == Answer.SAVED) {
        return attempt;
      } else if (timeline.nowMs() > endMs) {
        throw new Violation(EVERY_EVENT_FINISHES, "a call still gets %s", attempt.answer());
      }
    }
  }

  /** Runs until the condition holds, which it must within {@link #PATIENCE_MS}. */
  public void demand(BooleanSupplier condition, Violation.Rule rule, Supplier<String> complaint) {
    if (!timeline.runUntil(condition, PATIENCE_MS)) {
      throw new Violation(rule, "%s", complaint.get());
    }
  }

  public void awaitFullCopies() {
    demand(
        () -> cluster.degradedGroups().isEmpty(),
        INTERNAL,
        () -> "groups stay degraded: " + cluster.degradedGroups());
  }

  /** Waits until workers have deleted every event that has a saved fragment. */
  public void awaitFinished() {
    demand(
        () -> checker.unfinished().isEmpty(),
        EVERY_EVENT_FINISHES,
        () ->
            checker.unfinished().size()
                + " saved events never finish, such as "
                + checker.unfinished().get(0));
  }

  /** As {@link #awaitFinished}, for the events that were complete by then and pass the test. */
  public void awaitCompleteEvents(long sentBeforeUs, Predicate<Key> test) {
    demand(
        () -> checker.unfinishedComplete(sentBeforeUs, test).isEmpty(),
        EVERY_EVENT_FINISHES,
        () ->
            "complete events never finish, such as "
                + checker.unfinishedComplete(sentBeforeUs, test).get(0));
  }

  /** Waits until workers have emptied a closed run, and checks that nothing of it is left. */
  public void awaitDrained(long run) {
    long endMs = timeline.nowMs() + PATIENCE_MS;
    Ledger ledger;
    do {
      ledger = insist(() -> operator.admin("ledger", admin -> admin.ledger(run))).value();
    } while (ledger.held() > 0 && timeline.nowMs() < endMs);
    checker.onFinalLedger(run, ledger);
    if (!insist(() -> operator.scan(run, Span.ofEvents(0, -1), Selection.ALL)).value().isEmpty()) {
      throw new Violation(EVERY_EVENT_FINISHES, "run %d is drained, yet it has fragments", run);
    }
  }

  public void awaitSpace() {
    demand(
        () ->
            cluster.reports().stream()
                .allMatch(r -> r.gauges().storedBytes() == 0 && !r.gauges().refusing()),
        INTERNAL,
        () -> "space doesn't come back");
  }

  public SeededRandom random() {
    return random;
  }

  public Timeline timeline() {
    return timeline;
  }

  public Network network() {
    return network;
  }

  public Checker checker() {
    return checker;
  }

  public ReplicationRules replicationRules() {
    return replicationRules;
  }

  public MajorityRule majorityRule() {
    return majorityRule;
  }

  public Coverage coverage() {
    return coverage;
  }

  public Cluster cluster() {
    return cluster;
  }

  public CheckedClient operator() {
    return operator;
  }

  public List<Host> clientHosts() {
    return List.copyOf(clientHosts);
  }

  /** Those of the nodes, then those of the clients. */
  public List<Host> hosts() {
    List<Host> hosts = new ArrayList<>(cluster.nodes().stream().map(SimNode::host).toList());
    hosts.addAll(clientHosts);
    return hosts;
  }
}
