package org.evbuf.client;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;

/**
 * What the nodes say themselves.
 *
 * @param reports one for each node of the cluster that answered
 * @param unreached the addresses of nodes that gave no answer, though others have just heard them
 */
public record NodeSurvey(ClusterMap map, List<NodeReport> reports, List<String> unreached) {}
