package org.evbuf.server.request;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Reply;
import org.evbuf.server.cluster.FitnessMonitor;
import org.evbuf.server.cluster.OwnershipPolicy;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.support.Cadence;

/**
 * Notices an owner that its peers can reach and most of its clients can't, which no election would
 * replace. Such clients complain to one of its neighbours, which tell the owner who they are. The
 * owner alone knows how many do reach it, so it decides whether it is unfit.
 */
public final class ReachabilityMonitor {

  /** Clients count as still dialling for this long after a link more than ever has opened. */
  private static final int DIALLING_MS = 1_000;

  /** A client's call, or its complaint, counts for so long. It repeats either well before. */
  private static final int HEARD_MS = 2_000;

  /** How long idle clients have to answer a roll call. */
  private static final int ROLL_CALL_MS = 300;

  /** Clients have little cause to call a node without groups, so it is tried again after this. */
  private static final int UNREACHABLE_MS = 600_000;

  /** By then the clients of a node that was merely slow have left their detours. */
  private static final int EXCUSED_MS = 10_000;

  /** A link speaks for one client, just as it counts for one among those that get through. */
  private record Subject(ClientSession link, long node) {}

  private record Complaint(long client, long atMs) {}

  private record Report(List<Long> clients, long atMs) {}

  private final LongSupplier clockMs;
  private final PeerTable peers;
  private final Replicas replicas;
  private final FitnessMonitor fitness;

  /** About other nodes. */
  private final Map<Subject, Complaint> complaints = new LinkedHashMap<>();

  /** About this node, by neighbour. */
  private final Map<Long, Report> reports = new HashMap<>();

  private final Cadence looks = new Cadence(Cadence.RESEND_MS);
  private long excusedUntilMs = Long.MIN_VALUE;
  private long rollCalledMs = Long.MIN_VALUE / 2;
  private int mostSessions;
  private long unreachableUntilMs = Long.MIN_VALUE;

  /** How many it had when it was last found unreachable, with those that were cut off. */
  private long allClients;

  public ReachabilityMonitor(
      LongSupplier clockMs,
      PeerTable peers,
      Replicas replicas,
      FitnessMonitor fitness,
      OwnershipPolicy ownership) {
    this.clockMs = clockMs;
    this.peers = peers;
    this.replicas = replicas;
    this.fitness = fitness;
    ownership.prefer(reports::containsKey);
  }

  /** The client keeps failing to reach a node that this one hears. */
  void onComplaint(ClientSession link, long client, long node) {
    complaints.put(new Subject(link, node), new Complaint(client, clockMs.getAsLong()));
  }

  void onReport(long neighbour, PeerMessage.Unreachable report) {
    reports.put(neighbour, new Report(report.clients(), clockMs.getAsLong()));
  }

  void tick(Collection<ClientSession> sessions) {
    if (!looks.takeTick()) {
      return;
    }
    long nowMs = clockMs.getAsLong();
    long heard = 0;
    // One that has found a detour complains no more.
    long detoured = 0;
    for (ClientSession session : sessions) {
      session.sampleActivity(nowMs);
      if (session.activeSince(nowMs - HEARD_MS)) {
        heard += session.forwarded() ? 0 : 1;
        detoured += session.forwarded() && session.hasPut ? 1 : 0;
      }
    }
    if (sessions.size() > mostSessions) {
      // Clients are still getting through, as when hundreds of them dial a node that has restarted.
      mostSessions = sessions.size();
      excusedUntilMs = Math.max(excusedUntilMs, nowMs + DIALLING_MS);
    }
    if (peers.ownFitness().needsRelief()) {
      excusedUntilMs = nowMs + EXCUSED_MS;
    }
    tellOwners(nowMs);
    reports.values().removeIf(report -> nowMs - report.atMs > HEARD_MS);
    long complaining =
        replicas.leading().isEmpty()
            ? 0
            : reports.values().stream().flatMap(each -> each.clients.stream()).distinct().count();
    long cutOff = Math.max(complaining, detoured);
    // One client alone may be at fault itself, and has its detour.
    if (cutOff > 1 && cutOff > heard) {
      if (hasCalledRoll(sessions, nowMs) && nowMs >= excusedUntilMs) {
        // Complaints die away once the groups have left.
        allClients = Math.max(heard + cutOff, nowMs < unreachableUntilMs ? allClients : 0);
        unreachableUntilMs = nowMs + UNREACHABLE_MS;
      }
    } else if (heard >= allClients) {
      unreachableUntilMs = Long.MIN_VALUE;
    }
    fitness.setUnreachable(nowMs < unreachableUntilMs);
  }

  private void tellOwners(long nowMs) {
    complaints.keySet().removeIf(subject -> subject.link.closed());
    complaints.values().removeIf(complaint -> nowMs - complaint.atMs > HEARD_MS);
    Map<Long, List<Long>> clientsByOwner = new TreeMap<>();
    complaints.forEach(
        (subject, complaint) ->
            clientsByOwner
                .computeIfAbsent(subject.node, first -> new ArrayList<>())
                .add(complaint.client));
    clientsByOwner.forEach(
        (owner, clients) -> peers.send(owner, new PeerMessage.Unreachable(clients)));
  }

  /** Calls it if need be. Whoever answers counts as heard for as long as this says yes. */
  private boolean hasCalledRoll(Collection<ClientSession> sessions, long nowMs) {
    if (nowMs - rollCalledMs > HEARD_MS) {
      rollCalledMs = nowMs;
      sessions.stream()
          .filter(each -> !each.forwarded())
          .forEach(each -> each.announce(new Reply.RollCall()));
    }
    return nowMs - rollCalledMs >= ROLL_CALL_MS;
  }
}
