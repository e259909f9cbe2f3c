package org.evbuf.monitor;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;
import static org.evbuf.monitor.Finding.acute;
import static org.evbuf.monitor.Finding.standing;
import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.duration;
import static org.evbuf.monitor.Words.named;
import static org.evbuf.monitor.Words.number;
import static org.evbuf.monitor.Words.verb;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.RunRecord;

/** What is wrong with the nodes, the groups and their space. Each method adds what it finds. */
final class ClusterFindings {
  static final int NEARLY_FULL_PERMILLE = 800;

  private static final String KEEP_NODES_UP =
      "Stop no other node until every group has its copies.";
  private static final String BRING_BACK =
      "Bring the groups' nodes back. Only if their disks are lost, run evbuf cluster salvage.";
  private static final String SALVAGE =
      "A restart won't bring lost disks back. Start the replaced nodes on their old folders if those still exist. Otherwise run evbuf cluster salvage.";
  private static final String NEW_RUN = " Meanwhile a new run would use only the other groups.";
  private static final String LOWER_LOAD = "Lower the trigger rate, or add nodes.";

  private final Summary.Facts facts;
  private final ClusterMap map;
  private final Servers servers;
  private final Traffic traffic;
  private final RoomFindings room;
  private final List<Finding> found;

  ClusterFindings(
      Summary.Facts facts,
      ClusterMap map,
      Traffic traffic,
      RoomFindings room,
      List<Finding> found) {
    this.facts = facts;
    this.map = map;
    servers = new Servers(map);
    this.traffic = traffic;
    this.room = room;
    this.found = found;
  }

  /** How many zones these nodes are in. A node without one is a zone of its own. */
  static long zones(List<Summary.Node> nodes) {
    return nodes.stream().map(n -> n.zone().isEmpty() ? n.id() : n.zone()).distinct().count();
  }

  private List<Summary.Node> nodes(Condition condition) {
    return facts.nodes().stream().filter(node -> node.condition() == condition).toList();
  }

  private static List<String> addresses(List<Summary.Node> nodes) {
    return nodes.stream().map(Summary.Node::address).toList();
  }

  private String nodesAre(List<Summary.Node> nodes) {
    List<String> addresses = addresses(nodes);
    return servers.describe(addresses) + verb(servers.shorten(addresses).size(), " is", " are");
  }

  void histories() {
    List<Summary.Diverged> diverged = facts.groups().diverged();
    List<Integer> groups =
        diverged.stream().map(Summary.Diverged::group).distinct().sorted().toList();
    List<String> nodes = diverged.stream().map(Summary.Diverged::address).distinct().toList();
    if (!groups.isEmpty()) {
      String text =
          String.format(
              "%s %s two histories after a disk was rolled back (%s %s data that the others lack)",
              named("group", groups),
              verb(groups.size(), "has", "have"),
              named("node", nodes),
              verb(nodes.size(), "keeps", "keep"));
      found.add(
          standing(
                  "histories",
                  groups.size(),
                  text,
                  "Choose one history, as \"Two histories\" in docs/recovery.md says.")
              .about(nodes));
    }
  }

  void majorities() {
    List<Integer> lost =
        facts.groups().withoutMajority().stream()
            .filter(group -> !map.groups().get(group).awaitsHeir())
            .toList();
    if (!lost.isEmpty()) {
      found.add(
          acute(
                  "majority",
                  lost.size(),
                  named("group", lost)
                      + verb(lost.size(), " lacks", " lack")
                      + " a majority"
                      + unseenPuts(),
                  (lost.stream().anyMatch(this::lostMostDisks) ? SALVAGE : BRING_BACK)
                      + (mayGoOnWithoutStopped() ? NEW_RUN : ""))
              .about(lost));
    }
    unfinishedSalvages();
    restartWaits();
  }

  /** Once the map has named an heir, the return of the group's nodes no longer starts it. */
  private void unfinishedSalvages() {
    List<Integer> groups =
        facts.groups().withoutMajority().stream()
            .filter(group -> map.groups().get(group).awaitsHeir())
            .toList();
    if (!groups.isEmpty()) {
      found.add(
          acute(
                  "unfinished salvage",
                  groups.size(),
                  "the salvage of " + named("group", groups) + " has begun, and is not finished",
                  "Start every node that still has its disk. If that doesn't end it, run evbuf cluster salvage again.")
              .about(groups));
    }
  }

  private boolean mayGoOnWithoutStopped() {
    return !facts.controller().isEmpty() && facts.groups().stoppedShare() < 1;
  }

  private void restartWaits() {
    List<Integer> waiting = facts.groups().waiting();
    List<String> up =
        facts.nodes().stream()
            .filter(node -> !node.condition().silent())
            .map(Summary.Node::address)
            .toList();
    Map<Boolean, List<String>> byUp =
        facts.groups().awaited().stream().collect(partitioningBy(up::contains));
    List<String> absent = byUp.getOrDefault(false, List.of());
    List<String> running = byUp.getOrDefault(true, List.of());
    String wait =
        waiting.isEmpty()
            ? "a group waits"
            : named("group", waiting) + verb(waiting.size(), " waits", " wait");
    if (!absent.isEmpty()) {
      found.add(
          acute(
                  "restart",
                  waiting.size(),
                  wait + " for " + servers.describe(absent) + " after a reboot or a restore",
                  "Start what is awaited on its own data, which may be the only copy. If that is gone for good: "
                      + declareLost(absent))
              .about(absent));
    } else if (!waiting.isEmpty() && running.isEmpty()) {
      found.add(
          acute(
              "restart",
              waiting.size(),
              wait + " to compare logs after a reboot or a restore",
              "If that goes on, check the network between the nodes."));
    }
    if (!running.isEmpty()) {
      found.add(
          acute(
                  "witness",
                  running.size(),
                  named("node", running)
                      + verb(running.size(), " holds", " hold")
                      + " groups up after a reboot or a restore, and can't be heard or elected",
                  "Mend the disk or the links there. Failing that, stop what holds them up, and give it up: "
                      + declareLost(running))
              .about(running));
    }
  }

  private String declareLost(List<String> nodes) {
    return servers.shorten(nodes).stream()
        .map(Words::plain)
        .collect(joining(" ", "evbuf node declare-lost ", ""));
  }

  /** Whether it would lack a majority even with all its nodes up. */
  private boolean lostMostDisks(int group) {
    return facts.groups().withoutDisks().contains(group);
  }

  void sharedZones() {
    List<Integer> groups = facts.groups().sharingZones();
    if (!groups.isEmpty()) {
      long zones =
          zones(
              facts.nodes().stream()
                  .filter(node -> !node.condition().silent())
                  .filter(node -> node.condition() != Condition.DRAINING)
                  .toList());
      found.add(
          standing(
              "zones",
              groups.size(),
              named("group", groups)
                  + verb(groups.size(), " has", " have")
                  + " two copies in one zone",
              zones < map.shape().replicas()
                  ? "Add a node in another zone, or correct a node's --zone. Stop no zone until then."
                  : "Stop no zone until the copies have been moved apart."));
    }
  }

  void refusals() {
    List<Summary.Node> full = nodes(Condition.FULL);
    long away = facts.nodes().stream().filter(node -> node.condition().silent()).count();
    double refused = facts.perSecond().refusedFragments();
    if (full.size() + away == facts.nodes().size() && !full.isEmpty()) {
      found.add(
          acute(
                  Finding.REFUSING,
                  Long.MAX_VALUE,
                  "the buffer is full and refuses new events",
                  room.makeRoom())
              .about(addresses(full)));
    } else if (!full.isEmpty()) {
      found.add(
          acute(
                  Finding.REFUSING,
                  full.size(),
                  nodesAre(full) + " full and refusing new events",
                  room.makeRoom())
              .about(addresses(full)));
    } else if (refused > 0) {
      String text = number(refused) + " fragments/s are refused ";
      // Nodes of 0.17.0 don't count as shed what they refuse before it is sent.
      boolean shed =
          2 * facts.perSecond().shedFragments() > refused
              || causeLately(facts, traffic) == BusySignal.Cause.OVERLOADED;
      found.add(
          shed
              ? acute(
                  "shedding",
                  (long) refused,
                  text + "in an overload, which sheds whole events",
                  LOWER_LOAD)
              : lackOfSpace(text));
    }
  }

  private Finding lackOfSpace(String refused) {
    for (Summary.Run run : facts.runs()) {
      Summary.Share share = run.share();
      if (share != null && share.busy() && facts.fill().permille() < NEARLY_FULL_PERMILLE) {
        return acute(
            Finding.REFUSING,
            0,
            refused + "as run " + run.run() + " has used up its share",
            room.freeShare(run, share));
      }
    }
    return acute(Finding.REFUSING, 0, refused + "for lack of space", room.makeRoom());
  }

  void busy() {
    BusySignal.Cause cause = causeLately(facts, traffic);
    int permille = facts.fill().permille();
    String level = "the buffer is " + Words.percent(permille) + " full";
    boolean nearlyFull = permille >= NEARLY_FULL_PERMILLE;
    if (!nodes(Condition.FULL).isEmpty()) {
      return;
    } else if (cause == BusySignal.Cause.FULL && nearlyFull) {
      addBusy(cause, 1000 + permille, level, room.makeRoom());
    } else if (cause == BusySignal.Cause.FULL) {
      addBusy(
          cause,
          1000 + permille,
          "the fragments that may be on their way could fill a node"
              + RoomFindings.firstQuiet(facts.runs()),
          RoomFindings.LOOK_FOR_A_STALL + room.makeRoom());
    } else if (cause == BusySignal.Cause.OVERLOADED) {
      latePuts();
    } else if (cause == BusySignal.Cause.STOPPED && map.runsLackingJudges().isEmpty()) {
      addBusy(
          cause,
          1,
          facts.groups().withoutMajority().isEmpty() && facts.groups().waiting().isEmpty()
              ? "too many groups take no puts"
              : "too many groups have no owner",
          mayGoOnWithoutStopped()
              ? goOnWithoutStopped()
              : "Only the return of those groups will lower the busy signal.");
    } else if (nearlyFull) {
      found.add(acute(Words.lower(BusySignal.Cause.FULL), permille, level, room.makeRoom()));
    }
  }

  private void latePuts() {
    List<String> late = ReadoutFindings.lateByThemselves(facts);
    String whose = late.isEmpty() ? "" : " to come from " + Words.named("readout", late);
    addBusy(
        BusySignal.Cause.OVERLOADED,
        1,
        "puts take too long" + whose + heldInReadouts(),
        late.isEmpty()
            ? LOWER_LOAD
            : "The nodes have time. Check the late readout and its network, or lower its rate.");
  }

  private String heldInReadouts() {
    Long bytes = facts.heldInReadoutsBytes();
    return bytes == null || bytes == 0
        ? ""
        : " (the readouts hold " + Words.bytes(bytes.doubleValue()) + ")";
  }

  private Stream<RunRecord> openRunsWithStoppedGroups() {
    Set<Integer> stopped = new HashSet<>(facts.groups().withoutMajority());
    stopped.addAll(facts.groups().waiting());
    return map.runTable().unclosed().stream()
        .filter(run -> run.state() == RunRecord.State.OPEN)
        .filter(run -> Arrays.stream(map.groupListOf(run)).anyMatch(stopped::contains));
  }

  /** Stand-ins take only new ranges, and a put that its writer will resend is reported nowhere. */
  private String unseenPuts() {
    return openRunsWithStoppedGroups().anyMatch(run -> run.judges().exist())
        ? ", so puts for events there fail, or wait in the readouts where no node can count them"
        : "";
  }

  /** The signal stays up while any open run has too many stopped groups. */
  private String goOnWithoutStopped() {
    List<Long> runs = openRunsWithStoppedGroups().map(RunRecord::run).toList();
    return runs.isEmpty()
        ? "The signal falls once the groups take puts again."
        : "To take data without those groups, open a new run and close "
            + named("run", runs)
            + ". The close lowers the signal, though it can't finish until the groups are back. A higher --max-stopped lowers it too, but puts for those groups then fail.";
  }

  private void addBusy(BusySignal.Cause cause, long weight, String why, String advice) {
    String key = Words.lower(cause);
    found.add(
        facts.busy().cause() == cause
            ? acute(key, weight, "the busy signal is up, as " + why, advice)
            : acute(key, 0, "the busy signal was just up (" + key + ")", advice));
  }

  /** The signal's cause now or, as it may rise and fall every second, in the last few. */
  static BusySignal.Cause causeLately(Summary.Facts facts, Traffic traffic) {
    if (facts.busy().cause() != BusySignal.Cause.NONE) {
      return facts.busy().cause();
    } else if (traffic.busyPermille(Series.SHORTEST_SPAN, Count.FULL_MS) > 0) {
      return BusySignal.Cause.FULL;
    } else if (traffic.busyPermille(Series.SHORTEST_SPAN, Count.STOPPED_MS) > 0) {
      return BusySignal.Cause.STOPPED;
    }
    return traffic.busyPermille(Series.SHORTEST_SPAN, Count.OVERLOADED_MS) > 0
        ? BusySignal.Cause.OVERLOADED
        : BusySignal.Cause.NONE;
  }

  void zonesOut() {
    Map<String, Long> untilMs = new TreeMap<>();
    map.nodes().stream()
        .filter(ClusterMap.Node::out)
        .forEach(node -> untilMs.merge(node.zone(), node.outUntilMs(), Math::min));
    untilMs.forEach(
        (zone, ms) -> {
          String name = Words.plain(zone);
          Instant until = Instant.ofEpochMilli(ms).truncatedTo(ChronoUnit.SECONDS);
          found.add(
              standing(
                  "out " + zone,
                  ms,
                  "zone " + name + " is out until " + until,
                  "Stop no other node. When its nodes are up again: evbuf zone back " + name));
        });
  }

  void nodesMissing() {
    List<Summary.Node> down = nodes(Condition.DOWN);
    if (!down.isEmpty()) {
      found.add(
          standing(
                  Finding.DOWN,
                  down.size(),
                  nodesAre(down) + " down",
                  // The order is refused unless every group can hear of it.
                  facts.controller().isEmpty() || !facts.groups().withoutMajority().isEmpty()
                      ? "Restart what is down."
                      : "Restart what is down. Only if it is gone for good: "
                          + declareLost(addresses(down)))
              .about(addresses(down)));
    }
    List<Summary.Node> incompatible = nodes(Condition.INCOMPATIBLE);
    if (!incompatible.isEmpty()) {
      found.add(
          standing(
                  "incompatible",
                  incompatible.size(),
                  nodesAre(incompatible)
                      + " refusing links ("
                      + Words.plain(incompatible.get(0).denial())
                      + ")",
                  "Give every node the cluster's credentials and version.")
              .about(addresses(incompatible)));
    }
    List<Summary.Node> cutOff = nodes(Condition.CUT_OFF);
    if (!cutOff.isEmpty()) {
      found.add(
          standing(
                  "cut off",
                  cutOff.size(),
                  nodesAre(cutOff) + " up, but not heard by the controller",
                  "If that goes on, check the network between the nodes.")
              .about(addresses(cutOff)));
    }
    boolean beyondRepair = !facts.groups().withoutDisks().isEmpty();
    List<Summary.Node> untrusted = nodes(Condition.UNTRUSTED);
    if (!untrusted.isEmpty()) {
      found.add(
          standing(
                  "untrusted",
                  untrusted.size(),
                  nodesAre(untrusted) + " back on damaged or older data",
                  beyondRepair ? SALVAGE : KEEP_NODES_UP)
              .about(addresses(untrusted)));
    }
    List<Summary.Node> replaced = nodes(Condition.REPLACED);
    if (!replaced.isEmpty()) {
      found.add(
          standing(
                  "replaced",
                  replaced.size(),
                  nodesAre(replaced)
                      + " back on "
                      + verb(replaced.size(), "an empty disk", "empty disks"),
                  beyondRepair ? SALVAGE : KEEP_NODES_UP)
              .about(addresses(replaced)));
    }
  }

  /** A slow disk delays its peers' puts, so a node with one is named rather than they. */
  void nodesSlow() {
    List<Summary.Node> slow = nodes(Condition.SLOW);
    List<Summary.Node> disks =
        slow.stream()
            .filter(
                node ->
                    Math.max(node.slowestSyncMs(), node.slowestReadMs())
                        >= NodeReport.Gauges.SLOW_SYNC_MS)
            .toList();
    Summary.Waits waits = facts.waits();
    if (!disks.isEmpty()) {
      found.add(
          standing(
                  "slow",
                  Math.max(waits.slowestSyncMs(), waits.slowestReadMs()),
                  nodesAre(disks)
                      + " slow ("
                      + Words.diskDelay(waits.slowestSyncMs(), waits.slowestReadMs())
                      + ")",
                  "Check the slow disk, or drain its node.")
              .about(addresses(disks)));
    } else if (!slow.isEmpty()) {
      found.add(
          standing(
                  "slow",
                  0,
                  nodesAre(slow) + " slow (puts take " + duration(waits.slowestPutMs()) + ")",
                  "To see where the puts wait: evbuf slow")
              .about(addresses(slow)));
    }
  }

  /** A disk that has lasted as slow is left to {@link #nodesSlow}, which has its figures. */
  void nodesUnfit() {
    Map<Fitness.Reason, List<Summary.Node>> unfit = new EnumMap<>(Fitness.Reason.class);
    for (Summary.Node node : facts.nodes()) {
      boolean disk =
          node.reason() == Fitness.Reason.SLOW_DISK || node.reason() == Fitness.Reason.HUNG_DISK;
      if (node.verdict() != Fitness.Verdict.FIT
          && !node.condition().silent()
          && !(disk && node.condition() == Condition.SLOW)) {
        unfit.computeIfAbsent(node.reason(), first -> new ArrayList<>()).add(node);
      }
    }
    unfit.forEach(
        (reason, nodes) ->
            found.add(
                standing(
                        "unfit " + reason,
                        nodes.size(),
                        nodesAre(nodes) + " unfit to own groups (" + reason.text() + ")",
                        "Fitter nodes take the groups. If it lasts, check the machine or drain its node.")
                    .about(addresses(nodes))));
  }

  void controller() {
    if (facts.controller().isEmpty()) {
      found.add(
          standing(
              "controller",
              0,
              "the controller is down, so runs can't open or close and nothing is repaired",
              lostMostDisks(ClusterMap.CONTROLLER)
                  ? SALVAGE
                  : "Bring the controller's nodes back."
                      + (facts.groups().stoppedShare() == 0
                          ? " Open runs go on without it."
                          : "")));
    }
    List<Integer> electing = facts.groups().withoutOwner();
    if (!electing.isEmpty()) {
      found.add(
          standing(
              "electing",
              electing.size(),
              named("group", electing)
                  + verb(electing.size(), " is", " are")
                  + " electing an owner",
              "If the election goes on, check the network between the nodes."));
    }
  }

  void unreadable() {
    List<Unreadable> groups = facts.groups().unreadable();
    if (!groups.isEmpty()) {
      found.add(
          standing("unreadable", groups.size(), Unreadable.describe(groups), Unreadable.ADVICE));
    }
  }

  void repair() {
    Summary.Groups groups = facts.groups();
    int few = groups.shortOfCopies();
    if (few == 0) {
      return;
    }
    int replicas = map.shape().replicas();
    String text = count(few, "group") + verb(few, " is", " are") + " short of a copy";
    long zones =
        zones(
            facts.nodes().stream()
                .filter(node -> !node.condition().silent() || node.condition() == Condition.OUT)
                .toList());
    if (groups.repairPendingBytes() > 0) {
      text += " (repair has " + repairLeft(facts) + ")";
    } else if (zones < replicas) {
      text += " (repair needs a node in another zone)";
    }
    found.add(standing("copies", few, text, KEEP_NODES_UP));
  }

  /** "2.1 GB to go, about 40 s". */
  static String repairLeft(Summary.Facts facts) {
    double bytes = (double) facts.groups().repairPendingBytes();
    double rate = facts.perSecond().repairedBytes();
    String time = rate > 0 ? ", " + Words.about(Math.round(bytes / rate)) : "";
    return Words.bytes(bytes) + " to go" + time;
  }
}
