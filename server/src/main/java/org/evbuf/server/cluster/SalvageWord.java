package org.evbuf.server.cluster;

import java.util.Set;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Lineage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What clients have told a node of salvages that it missed. A sealed lineage proves one. Any other
 * is made up, unless the cluster may have had an heir that seals none. It then leaves the node in
 * doubt until every other has answered in the present lineage.
 */
final class SalvageWord {
  private static final Logger LOG = LoggerFactory.getLogger(SalvageWord.class);

  /** The first level that no release without seals can speak. */
  private static final int ALWAYS_SEALED_LEVEL = 15;

  private final LineageSeals seals;
  private long provenId;
  private @Nullable Lineage doubted;

  SalvageWord(LineageSeals seals) {
    this.seals = seals;
  }

  /** Says whether a doubt has begun. */
  boolean onLaterLineage(ClusterMap map, long id) {
    if (id <= provenId) {
      return false;
    } else if (seals.isSealed(map.clusterId(), id)) {
      provenId = id;
      LOG.warn(
          "A client knows of a salvage of the controller, so this node takes part in no group until"
              + " it hears a node that does too. If none is left, restart the clients and then this node");
    } else if (map.level() < ALWAYS_SEALED_LEVEL && !doubts(map)) {
      doubted = map.lineage();
      LOG.warn(
          "A client tells of a salvage of the controller, without proof. This node serves again once"
              + " every other has answered that there was none, or after a restart");
      return true;
    }
    return false;
  }

  boolean proves(ClusterMap map) {
    return provenId > map.lineage().id();
  }

  boolean doubts(ClusterMap map) {
    return doubted != null && doubted.equals(map.lineage());
  }

  /** Any node may have been the heir, even one that is down. */
  void onAnswers(ClusterMap map, long self, Set<String> answered) {
    if (doubts(map)
        && map.nodes().stream()
            .filter(node -> node.id() != self && !node.retired())
            .allMatch(node -> answered.contains(node.address()))) {
      doubted = null;
    }
  }
}
