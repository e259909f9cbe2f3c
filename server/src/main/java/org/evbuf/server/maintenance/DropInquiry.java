package org.evbuf.server.maintenance;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.DroppedPuts;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.Fate;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.DroppedEntries;
import org.evbuf.server.replica.DroppedEntry;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Cadence;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks owners what became of this node's {@link DroppedEntries}, and keeps those within bounds. */
public final class DropInquiry {
  private static final Logger LOG = LoggerFactory.getLogger(DropInquiry.class);

  /** How long a group may lack a dropped fragment before that counts, since resends take time. */
  private static final long RESEND_MS = 10_000;

  private final ByteLimits limits;
  private final LongSupplier clockMs;
  private final Space space;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Replicas replicas;
  private final DroppedEntries dropped;

  /** Of the open entries: when an owner first answered. */
  private final Map<DroppedEntry, Long> answeredMs = new HashMap<>();

  /** Where the next round begins among the open entries, if the last had no room for all. */
  private int next;

  private DroppedPuts logged = DroppedPuts.NONE;
  private long rounds;
  private final Cadence asking = new Cadence(PeerTable.PING_MS);

  public DropInquiry(
      ByteLimits limits,
      LongSupplier clockMs,
      Space space,
      MapMachine cachedMap,
      PeerTable peers,
      Replicas replicas) {
    this.limits = limits;
    this.clockMs = clockMs;
    this.space = space;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.replicas = replicas;
    dropped = replicas.dropped;
  }

  public void tick() {
    long nowMs = clockMs.getAsLong();
    if (asking.take(nowMs)) {
      rounds++;
      dropped.fitInto(space, nowMs - RESEND_MS);
      answeredMs.keySet().removeIf(entry -> !entry.stored.retained());
      logChange();
      nextQuestions().forEach(this::ask);
    }
  }

  private void logChange() {
    DroppedPuts counts = dropped.counts();
    if (!counts.equals(logged)) {
      logged = counts;
      LOG.info(
          "Of the puts and keeps that it dropped at failovers, this node keeps {}, and could not keep {}. The cluster may lack {}",
          counts.kept(),
          counts.freed(),
          counts.missed() + counts.freedMissed());
    }
  }

  /** By group. */
  private Map<Integer, List<PeerMessage.DroppedCommand>> nextQuestions() {
    List<DroppedEntry> open = dropped.all().stream().filter(DroppedEntry::isOpen).toList();
    Map<Integer, List<PeerMessage.DroppedCommand>> questions = new LinkedHashMap<>();
    next = next < open.size() ? next : 0;
    for (long bytes = 0; next < open.size() && bytes < limits.appendMessage(); next++) {
      DroppedEntry entry = open.get(next);
      bytes += entry.stored.command.length;
      questions
          .computeIfAbsent(entry.group, first -> new ArrayList<>())
          .add(new PeerMessage.DroppedCommand(entry.stored.digest(), entry.stored.command));
    }
    return questions;
  }

  private void ask(int group, List<PeerMessage.DroppedCommand> commands) {
    PeerMessage.AskFates question = new PeerMessage.AskFates(group, commands);
    long owner = likelyOwnerOf(group);
    if (owner == peers.selfId()) {
      onQuestion(owner, question);
    } else if (peers.canSendBulk(owner)) {
      peers.sendBulk(owner, question);
    }
  }

  /** A node that has left the group hears of no owner, and tries the voters by chance. */
  private long likelyOwnerOf(int group) {
    long leader = replicas.ofEvents(group).leader();
    ClusterMap.Group mapped = cachedMap.group(group);
    if (leader != 0 || mapped == null) {
      return leader;
    }
    List<Long> voters = mapped.members().voters();
    return voters.get(Math.floorMod(HashCommon.murmurHash3(rounds), voters.size()));
  }

  public void onQuestion(long from, PeerMessage.AskFates question) {
    if (replicas.get(question.group()) instanceof EventReplica owner && owner.serving()) {
      PeerMessage.Fates answer =
          new PeerMessage.Fates(
              question.group(),
              question.commands().stream()
                  .map(
                      each ->
                          new PeerMessage.CommandFates(
                              each.digest(), Fate.ofEntry(each.command(), owner.events())))
                  .toList());
      if (from == peers.selfId()) {
        onAnswer(answer);
      } else {
        peers.send(from, answer);
      }
    }
  }

  public void onAnswer(PeerMessage.Fates answer) {
    long nowMs = clockMs.getAsLong();
    Map<Long, List<Fate>> byDigest = new HashMap<>();
    answer.commands().forEach(each -> byDigest.put(each.digest(), each.fates()));
    for (DroppedEntry entry : dropped.all()) {
      List<Fate> fates = entry.group == answer.group() ? byDigest.get(entry.stored.digest()) : null;
      if (fates != null) {
        boolean early = nowMs - answeredMs.computeIfAbsent(entry, first -> nowMs) < RESEND_MS;
        dropped.learn(
            entry,
            fates.stream().map(fate -> early && fate == Fate.ABSENT ? Fate.OPEN : fate).toList());
      }
    }
    dropped.freeShown();
  }
}
