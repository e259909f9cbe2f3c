package org.evbuf.monitor;

import java.util.List;
import java.util.Optional;
import org.evbuf.client.ClusterStatus;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ClusterRoom;
import org.evbuf.protocol.NodeReport;

/**
 * Room that no placement can fill, because no two copies share a zone. A site may be built that
 * way, so it is no {@link Finding}, and doesn't make the cluster degraded.
 *
 * @param lostPermille of all the nodes' room
 * @param limiting the zones that fill first
 */
public record UnevenZones(int lostPermille, List<String> limiting, String text) {
  /** Whole replicas alone can cost nearly this much. */
  private static final double LEAST_LOSS = 0.05;

  public static Optional<UnevenZones> of(ClusterStatus status) {
    return of(Sample.of(status, 0));
  }

  /** Says nothing while a node is silent, since its room is unknown. */
  static Optional<UnevenZones> of(Sample sample) {
    List<ClusterMap.Node> staying =
        sample.map().nodes().stream().filter(ClusterMap.Node::inService).toList();
    List<NodeReport> reports =
        staying.stream()
            .flatMap(node -> sample.fresh(node.id()).stream())
            .map(Sample.Dated::report)
            .toList();
    ClusterRoom room = new ClusterRoom(reports, sample.map().shape().replicas());
    double lost = room.shareLostToZones();
    List<String> limiting = room.limitingZones();
    if (reports.size() < staying.size() || limiting.isEmpty() || lost < LEAST_LOSS) {
      return Optional.empty();
    }
    String text =
        "The zones are uneven, so %s of the nodes' room can't be used. Add room in %s, or in a new zone."
            .formatted(Words.share(lost), Words.named("zone", limiting));
    return Optional.of(new UnevenZones((int) Math.round(1000 * lost), limiting, text));
  }
}
