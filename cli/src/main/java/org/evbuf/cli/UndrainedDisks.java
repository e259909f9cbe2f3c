package org.evbuf.cli;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.evbuf.client.ClusterStatus;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.SalvageState;

/**
 * The disks that a salvage may have left with the only copies of events, and of which no report
 * tells. No group counts on them, so a drain moves nothing off them.
 *
 * @param addresses those of all the nodes that the operator has named, even if they are lost
 */
record UndrainedDisks(ClusterStatus status, Set<String> addresses) {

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

  /** Only a node itself knows whether it has replicas that a salvage has outdated. */
  private List<String> silent() {
    ClusterMap map = status.map();
    if (map.groups().stream().allMatch(group -> group.heir().isEmpty())) {
      return List.of();
    }
    return unseen().stream().filter(address -> !NodeNames.isLost(map, address)).toList();
  }

  private List<String> unseen() {
    List<String> reporting = DrainCommand.up(status).stream().map(NodeReport::address).toList();
    return addresses.stream().filter(address -> !reporting.contains(address)).sorted().toList();
  }

  /** What "empty" doesn't cover. */
  String caveat() {
    return unseen().isEmpty()
        ? ""
        : ". That leaves out the disk of %s, which doesn't report. If the status has asked for a dump of it, or it missed a salvage, dump it before you empty it"
            .formatted(String.join(", ", unseen()));
  }

  /** A new controller has yet to hear from the nodes, so waiting may settle it. */
  boolean awaitReports() {
    return kept().isEmpty() && !silent().isEmpty();
  }

  void requireNone() {
    if (!kept().isEmpty()) {
      throw new Failure(
          "don't empty %s: no drain moves the events of a node that is shut out or won't rejoin, which may be the only copies. Dump them as `evbuf status` says. The drain stays ordered"
              .formatted(String.join(", ", kept())));
    } else if (!silent().isEmpty()) {
      throw new Failure(
          "don't empty %s: a node that doesn't report may have events that a salvage left behind. Start it and drain it again, or if its data is gone for good run `evbuf node declare-lost`. The drain stays ordered"
              .formatted(String.join(", ", silent())));
    }
  }
}
