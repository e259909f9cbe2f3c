package org.evbuf.protocol.net;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evbuf.protocol.ClusterMap;

/**
 * A node that refuses a link names its cluster, so that a client can tell outdated credentials from
 * a cluster that was formed anew. That is part of the reason, which is all that every version can
 * read. Nothing proves it.
 */
public final class Denials {
  /** Why a node takes no more links. It refuses no client for good. */
  public static final String CROWDED = "too many clients are connected to the node";

  private static final String IN_NONE = "; the node is in no cluster";
  private static final String IN = "; the node is in cluster ";
  private static final Pattern NAMED = Pattern.compile(IN + "(\\p{XDigit}{16})");

  private Denials() {}

  /** Takes 0 for a node that has joined none. */
  public static String naming(long clusterId, String reason) {
    return reason + (clusterId == 0 ? IN_NONE : IN + ClusterMap.nameOf(clusterId));
  }

  /** Another reason, with the cluster that this one names. */
  static String reworded(String reason, String other) {
    Matcher named = NAMED.matcher(reason);
    return other + (named.find() ? named.group() : reason.contains(IN_NONE) ? IN_NONE : "");
  }

  /** Whether the node names another cluster than this one, or doesn't say. */
  public static boolean mayBeFromAnother(long clusterId, String reason) {
    return isFromAnother(clusterId, reason) || !(reason.contains(IN) || reason.contains(IN_NONE));
  }

  /** Whether the node names another cluster than this one. */
  public static boolean isFromAnother(long clusterId, String reason) {
    Matcher named = NAMED.matcher(reason);
    return named.find() && !named.group(1).equals(ClusterMap.nameOf(clusterId));
  }
}
