package org.evbuf.monitor;

import static org.evbuf.monitor.Words.named;
import static org.evbuf.monitor.Words.verb;

import java.util.List;
import java.util.function.Predicate;
import org.evbuf.client.ClusterStatus;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.LoggedRun;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.SalvageState;
import org.evbuf.protocol.SalvageState.Stage;

/** What a salvage has left for an operator to do. Each method adds what it finds. */
final class SalvageFindings {
  private record Replica(int group, String node, SalvageState state) {}

  private record Logged(String node, LoggedRun run) {}

  private final ClusterMap map;
  private final List<Replica> replicas;
  private final List<Logged> forgotten;
  private final List<Finding> found;
  private final List<String> keptDisks;

  SalvageFindings(Sample sample, List<Finding> found) {
    map = sample.map();
    List<NodeReport> reports =
        map.nodes().stream()
            .flatMap(node -> sample.fresh(node.id()).stream())
            .map(Sample.Dated::report)
            .toList();
    forgotten =
        reports.stream()
            .filter(node -> node.mapVersion() <= map.version())
            .flatMap(node -> node.forgotten().stream().map(run -> new Logged(node.address(), run)))
            .filter(logged -> logged.run.heldEvents() > 0)
            .toList();
    replicas =
        reports.stream()
            .flatMap(
                node ->
                    node.replicas().stream()
                        .map(each -> new Replica(each.group(), node.address(), each.salvage())))
            .filter(replica -> replica.state.stage() != Stage.NONE)
            .toList();
    this.found = found;
    keptDisks =
        sample.unheard().stream()
            .filter(node -> node.reason().contains(SalvageState.DISK_KEPT))
            .map(ClusterStatus.Unheard::address)
            .toList();
  }

  void supersededNodes() {
    List<String> nodes = nodesOf(where(state -> state.stage() == Stage.SUPERSEDED));
    if (!nodes.isEmpty()) {
      found.add(
          Finding.acute(
                  "superseded",
                  nodes.size(),
                  "%s %s stopped serving, as a client knows of a salvage of the controller that %s missed"
                      .formatted(
                          named("node", nodes),
                          verb(nodes.size(), "has", "have"),
                          verb(nodes.size(), "it", "they")),
                  "Don't salvage again. Mend the links to the survivors of that salvage, or start them. If none is left, restart the clients and then these nodes.")
              .about(nodes));
    }
  }

  void silentSurvivors() {
    List<Replica> heirs = where(state -> !state.silent().isEmpty());
    List<String> nodes =
        heirs.stream()
            .flatMap(heir -> heir.state.silent().stream())
            .distinct()
            .map(id -> map.node(id).map(ClusterMap.Node::address).orElse(Words.id(id)))
            .toList();
    if (!heirs.isEmpty()) {
      found.add(
          Finding.acute(
                  "survivor",
                  heirs.size(),
                  "salvaged %s %s for payloads that %s may have, and may refuse puts meanwhile"
                      .formatted(
                          groupsOf(heirs),
                          verb(heirs.size(), "waits", "wait"),
                          named("node", nodes)),
                  "Start what is awaited, or mend its links. To give those payloads up, stop it and declare it lost: evbuf node declare-lost "
                      + Words.plain(String.join(" ", nodes)))
              .about(nodes));
    }
  }

  void runsLackingJudges() {
    List<Long> runs = map.runsLackingJudges().stream().map(RunRecord::run).toList();
    if (!runs.isEmpty()) {
      found.add(
          Finding.acute(
                  "judges",
                  runs.size(),
                  named("run", runs)
                      + verb(runs.size(), " refuses", " refuse")
                      + " some new events for good, as both of their judges were salvaged",
                  "Close " + named("run", runs) + ", and open a new run.")
              .about(runs));
    }
  }

  void fullHeirs() {
    List<Replica> heirs = where(state -> state.stage() == Stage.FULL);
    List<String> nodes = nodesOf(heirs);
    if (!heirs.isEmpty()) {
      found.add(
          Finding.acute(
                  "full heir",
                  heirs.size(),
                  "salvaged %s %s only one voter until %s %s room for what the other survivors hold"
                      .formatted(
                          groupsOf(heirs),
                          verb(heirs.size(), "has", "have"),
                          named("node", nodes),
                          verb(nodes.size(), "has", "have")),
                  "Get the buffer's events filtered or archived, and stop no node meanwhile.")
              .about(nodes));
    }
  }

  void uncopiedHeirs() {
    List<Replica> heirs = where(state -> state.stage() == Stage.UNCOPIED);
    if (!heirs.isEmpty()) {
      found.add(
          Finding.acute(
                  "uncopied heir",
                  heirs.size(),
                  "salvaged %s %s puts until other nodes have copies"
                      .formatted(groupsOf(heirs), verb(heirs.size(), "refuses", "refuse")),
                  "If repair doesn't end it, add a node, release the replicas that are set aside, or run evbuf node declare-lost on the nodes that are gone.")
              .about(nodesOf(heirs)));
    }
  }

  void setAside() {
    List<Replica> aside = where(state -> state.stage() == Stage.SET_ASIDE);
    List<String> nodes = nodesOf(aside);
    if (!aside.isEmpty()) {
      found.add(
          Finding.standing(
                  "set aside",
                  aside.size(),
                  "%s %s set aside events that %s may lack"
                      .formatted(
                          named("node", nodes), verb(nodes.size(), "has", "have"), groupsOf(aside)),
                  "One node at a time: stop it, run evbuf dump DIR --out FOLDER --release, and start it again. Until then those events take room, and it is no copy of those groups.")
              .about(nodes));
    }
  }

  void forgottenRuns() {
    unmapped(
        LoggedRun.InMap.MISSING,
        "forgotten run",
        "which the controller has forgotten",
        "It is restored once every group has a majority: start the nodes that are down, or run evbuf cluster salvage.");
  }

  void reusedNumbers() {
    unmapped(
        LoggedRun.InMap.OTHER_RUN,
        "reused run number",
        "from before a salvage, after which the number was used anew",
        "No read or ledger has them. One node at a time: stop it, run evbuf dump DIR --out FOLDER, and start it again.");
  }

  private void unmapped(LoggedRun.InMap how, String kind, String cause, String advice) {
    List<Logged> some = forgotten.stream().filter(logged -> logged.run.in(map) == how).toList();
    List<String> nodes = some.stream().map(Logged::node).distinct().toList();
    List<Long> runs = some.stream().map(logged -> logged.run.run()).distinct().sorted().toList();
    if (!some.isEmpty()) {
      String text =
          "%s %s events of %s, %s"
              .formatted(
                  named("node", nodes),
                  verb(nodes.size(), "holds", "hold"),
                  named("run", runs),
                  cause);
      found.add(Finding.standing(kind, runs.size(), text, advice).about(nodes));
    }
  }

  void keptDisks() {
    if (!keptDisks.isEmpty()) {
      found.add(
          Finding.standing(
                  "kept disk",
                  keptDisks.size(),
                  "%s won't rejoin, as %s data may have events that their group lacks"
                      .formatted(named("node", keptDisks), verb(keptDisks.size(), "its", "their")),
                  "Stop each such node, save its events with evbuf dump DIR --out FOLDER, and only then start it on an empty folder.")
              .about(keptDisks));
    }
  }

  /** One that runs is among the {@link #keptDisks}. */
  void shutOutNodes() {
    List<String> nodes =
        map.shutOutAddresses().stream().filter(address -> !keptDisks.contains(address)).toList();
    if (!nodes.isEmpty()) {
      found.add(
          Finding.standing(
                  "shut out",
                  nodes.size(),
                  "%s missed a salvage of the controller, and may have the only copies of events"
                      .formatted(named("node", nodes)),
                  "If a disk turns up, save its events with evbuf dump DIR --out FOLDER, and only then start the node on an empty folder. If it is gone for good, run evbuf node declare-lost on it.")
              .about(nodes));
    }
  }

  private List<Replica> where(Predicate<SalvageState> test) {
    return replicas.stream().filter(replica -> test.test(replica.state)).toList();
  }

  private static String groupsOf(List<Replica> some) {
    return named("group", some.stream().map(Replica::group).distinct().sorted().toList());
  }

  private static List<String> nodesOf(List<Replica> some) {
    return some.stream().map(Replica::node).distinct().toList();
  }
}
