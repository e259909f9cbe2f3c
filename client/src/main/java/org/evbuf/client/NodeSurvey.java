package org.evbuf.client;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;

/**
 * What the nodes say themselves.
 *
 * @param reports one for each node of the cluster that answered
 * @param unreached the addresses of nodes that gave no answer, though others have just heard them
 * @param refusals what each node has said that runs but gave no report, as when it is starting or
 *     has another release. Nothing is salvaged while there is one
 */
public record NodeSurvey(
    ClusterMap map, List<NodeReport> reports, List<String> unreached, List<String> refusals) {
  /** Of nodes that all report or are silent. */
  public NodeSurvey(ClusterMap map, List<NodeReport> reports, List<String> unreached) {
    this(map, reports, unreached, List.of());
  }

  /** Throws {@code NO_MAJORITY} if a node whose copies are unknown is known to run. */
  public void requireNoRefusals() {
    if (!refusals.isEmpty()) {
      throw new EvbufException(
          Answer.NO_MAJORITY,
          "a node that runs may have the best copies, and %d gave no report, so nothing was done (%s)"
              .formatted(refusals.size(), refusals.get(0)));
    }
  }
}
