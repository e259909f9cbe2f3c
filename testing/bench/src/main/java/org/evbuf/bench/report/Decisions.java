package org.evbuf.bench.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.Decided;
import org.evbuf.bench.record.Election;
import org.evbuf.bench.record.Hit;
import org.evbuf.bench.workload.Workload.Fault;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.NodeDecision;

/**
 * Why groups were handed over and nodes were found unfit or down, and whether a fault explains it.
 * A handover counts when it begins, so one that fails counts too.
 */
public record Decisions(List<Count> handoverReasons, List<Count> verdicts) {
  /**
   * The decisions for one reason.
   *
   * @param nodes how many nodes made those that no fault explains
   * @param first the first three of those
   */
  public record Count(
      String reason, int explained, int unexplained, int nodes, List<String> first) {
    public String sentence() {
      String counts = reason + ": " + explained + " that a fault explains, and " + unexplained;
      return unexplained == 0
          ? counts + " others."
          : counts + " others, by " + nodes + " nodes; " + String.join("; ", first) + ".";
    }
  }

  private record Judged(Decided decided, String reason, boolean explained) {}

  public int unexplainedHandovers() {
    return handoverReasons.stream().mapToInt(Count::unexplained).sum();
  }

  public int unexplainedVerdicts() {
    return verdicts.stream().mapToInt(Count::unexplained).sum();
  }

  /** No fault that was applied from outside explains anything, as its targets are unknown. */
  static Decisions of(ClusterFigures cluster) {
    Inquiry inquiry =
        new Inquiry(cluster.delays(), Objects.requireNonNullElse(cluster.hits(), List.of()));
    List<Judged> all =
        cluster.delays().decisions().stream()
            .sorted(Comparator.comparingLong(Decided::atUs))
            .map(inquiry::judge)
            .toList();
    return new Decisions(
        inquiry.count(all, NodeDecision.Kind::handover),
        inquiry.count(all, kind -> !kind.handover()));
  }

  /** Goes through the decisions in their order. */
  private static final class Inquiry {
    final ClusterFigures.Delays delays;
    final List<Hit> hits;

    /** By group, its last handover that wasn't by the plan, unless one by the plan has ended it. */
    final Map<Integer, Judged> away = new HashMap<>();

    Inquiry(ClusterFigures.Delays delays, List<Hit> hits) {
      this.delays = delays;
      this.hits = hits;
    }

    Judged judge(Decided decided) {
      NodeDecision decision = decided.decision();
      String reason = decision.kind().text();
      if (decision.kind() == NodeDecision.Kind.PLANNED) {
        return judgePlanned(decided, reason);
      }
      boolean explained =
          switch (decision.kind()) {
            case CUT_OFF, UNWANTED -> hadHitMember(decided);
            case PEER_VERDICT ->
                suffers(decided.node(), decided) || suffers(peerOf(decided), decided);
            default -> suffers(decided.node(), decided);
          };
      boolean says = !new Fitness(decision.reason()).fit();
      Judged judged =
          new Judged(
              decided, says ? reason + " (" + decision.reason().text() + ")" : reason, explained);
      if (decision.kind().handover()) {
        away.put(decision.group(), judged);
      }
      return judged;
    }

    /** A return is as well explained as the departure. */
    Judged judgePlanned(Decided decided, String reason) {
      int group = decided.decision().group();
      Judged left = away.get(group);
      if (left != null && left.decided.node().equals(peerOf(decided))) {
        return new Judged(decided, reason + ", which had handed it over", left.explained);
      }
      boolean elected =
          delays.elections().stream()
              .filter(each -> each.stages().group() == group && each.beganUs() < decided.atUs())
              .map(Election::stages)
              .anyMatch(stages -> !stages.handedOver());
      return new Judged(
          decided,
          reason + (elected ? ", after an election" : ", as the plan had changed"),
          hadHitMember(decided));
    }

    boolean suffers(String node, Decided decided) {
      return hits.stream()
          .filter(hit -> hit.atUs() <= decided.atUs() && hit.nodes().contains(node))
          .map(Hit::overUs)
          .anyMatch(overUs -> overUs == null || decided.atUs() < overUs + Failovers.AFTERMATH_US);
    }

    /** A node that is merely slow is neither replaced nor voted out. */
    boolean hadHitMember(Decided decided) {
      int group = decided.decision().group();
      List<String> members =
          delays.conditions().voters().getOrDefault(group, List.of()).stream()
              .flatMap(change -> change.value().stream())
              .toList();
      return hits.stream()
          .filter(hit -> hit.kind() != Fault.Kind.STEAL && hit.kind() != Fault.Kind.SLOW_CPU)
          .filter(hit -> hit.atUs() <= decided.atUs())
          .anyMatch(
              hit ->
                  hit.groups().contains(group) || hit.nodes().stream().anyMatch(members::contains));
    }

    String peerOf(Decided decided) {
      return delays.addresses().getOrDefault(decided.decision().peer(), "an unknown node");
    }

    List<Count> count(List<Judged> all, Predicate<NodeDecision.Kind> wanted) {
      Map<String, List<Judged>> byReason = new LinkedHashMap<>();
      all.stream()
          .filter(each -> wanted.test(each.decided.decision().kind()))
          .forEach(each -> byReason.computeIfAbsent(each.reason, r -> new ArrayList<>()).add(each));
      return byReason.values().stream()
          .map(this::count)
          .sorted(Comparator.comparingInt(count -> -count.unexplained))
          .toList();
    }

    Count count(List<Judged> alike) {
      List<Decided> open =
          alike.stream().filter(each -> !each.explained).map(Judged::decided).toList();
      return new Count(
          alike.get(0).reason,
          alike.size() - open.size(),
          open.size(),
          (int) open.stream().map(Decided::node).distinct().count(),
          open.stream().limit(3).map(this::clause).toList());
    }

    String clause(Decided decided) {
      String what =
          switch (decided.decision().kind()) {
            case OWN_VERDICT -> "";
            case PEER_VERDICT -> " about " + peerOf(decided);
            default -> " gave group " + decided.decision().group() + " to " + peerOf(decided);
          };
      return String.format(
          Locale.ROOT, "at %.1f s %s%s", decided.atUs() / 1e6, decided.node(), what);
    }
  }
}
