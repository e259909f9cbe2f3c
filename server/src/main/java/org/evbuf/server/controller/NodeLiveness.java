package org.evbuf.server.controller;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.HeldPut;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.jspecify.annotations.Nullable;

/**
 * What the controller's owner has heard from the nodes during its term. None of it is replicated.
 */
public final class NodeLiveness {
  /** Repair starts after this much silence. */
  private static final long DEAD_MS = 10_000;

  /** Nodes report once a second, so one that has missed three reports is not relied on. */
  public static final long QUIET_MS = 3_000;

  /** The nodes of a server that starts are heard within this long of each other. */
  private static final long ARRIVING_MS = 30_000;

  /** The node has reported without a gap from {@code sinceMs} to {@code atMs}. */
  private record Heard(NodeReport report, long atMs, long sinceMs) {}

  private record Tenant(long node, String address) {}

  public final NeededDisks neededDisks = new NeededDisks(this);
  public final SalvageNews salvageNews = new SalvageNews();
  final CutLinks cutLinks = new CutLinks();

  /** The last map that {@link Parting} has searched. */
  long partedVersion;

  private final LongSupplier clockMs;
  private final LongSupplier uptimeMs;
  private final Map<Long, Heard> heard = new LinkedHashMap<>();
  private final Map<String, Long> lastIdAt = new HashMap<>();

  /** Every address at which each node has been heard. */
  private final Set<Tenant> tenants = new HashSet<>();

  /** When each untrusted node last asked to rejoin. */
  private final Map<Long, Long> untrusted = new HashMap<>();

  private final Map<Long, Long> backAtMs = new HashMap<>();
  private long startMs;
  private long lastTickMs;

  public NodeLiveness(LongSupplier clockMs, LongSupplier uptimeMs) {
    this.uptimeMs = uptimeMs;
    this.clockMs = clockMs;
    startMs = clockMs.getAsLong();
    lastTickMs = startMs;
  }

  /** Silence while this process was itself paused says nothing about the others. */
  public void tick() {
    long nowMs = clockMs.getAsLong();
    startMs = nowMs - lastTickMs > QUIET_MS ? nowMs : startMs;
    lastTickMs = nowMs;
    cutLinks.tick(nowMs);
  }

  /** A report that was held on its way doesn't take an address back from a node that has it now. */
  public void hear(NodeReport report) {
    if (!tenants.add(new Tenant(report.id(), report.address())) && hasSuccessor(report)) {
      return;
    }
    long nowMs = clockMs.getAsLong();
    Heard last = heard.get(report.id());
    long sinceMs = last != null && nowMs - last.atMs <= QUIET_MS ? last.sinceMs : nowMs;
    heard.put(report.id(), new Heard(report, nowMs, sinceMs));
    lastIdAt.put(report.address(), report.id());
    cutLinks.hear(report, node -> fresh(node) != null, nowMs);
    // An untrusted node asks again and again, and never reports. So this one has restarted, and
    // trusts its disk.
    untrusted.computeIfPresent(
        report.id(), (id, askedMs) -> clockMs.getAsLong() - askedMs > QUIET_MS ? null : askedMs);
  }

  private boolean hasSuccessor(NodeReport report) {
    NodeReport last = fresh(lastIdAt.getOrDefault(report.address(), report.id()));
    return last != null && last.id() != report.id() && last.address().equals(report.address());
  }

  /** The node has found that its disk can't be trusted, and will only come back as another. */
  public void distrust(long node) {
    untrusted.put(node, clockMs.getAsLong());
  }

  /** An operator has ended the node's time out. It may have started too lately to have reported. */
  void onBroughtBack(long node) {
    backAtMs.put(node, clockMs.getAsLong());
  }

  void forget(long node) {
    heard.remove(node);
    backAtMs.remove(node);
  }

  boolean untrusted(long node) {
    return untrusted.containsKey(node);
  }

  /** Whether the node has come back with a new identity, or is about to. */
  boolean replaced(ClusterMap.Node node) {
    return untrusted(node.id()) || hasSuccessor(node);
  }

  /** Whether another identity has reported from its address since. */
  boolean hasSuccessor(ClusterMap.Node node) {
    return lastIdAt.getOrDefault(node.address(), node.id()) != node.id();
  }

  boolean dead(ClusterMap.Node node) {
    return node.retired() || replaced(node) || (!node.out() && silentMs(node.id()) > DEAD_MS);
  }

  /** Whether it has only just started or come back, and not merely found a new controller. */
  boolean arriving(long node) {
    Heard last = heard.get(node);
    return last != null
        && last.sinceMs - startMs > QUIET_MS
        && nowMs() - last.sinceMs < ARRIVING_MS;
  }

  /** The cluster's, which goes on from owner to owner whatever their clocks say. */
  long uptimeMs() {
    return uptimeMs.getAsLong();
  }

  long nowMs() {
    return clockMs.getAsLong();
  }

  /** Whether it has reported lately, or hasn't yet had the time to find this controller. */
  boolean present(ClusterMap.Node node) {
    return !node.retired() && !replaced(node) && silentMs(node.id()) <= QUIET_MS;
  }

  /** The report of a node that has reported lately. */
  @Nullable NodeReport fresh(long node) {
    Heard last = heard.get(node);
    return last == null || untrusted.containsKey(node) || clockMs.getAsLong() - last.atMs > QUIET_MS
        ? null
        : last.report;
  }

  List<NodeReport> freshReports() {
    return heard.keySet().stream().map(this::fresh).filter(Objects::nonNull).toList();
  }

  /** Those of which any node that reports has lately been told. */
  public List<HeldPut> heldPuts() {
    return freshReports().stream().flatMap(report -> report.flow().heldPuts().stream()).toList();
  }

  public List<Reply.Heard> reports() {
    long nowMs = clockMs.getAsLong();
    return heard.values().stream()
        .map(last -> new Reply.Heard(last.report, nowMs - last.atMs))
        .toList();
  }

  private long silentMs(long node) {
    Heard last = heard.get(node);
    long sinceMs = Math.max(startMs, backAtMs.getOrDefault(node, startMs));
    return clockMs.getAsLong() - (last == null ? sinceMs : Math.max(last.atMs, sinceMs));
  }
}
