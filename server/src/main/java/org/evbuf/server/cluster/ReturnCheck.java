package org.evbuf.server.cluster;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.PeerLinks;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.support.Cadence;

/**
 * A node that has been away asks the others before it serves, as a salvage may have gone on without
 * it. It has been away if it has just started, has been paused, or has heard nobody for a while.
 *
 * <p>One node that has not been away can speak for all. Otherwise it waits for every node and seed
 * that doesn't refuse the link. The wait has a bound, since a silent survivor looks just like a
 * minority that has died. journal/decisions/salvage-fence.md has the proof.
 */
public final class ReturnCheck {
  /** A salvage is refused while some node has heard the absent more lately than this. */
  private static final long AWAY_MS = 2_000;

  /** With an election, this still fits a call's default deadline. */
  private static final long PATIENCE_MS = 3_000;

  /** The first round nearly always settles it, so a large cluster is spared the links. */
  private static final int MORE_EACH_ROUND = 8;

  private final List<String> seeds;
  private final LongSupplier clockMs;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final PeerLinks links;
  private final Replicas replicas;
  private final SalvageWord clientsWord;

  private final Set<String> answered = new HashSet<>();
  private final Cadence rounds = new Cadence(Cadence.RESEND_MS);
  private List<String> roll = List.of();
  private boolean open;
  private long number;
  private int called;
  private boolean vouchedFor;
  private long newestVersion;
  private long beganMs;

  private long patientUntilMs;
  private long awakeMs;
  private long heardMs;

  /** Calls are numbered from {@code boot}, so that no answer to an earlier boot fits one. */
  public ReturnCheck(
      long boot,
      List<String> seeds,
      LongSupplier clockMs,
      MapMachine cachedMap,
      PeerTable peers,
      PeerLinks links,
      Replicas replicas,
      LineageSeals seals) {
    number = boot;
    this.seeds = seeds;
    this.clockMs = clockMs;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.links = links;
    this.replicas = replicas;
    clientsWord = new SalvageWord(seals);
    awakeMs = clockMs.getAsLong();
    heardMs = awakeMs;
    begin();
  }

  /** Whether the node must not serve yet. After a pause, calls are read before the first tick. */
  public boolean underWay() {
    long nowMs = clockMs.getAsLong();
    if (nowMs - awakeMs >= AWAY_MS) {
      begin();
    }
    awakeMs = nowMs;
    return open || knowsOfLaterLineage();
  }

  /** A cut may be of any length, so the node asks as the cut ends. */
  public void onHeard(long node) {
    long nowMs = clockMs.getAsLong();
    if (nowMs - heardMs >= AWAY_MS && cachedMap.hasNode(node) && nowMs - beganMs >= AWAY_MS) {
      begin();
    }
    heardMs = nowMs;
  }

  /** The answers then bring either the new map, or word that this node is shut out. */
  public void onLaterLineage() {
    if (!open) {
      begin();
    }
  }

  /** If the word counts, no patience ends the wait. */
  public void onClientOfLaterLineage(long lineage) {
    if (clientsWord.onLaterLineage(cachedMap.map(), lineage)) {
      begin();
    }
  }

  private boolean inDoubt() {
    return clientsWord.doubts(cachedMap.map());
  }

  /** It then leaves its groups, so that the busy signal and the status show them as stopped. */
  public boolean knowsOfLaterLineage() {
    return clientsWord.proves(cachedMap.map()) || (!open && inDoubt());
  }

  private void begin() {
    ClusterMap map = cachedMap.map();
    open = map.clusterId() != 0;
    number++;
    roll =
        Stream.of(
                replicas.neighbours().stream().map(peers::addressOf),
                seeds.stream(),
                map.nodes().stream()
                    .filter(node -> node.id() != peers.selfId())
                    .map(ClusterMap.Node::address))
            .flatMap(addresses -> addresses)
            .filter(
                address -> !address.isEmpty() && !address.equals(peers.addressOf(peers.selfId())))
            .distinct()
            .toList();
    answered.clear();
    called = inDoubt() ? roll.size() : 0;
    vouchedFor = false;
    newestVersion = 0;
    beganMs = clockMs.getAsLong();
    rounds.hasten();
    patientUntilMs = Long.MAX_VALUE;
  }

  public void tick() {
    if (!underWay()) {
      return;
    }
    long nowMs = clockMs.getAsLong();
    endIfSettled();
    open &= nowMs < patientUntilMs;
    if ((open || inDoubt()) && rounds.take(nowMs)) {
      called = Math.min(roll.size(), called + (vouchedFor ? 0 : MORE_EACH_ROUND));
      if (vouchedFor || called == roll.size()) {
        patientUntilMs = Math.min(patientUntilMs, nowMs + PATIENCE_MS);
      }
      for (String address : roll.subList(0, called)) {
        if (!answered.contains(address)) {
          peers.sendNow(0, address, false, List.of(new PeerMessage.AskIfCurrent(number, address)));
        }
      }
    }
  }

  public void onQuestion(long from, PeerMessage.AskIfCurrent question) {
    ClusterMap map = cachedMap.map();
    boolean sure = !underWay() && map.clusterId() != 0;
    PeerMessage.Current answer =
        new PeerMessage.Current(question.number(), question.address(), sure, map.version());
    if (from == peers.selfId()) {
      onAnswer(answer);
    } else {
      peers.send(from, answer);
    }
  }

  public void onAnswer(PeerMessage.Current answer) {
    if (underWay() && answer.number() == number) {
      answered.add(answer.address());
      vouchedFor |= answer.sure();
      newestVersion = Math.max(newestVersion, answer.mapVersion());
      endIfSettled();
    }
  }

  /** A newer map may show that one of this node's groups was salvaged. */
  private void endIfSettled() {
    clientsWord.onAnswers(cachedMap.map(), peers.selfId(), answered);
    open &=
        inDoubt()
            || cachedMap.map().version() < newestVersion
            || !(vouchedFor || roll.stream().allMatch(this::hasNoMoreToSay));
  }

  private boolean hasNoMoreToSay(String address) {
    return answered.contains(address) || links.refusedSince(address, beganMs);
  }
}
