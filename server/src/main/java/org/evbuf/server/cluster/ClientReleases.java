package org.evbuf.server.cluster;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.NodeRelease.Clients;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.wire.Release;

/** Which releases a node's gateways and other clients run. */
public final class ClientReleases {
  /** Of releases, and of each one's hosts. They go into every report. */
  private static final int MOST_NAMED = 4;

  private final Map<Release, Set<Link>> byRelease = new TreeMap<>();

  /** A forwarded link has the release of the node in between, which counts the client itself. */
  public void onCall(Link link, Call call) {
    if (!call.dialled().isEmpty() && !link.forwarded()) {
      byRelease.computeIfAbsent(link.release(), first -> new HashSet<>()).add(link);
    }
  }

  public void onClosed(Link link) {
    byRelease.values().removeIf(links -> links.remove(link) && links.isEmpty());
  }

  /** The oldest first. Hosts are named only where the release is not the node's own. */
  public List<Clients> list() {
    return byRelease.entrySet().stream()
        .map(
            same ->
                new Clients(
                    same.getKey(), same.getValue().size(), hostsOf(same.getKey(), same.getValue())))
        .limit(MOST_NAMED)
        .toList();
  }

  private static List<String> hostsOf(Release release, Set<Link> same) {
    return release.equals(Release.OWN)
        ? List.of()
        : same.stream()
            .map(link -> link.address().substring(0, Math.max(0, link.address().lastIndexOf(':'))))
            .distinct()
            .sorted()
            .limit(MOST_NAMED)
            .toList();
  }
}
