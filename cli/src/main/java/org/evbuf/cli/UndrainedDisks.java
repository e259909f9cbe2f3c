package org.evbuf.cli;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.evbuf.client.ClusterStatus;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.SalvageState;

/**
 * The disks that may have the only copies of events, and of which no report says so. No group
 * counts on them, so a drain moves nothing off them.
 *
 * @param addresses those of all the nodes that the operator has named, even if they are lost
 * @param accepted those whose disks the operator has answered for
 */
record UndrainedDisks(ClusterStatus status, Set<String> addresses, Set<String> accepted) {
  /** Those that are shut out, or won't rejoin. */
  private List<String> kept() {
    return Stream.concat(
            status.map().shutOutAddresses().stream(),
            status.unheard().stream()
                .filter(node -> node.reason().contains(SalvageState.DISK_KEPT))
                .map(ClusterStatus.Unheard::address))
        .filter(addresses::contains)
        .distinct()
        .toList();
  }

  /** Only a node itself knows whether it has another history, or what a salvage left behind. */
  List<String> unseen() {
    List<String> reporting = DrainCommand.up(status).stream().map(NodeReport::address).toList();
    return addresses.stream().filter(address -> !reporting.contains(address)).sorted().toList();
  }

  private List<String> unanswered() {
    return unseen().stream().filter(address -> !accepted.contains(address)).toList();
  }

  /** Those with puts that the cluster may yet turn out to lack: dropped, or still in a log. */
  private List<String> undecided() {
    return DrainCommand.up(status).stream()
        .filter(node -> node.dropped().undecided() > 0 || hasLogOfEvents(node))
        .map(NodeReport::address)
        .filter(addresses::contains)
        .toList();
  }

  private static boolean hasLogOfEvents(NodeReport node) {
    return node.replicas().stream()
        .anyMatch(replica -> replica.group() != ClusterMap.CONTROLLER && replica.lastIndex() > 0);
  }

  /** What "empty" doesn't cover. */
  String caveat() {
    return unseen().isEmpty()
        ? ""
        : ". That leaves out the disk of %s, which doesn't report"
            .formatted(String.join(", ", unseen()));
  }

  /** Waiting may settle it: a new controller has yet to hear from nodes, and resends take time. */
  boolean awaitReports() {
    return kept().isEmpty()
        && (!undecided().isEmpty()
            || unanswered().stream().anyMatch(address -> !NodeNames.isLost(status.map(), address)));
  }

  void requireNone() {
    if (!kept().isEmpty()) {
      throw new Failure(
          "don't empty %s: no drain moves the events of a node that is shut out or won't rejoin, which may be the only copies. Dump them as `evbuf status` says. The drain stays ordered"
              .formatted(String.join(", ", kept())));
    } else if (!unanswered().isEmpty()) {
      throw new Failure(
          "don't empty %s: no group needs it, but a node that doesn't report may have events that the cluster lacks, from before a salvage or of another history. Start it and drain it again. Or, once its folder is dumped or gone for good, add `--accept-unseen %s`. The drain stays ordered"
              .formatted(String.join(", ", unanswered()), String.join(",", unanswered())));
    } else if (!undecided().isEmpty()) {
      throw new Failure(
          "don't empty %s: the cluster has yet to show that it has all the puts and keeps that are left there. Drain it again later, or stop it and run `evbuf dump DIR --out FOLDER`. The drain stays ordered"
              .formatted(String.join(", ", undecided())));
    }
  }
}
