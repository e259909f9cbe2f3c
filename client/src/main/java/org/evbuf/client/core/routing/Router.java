package org.evbuf.client.core.routing;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;

/** The sender for each group that the client has used. */
public final class Router {
  public final Holders holders = new Holders();

  private final ClientContext context;
  private final ConnectionPool connections;
  private final MapRefresher maps;
  private final DialPacer pacer;
  private final Map<Integer, GroupSender> senders = new LinkedHashMap<>();

  /** The senders of stopped groups, and some of groups that have recovered since. */
  private final Set<GroupSender> stopped = new LinkedHashSet<>();

  public Router(ClientContext context, ConnectionPool connections, MapRefresher maps) {
    this.context = context;
    this.connections = connections;
    this.maps = maps;
    pacer = new DialPacer(context, connections, maps);
    // A sweep reaches only the senders that have calls waiting, which are few of the thousands.
    connections.onChange(context.deadlines::sweepSoon);
    connections.onAnnouncement(this::onAnnouncement);
  }

  /** The sender for a group. A new one starts with the owner that the map prefers. */
  public GroupSender to(int group) {
    GroupSender sender = senders.get(group);
    if (sender != null) {
      return sender;
    }
    List<String> replicas = maps.replicasOf(group);
    return open(
        group, connections.at((replicas.isEmpty() ? context.options.seeds() : replicas).get(0)));
  }

  /** A client that puts will soon need every node. */
  public void dialAhead() {
    pacer.dialAhead();
  }

  /** Any node that is linked and seems to work, so that clients spread out. It dials none. */
  public Optional<NodeConnection> linkedNode() {
    List<String> addresses = maps.mapIndex().addresses;
    int first = context.random.nextInt(Math.max(1, addresses.size()));
    return IntStream.range(first, first + addresses.size())
        .mapToObj(place -> connections.at(addresses.get(place % addresses.size())))
        .filter(node -> node.linked() && node.usable() && !node.seemsFrozen())
        .findFirst();
  }

  /** 0 until a map is known. Any thread may ask. */
  public int nodeCount() {
    return maps.mapIndex().addresses.size();
  }

  /** The node has just served the group, which our map may not have yet. */
  public void servedBy(NodeConnection owner, int group) {
    GroupSender sender = senders.containsKey(group) ? to(group) : open(group, owner);
    sender.locator.servedBy(owner);
  }

  private void onAnnouncement(NodeConnection node, Reply.Announcement news) {
    if (news instanceof Reply.Owns owns) {
      to(owns.group()).locator.onAnnouncement(node, owns, context.nowMs());
    } else if (news instanceof Reply.Forecast forecast) {
      holders.expect(forecast);
    }
  }

  public <T> CompletableFuture<T> ask(int group, SingleCall<T> call) {
    to(group).submit(call);
    return call.result;
  }

  /** Ends all puts that wait for stopped groups. */
  public void giveUpStopped() {
    stoppedSenders().forEach(sender -> sender.giveUp(PayloadCall.class::isInstance));
  }

  /** Ends the oldest of them in one node's queue, until that holds no more than so many bytes. */
  public void giveUpStopped(NodeConnection node, long mostBytes) {
    for (GroupSender sender : stoppedSenders()) {
      if (sender.locator.owner().equals(node)) {
        sender.giveUp(call -> node.queuedPutBytes > mostBytes && call instanceof PayloadCall);
      }
    }
  }

  private List<GroupSender> stoppedSenders() {
    stopped.removeIf(sender -> !sender.outage.isStopped());
    return List.copyOf(stopped);
  }

  private GroupSender open(int group, NodeConnection guess) {
    GroupSender sender =
        new GroupSender(
            context,
            connections,
            onFound ->
                new OwnerLocator(
                    group, guess, context.timeoutMs(), connections, maps, pacer, onFound),
            group,
            stopped);
    senders.put(group, sender);
    return sender;
  }

  /** Whether a salvage has silenced any of the run's judges. If none is known, it looks again. */
  public boolean lacksJudges(long run) {
    ClusterMap map = maps.mapIndex().map;
    if (map.run(run).filter(record -> !map.silencedSlots(record).isEmpty()).isPresent()) {
      return true;
    }
    maps.suspectStale();
    return false;
  }
}
