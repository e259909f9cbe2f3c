package org.evbuf.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.evbuf.client.Admin;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.wire.Release;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Each step follows from what the nodes say just before it, so a second run resumes the first. */
@Command(
    name = "upgrade",
    description = {
      "Restart the nodes onto the release that is installed, zone after zone, while data flows.",
      "It stops at trouble, and resumes when run again. Until `cluster finalize` it also goes back."
    })
final class UpgradeCommand extends ClientCommand {
  @Option(
      names = "--wait",
      paramLabel = "TIME",
      converter = Values.Time.class,
      description = "How long each step may take. Default: 10m.")
  Duration wait = Duration.ofMinutes(10);

  record Upgraded(String release, List<String> restarted, boolean awaitsFinalize) {}

  private record Member(ClusterMap.Node node, Release running, Release installed) {
    boolean isDue() {
      return !running.equals(installed);
    }
  }

  @Override
  int run(EvbufClient client) throws InterruptedException {
    Admin admin = client.admin();
    List<String> restarted = new ArrayList<>();
    while (true) {
      ClusterMap map = admin.map().join();
      List<Member> members = members(admin, map);
      Release target = targetOf(members, map);
      List<String> due = zonesOf(members, Member::isDue);
      List<String> back = new ArrayList<>(zonesOf(members, member -> member.node.out()));
      back.removeAll(due);
      if (due.isEmpty() && back.isEmpty()) {
        return report(target, restarted, target.highestLevel() > map.level());
      }
      awaitSafety(admin, members.stream().allMatch(each -> target.compareTo(each.running) <= 0));
      back.forEach(zone -> admin.bringBack(zone).join());
      List<String> step = UpgradeSteps.next(admin.map().join(), due);
      List<String> addresses =
          members.stream()
              .filter(member -> member.isDue() && step.contains(member.node.zone()))
              .map(member -> member.node.address())
              .toList();
      if (!step.isEmpty()) {
        hasDone("the upgrade has begun, and resumes when it is run again");
        takeOut(admin, step);
        Output.note(
            "restarting %s onto %s, with %s to go"
                .formatted(
                    String.join(", ", step),
                    target,
                    Values.count(due.size() - step.size(), "zone")));
        restart(admin, addresses, target);
        restarted.addAll(addresses);
      }
    }
  }

  private int report(Release target, List<String> restarted, boolean awaitsFinalize) {
    String done =
        restarted.isEmpty()
            ? "every node runs %s, and none finds another release at the path that it was started by"
            : "every node now runs %s";
    output.print(
        done.formatted(target)
            + (awaitsFinalize ? ". Once all is well, run evbuf cluster finalize" : ""),
        new Upgraded(target.name(), restarted, awaitsFinalize));
    return Exit.OK;
  }

  private static List<String> zonesOf(List<Member> members, Predicate<Member> which) {
    return members.stream().filter(which).map(member -> member.node.zone()).distinct().toList();
  }

  /** A node that is out may be restarting. Any other must answer at once. */
  private List<Member> members(Admin admin, ClusterMap map) throws InterruptedException {
    List<ClusterMap.Node> nodes = map.nodes().stream().filter(node -> !node.retired()).toList();
    for (ClusterMap.Node node : nodes.stream().filter(ClusterMap.Node::out).toList()) {
      await(
          admin,
          node.address() + " is out, and has not come back",
          () -> admin.installed(node.address()).thenApply(any -> Optional.<String>empty()).join());
    }
    Map<ClusterMap.Node, CompletableFuture<Reply.Installed>> answers = new LinkedHashMap<>();
    nodes.forEach(node -> answers.put(node, admin.installed(node.address())));
    return answers.entrySet().stream()
        .map(answer -> memberOf(answer.getKey(), answer.getValue()))
        .toList();
  }

  private static Member memberOf(ClusterMap.Node node, CompletableFuture<Reply.Installed> answer) {
    try {
      return new Member(node, answer.join().running(), answer.join().installed());
    } catch (CompletionException failure) {
      EvbufException refusal = EvbufException.of(failure);
      if (refusal.answer().refusesClient()) {
        throw refusal;
      }
      throw stop(
          refusal.answer() == Answer.INVALID
              ? node.address() + ": " + refusal.detail()
              : node.address() + " doesn't answer. Start it, or declare it lost");
    }
  }

  private static Release targetOf(List<Member> members, ClusterMap map) {
    Member first = members.get(0);
    for (Member other : members) {
      if (!other.installed.equals(first.installed)) {
        throw stop(
            "%s has %s installed, but %s has %s. Install one release on all machines"
                .formatted(
                    first.node.address(), first.installed, other.node.address(), other.installed));
      }
    }
    if (!first.installed.speaks(map.nextLevel())) {
      throw stop(
          "%s is installed, which lacks the cluster's level, %d. %s"
              .formatted(
                  first.installed,
                  map.nextLevel(),
                  first.installed.highestLevel() < map.nextLevel()
                      ? "After cluster finalize there is no way back: install the running release again"
                      : "Go over to the release in between first, and finalize that"));
    } else if (map.shape().replicas() == 1 && members.stream().anyMatch(Member::isDue)) {
      throw new Failure("with one replica, any restart stops the node's groups");
    }
    return first.installed;
  }

  /** States that differ are a reason to go back, and so don't keep one from it. */
  private void awaitSafety(Admin admin, boolean goingBack) throws InterruptedException {
    RestartSafety safety = new RestartSafety(admin);
    await(
        admin,
        "no further node may be restarted",
        () -> {
          ClusterStatus status = admin.status().join();
          List<NodeReport> reports =
              status.nodes().stream()
                  .map(Reply.Heard::report)
                  .filter(node -> !NodeNames.isOutOfService(status.map(), node.address()))
                  .toList();
          for (NodeReport node : reports) {
            if (!goingBack && node.replicas().stream().anyMatch(NodeReport.Replica::differs)) {
              throw stop(
                  "replicas on %s differ from their owners. See evbuf status"
                      .formatted(node.address()));
            }
          }
          return safety
              .obstacle(status)
              .or(
                  () ->
                      reports.stream()
                          .filter(node -> node.costs().busy() != BusySignal.Cause.NONE)
                          .findAny()
                          .map(node -> "the busy signal is up"));
        });
  }

  /** They stay out for both the waits that follow. Another node's failure ends that sooner. */
  private void takeOut(Admin admin, List<String> zones) throws InterruptedException {
    for (String zone : zones) {
      admin.takeOut(zone, wait.multipliedBy(2)).join();
    }
    for (String zone : zones) {
      await(
          admin,
          "zone " + zone + " must not be restarted",
          () -> {
            if (NodeNames.inZone(admin.map().join(), zone).stream()
                .noneMatch(ClusterMap.Node::out)) {
              throw stop("zone " + zone + " is back in service, as when another node has failed");
            }
            return admin.groupsNeeding(zone).join().stream()
                .findFirst()
                .map(group -> "group " + group + " still needs it");
          });
    }
  }

  private void restart(Admin admin, List<String> addresses, Release target)
      throws InterruptedException {
    // A node may be gone before it answers, and takes the others of its server with it.
    Map<String, CompletableFuture<Void>> orders = new LinkedHashMap<>();
    addresses.forEach(address -> orders.put(address, admin.restart(address, target)));
    for (Map.Entry<String, CompletableFuture<Void>> order : orders.entrySet()) {
      String address = order.getKey();
      await(
          admin,
          "%s has not come back with %s. See its log, and that its supervisor starts it again"
              .formatted(address, target),
          () -> {
            Reply.Installed node = admin.installed(address).join();
            if (!node.installed().equals(target)) {
              throw stop("%s now has %s installed".formatted(address, node.installed()));
            } else if (node.running().equals(target)) {
              return Optional.empty();
            } else if (order.getValue().isCompletedExceptionally()) {
              order.setValue(admin.restart(address, target));
            }
            return Optional.of("it still runs " + node.running());
          });
    }
  }

  private void await(Admin admin, String complaint, Supplier<Optional<String>> obstacle)
      throws InterruptedException {
    new Formation(admin, List.of(), wait, () -> {})
        .await("the upgrade stops: " + complaint, obstacle);
  }

  private static Failure stop(String why) {
    return new Failure("the upgrade stops: " + why);
  }
}
