package org.evbuf.server.request;

import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.replica.EventReplica;
import org.jspecify.annotations.Nullable;

/**
 * Refuses calls that were meant for another cluster or another group. Answered from the state here,
 * they would report saved fragments as missing.
 */
public final class Addressing {
  private Addressing() {}

  public static boolean isForAnotherCluster(Call call, ClusterMap map) {
    return call.clusterId() != 0 && map.clusterId() != 0 && call.clusterId() != map.clusterId();
  }

  /** An empty node must not tell a client that its map is current, as if the cluster lived on. */
  public static boolean asksEmptyNodeAboutMap(Call call, ClusterMap map) {
    return map.clusterId() == 0
        && call.request() instanceof Request.FetchMap fetch
        && fetch.knownVersion() > 0
        && !fetch.equals(Request.FetchMap.GREETING);
  }

  public static Reply inNoCluster() {
    return new Reply.Busy(Answer.NO_MAJORITY, "the node has no map");
  }

  /**
   * Whether the client knows of a salvage that this node doesn't. It may still look at the node.
   */
  static boolean isOfLaterLineage(Call call, ClusterMap map) {
    return call.lineage() > map.lineage().id()
        && map.clusterId() != 0
        && !(call.request() instanceof Request.Describe);
  }

  /** The call's request. The version of an earlier lineage's map says nothing in this one. */
  static Request inLineageOf(ClusterMap map, Call call) {
    Request request = call.request();
    if (call.lineage() >= map.lineage().id() || request.equals(Request.FetchMap.GREETING)) {
      return request;
    } else if (request instanceof Request.FetchMap) {
      return new Request.FetchMap(0);
    }
    return request instanceof Request.FetchLatestMap ? new Request.FetchLatestMap(0) : request;
  }

  /**
   * Whether a stale look-up has led the client here. An address that is no node's own is an alias.
   */
  public static boolean isForAnotherNode(Call call, String ownAddress, ClusterMap map) {
    return !call.dialled().isEmpty()
        && !call.dialled().equals(ownAddress)
        && map.nodes().stream()
            .anyMatch(node -> !node.retired() && node.address().equals(call.dialled()));
  }

  public static Reply wrongNode(String ownAddress) {
    return new Reply.Busy(Answer.NO_MAJORITY, "the address leads to another node, " + ownAddress);
  }

  public static Reply wrongCluster(Call call, ClusterMap map) {
    return new Reply.Refused(
        Answer.WRONG_CLUSTER,
        "the node is in another cluster, %s, and this client began in cluster %s"
            .formatted(ClusterMap.nameOf(map.clusterId()), ClusterMap.nameOf(call.clusterId())));
  }

  /** Whether it reads, acts on or marks keys of which none can be in the replica's group. */
  static boolean isForAnotherGroup(Request.ToOwner request, EventReplica replica, ClusterMap map) {
    if (request instanceof Request.Read read) {
      return elsewhere(replica, map, read.run(), read.firstEvent(), read.lastEvent());
    } else if (request instanceof Request.MarkIncomplete mark) {
      return elsewhere(replica, map, mark.run(), mark.firstEvent(), mark.lastEvent());
    } else if (request instanceof Request.TakeBack order) {
      return elsewhere(replica, map, order.run(), order.event(), order.event());
    } else if (request instanceof Request.ClaimEvent claim) {
      return elsewhere(replica, map, claim.run(), claim.event(), claim.event());
    } else if (request instanceof Request.FindClaim find) {
      return elsewhere(replica, map, find.run(), find.event(), find.event());
    } else if (request instanceof Request.FindHolder find) {
      return elsewhere(replica, map, find.run(), find.event(), find.event());
    } else if (request instanceof Request.Act act) {
      for (Action action : act.actions()) {
        if (elsewhere(replica, map, action.run(), action.event(), action.event())) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean elsewhere(
      EventReplica replica, ClusterMap map, long run, long firstEvent, long lastEvent) {
    @Nullable RunConfig config = replica.queries().config(run);
    if (config == null) {
      RunRecord record = map.run(run).orElse(null);
      if (record == null) {
        // The run may be newer than this node's map, and then the group has nothing of it.
        return false;
      }
      config = RunConfig.of(map, record, replica.group);
    }
    return config == null || !config.mayHoldAny(firstEvent, lastEvent);
  }
}
