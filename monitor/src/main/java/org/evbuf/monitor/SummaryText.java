package org.evbuf.monitor;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.evbuf.monitor.Words.bytes;
import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.duration;
import static org.evbuf.monitor.Words.lower;
import static org.evbuf.monitor.Words.number;
import static org.evbuf.monitor.Words.percent;
import static org.evbuf.monitor.Words.plain;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.RunRecord;

/**
 * A summary for a terminal: the headline and the ranked list, then a screenful of figures at any
 * cluster size.
 */
public final class SummaryText {
  private static final int MOST_ROWS = 8;
  private static final Comparator<Summary.Node> WORST_FIRST =
      Comparator.comparing(Summary.Node::condition).thenComparing(Summary.Node::address);

  private final Summary.Facts facts;
  private final List<String> lines = new ArrayList<>();

  private SummaryText(Summary.Facts facts) {
    this.facts = facts;
  }

  /** The lines, without a line break after the last. */
  public static String of(Summary summary) {
    SummaryText text = new SummaryText(summary.facts());
    text.lines.add(summary.state() + ": " + summary.headline());
    text.ranked(summary.ranked());
    UnevenZones uneven = summary.facts().fill().unevenZones();
    if (uneven != null) {
      text.lines.add(uneven.text());
    }
    if (!summary.facts().nodes().isEmpty()) {
      text.lines.add("");
      text.figures();
      text.stages();
      summary.facts().runs().forEach(text::run);
      text.lines.add("");
      text.nodes();
    }
    return String.join(System.lineSeparator(), text.lines);
  }

  /** Advice that several findings share is given with the first. */
  private void ranked(List<Summary.Ranked> ranked) {
    Set<String> advised = new HashSet<>();
    int rank = 0;
    for (Summary.Ranked each : ranked) {
      lines.add(
          String.format(Locale.ROOT, "%2d. %s: %s", ++rank, lower(each.severity()), each.text()));
      if (!each.advice().isEmpty() && advised.add(each.advice() + each.command())) {
        lines.add("      " + each.advice());
        if (!each.command().isEmpty()) {
          lines.add("        " + each.command());
        }
      }
    }
  }

  private void stages() {
    for (Stage stage : facts.groups().allOwned() ? facts.stages() : List.<Stage>of()) {
      Double in = stage.inPerSecond();
      Double out = stage.outPerSecond();
      row(
          "stage",
          stage.name() + " of " + Words.named("run", stage.runs()),
          lower(stage.state()),
          number((double) stage.waiting()) + " waiting",
          in == null || out == null
              ? "rates unknown"
              : number(in) + " in/s, " + number(out) + " out/s");
    }
  }

  private void row(String label, String... parts) {
    lines.add(String.format("%-10s %s", label, String.join(", ", parts)));
  }

  private void figures() {
    Rates rates = facts.perSecond();
    row(
        "in",
        number(rates.events()) + " events/s",
        number(rates.fragments()) + " fragments/s",
        bytes(rates.bytes()) + "/s",
        number(rates.refusedFragments()) + " fragments/s refused");
    Long held = facts.heldInReadoutsBytes();
    row(
        "readouts",
        held == null ? "what they hold is not known" : bytes(held.doubleValue()) + " not yet saved",
        number(rates.shedFragments()) + " fragments/s shed");
    row("out", number(rates.filtered()) + " filtered/s", number(rates.archived()) + " archived/s");
    row(
        "waits",
        "slowest put " + duration(facts.waits().slowestPutMs()),
        "slowest fsync " + duration(facts.waits().slowestSyncMs()),
        "slowest read " + duration(facts.waits().slowestReadMs()),
        "oldest ready event " + duration(facts.waits().oldestReadyMs()));
    Summary.Fill fill = facts.fill();
    row(
        "fill",
        percent(fill.permille()) + " on the fullest node with its index and reserves",
        bytes((double) fill.storedBytes()) + " of payload on all nodes");
    Summary.Busy busy = facts.busy();
    row(
        "busy",
        busy.cause() == BusySignal.Cause.NONE ? "no" : "yes (" + lower(busy.cause()) + ")",
        "dead time "
            + Words.share(busy.deadPermille() / 1e3)
            + " of the last "
            + Series.SECONDS
            + " s");
    Summary.Groups groups = facts.groups();
    row(
        "groups",
        number(groups.count()) + " in all",
        number(groups.withoutMajority().size()) + " without a majority",
        number(groups.waiting().size()) + " waiting",
        number(groups.shortOfCopies()) + " short of a copy",
        number(groups.moving()) + " moving");
    Summary.LateCopies late = facts.lateCopies();
    row(
        "last copy",
        late.bytes() == 0
            ? "nothing awaits it"
            : bytes((double) late.bytes())
                + " on a majority awaits it, the oldest for "
                + duration(late.oldestMs()));
    if (groups.repairPendingBytes() > 0) {
      row("repair", ClusterFindings.repairLeft(facts));
    }
    row("controller", facts.controller().isEmpty() ? "down" : plain(facts.controller()));
    Releases releases = facts.releases();
    if (releases.upgradeUnderWay()) {
      row("upgrade", releases.ofNodes());
    }
    if (!releases.ofOtherClients().isEmpty()) {
      row("clients", releases.ofOtherClients());
    }
  }

  private void run(Summary.Run run) {
    if (!facts.groups().allOwned()) {
      row("run " + run.run(), lower(run.state()), "counts unknown while groups have no owner");
      return;
    }
    Ledger ledger = run.ledger();
    row(
        "run " + run.run(),
        lower(run.state()),
        number((double) ledger.filling()) + " filling",
        number((double) ledger.ready()) + " ready",
        number((double) ledger.claimed()) + " claimed",
        number((double) ledger.kept()) + " kept",
        number((double) ledger.quarantined()) + " quarantined");
    for (Ledger.Stage stage : ledger.stages()) {
      row(
          "  stage",
          stage.name(),
          number((double) stage.ready()) + " ready",
          number((double) stage.claimed()) + " claimed");
    }
    for (Ledger.OfType type : ledger.types()) {
      row(
          "  type",
          type.name(),
          number((double) type.filling()) + " filling",
          number((double) type.ready()) + " ready",
          number((double) type.claimed()) + " claimed",
          number((double) type.kept()) + " kept");
    }
    if (!run.holds().stages().isEmpty()) {
      row("  held", String.join(", ", run.holds().stages()));
    }
    Summary.Share share = run.share();
    if (share != null) {
      row(
          "  share",
          share.percent() + "% of the buffer",
          Words.percent(share.fillPermille()) + " used");
    }
    Summary.Blocks blocks = run.blocks();
    if (blocks != null) {
      String closed = run.state() == RunRecord.State.OPEN ? blocks.firstOpen() : "all";
      row("  blocks", "of " + blocks.size(), closed + " closed");
    }
    run.labels().forEach((key, value) -> row("  label", key + "=" + value));
    run.endings().forEach(ending -> row("  closing", ending));
    run.holds().keptSpans().forEach(span -> row("  keeps", span));
    if (!run.readouts().isEmpty()) {
      Map<Readout.State, Long> counts =
          run.readouts().stream().collect(groupingBy(Readout::state, TreeMap::new, counting()));
      row(
          "  readouts",
          counts.entrySet().stream()
              .map(each -> number((double) each.getValue()) + " " + lower(each.getKey()))
              .toArray(String[]::new));
    }
  }

  /** Where servers have several nodes, a node gets a row only if it is worse than another there. */
  private void nodes() {
    Collection<List<Summary.Node>> servers =
        facts.nodes().stream().collect(groupingBy(Summary.Node::server)).values();
    List<Summary.Node> single = facts.nodes();
    if (servers.size() < single.stream().map(Summary.Node::address).distinct().count()) {
      table("server", Summary.Node::server, "NODES", SummaryText::nodesUp, servers);
      single = servers.stream().flatMap(SummaryText::worseThanTheBest).toList();
      if (single.isEmpty()) {
        return;
      }
      lines.add("");
    }
    table(
        "node",
        Summary.Node::address,
        "ID",
        one -> one.get(0).id(),
        single.stream().map(List::of).toList());
  }

  private static String nodesUp(List<Summary.Node> nodes) {
    return nodes.stream().filter(node -> !node.condition().silent()).count()
        + " of "
        + nodes.size()
        + " up";
  }

  private static Stream<Summary.Node> worseThanTheBest(List<Summary.Node> nodes) {
    Condition best = Collections.max(nodes, WORST_FIRST).condition();
    return nodes.stream().filter(node -> node.condition() != best);
  }

  /**
   * A row for each unit, with the sum or the worst of its nodes' figures. Of many, only the worst
   * few and a healthy one get a row.
   */
  private void table(
      String noun,
      Function<Summary.Node, String> name,
      String heading,
      Function<List<Summary.Node>, String> detail,
      Collection<List<Summary.Node>> units) {
    long troubled =
        units.stream()
            .filter(unit -> Collections.min(unit, WORST_FIRST).condition() != Condition.OK)
            .count();
    List<List<Summary.Node>> shown =
        units.stream()
            .sorted(Comparator.comparing(unit -> Collections.min(unit, WORST_FIRST), WORST_FIRST))
            .limit(units.size() <= MOST_ROWS ? MOST_ROWS : Math.min(MOST_ROWS, troubled + 1))
            .toList();
    int width =
        shown.stream()
            .mapToInt(unit -> name.apply(unit.get(0)).length())
            .reduce(noun.length(), Math::max);
    String format = "%-" + width + "s  %-16s  %-9s  %4s  %4s  %9s  %8s  %-7s  %s";
    lines.add(
        String.format(
            format,
            noun.toUpperCase(Locale.ROOT),
            heading,
            "STATE",
            "FILL",
            "OWNS",
            "IN",
            "FSYNC",
            "RELEASE",
            "ZONE"));
    for (List<Summary.Node> unit : shown) {
      Summary.Node worst = Collections.min(unit, WORST_FIRST);
      boolean down = unit.stream().allMatch(node -> node.condition().silent());
      lines.add(
          String.format(
              format,
              plain(name.apply(worst)),
              detail.apply(unit),
              lower(worst.condition()),
              down
                  ? "-"
                  : percent(
                      unit.stream().mapToInt(Summary.Node::fillPermille).reduce(0, Math::max)),
              down ? "-" : unit.stream().mapToInt(Summary.Node::ownedGroups).sum(),
              down
                  ? "-"
                  : bytes(unit.stream().mapToDouble(Summary.Node::bytesPerSecond).sum()) + "/s",
              down
                  ? "-"
                  : duration(
                      unit.stream().mapToInt(Summary.Node::slowestSyncMs).reduce(0, Math::max)),
              facts.releases().nameAt(worst.address()),
              plain(worst.zone())));
    }
    int more = units.size() - shown.size();
    if (more > 0) {
      lines.add("and " + count(more, "more " + noun) + ", none worse; --json lists them all");
    }
  }
}
