package org.evbuf.server.maintenance;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.SalvageState;
import org.evbuf.protocol.SalvageState.Stage;
import org.evbuf.server.config.DumpReceipt;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Holding;
import org.evbuf.server.events.PayloadKey;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.PayloadHolders;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.StoreSizes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in what follows a salvage: as its heir, as another survivor, or as a latecomer. */
public final class Salvages {
  private static final Logger LOG = LoggerFactory.getLogger(Salvages.class);

  private final StoreSizes sizes;
  private final Space space;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Replicas replicas;

  // By group.
  private final Map<Integer, SurvivorPoll> polls = new HashMap<>();
  private final Map<Integer, Long> endedInTerm = new HashMap<>();
  private final Map<Integer, Long> dumpedFingerprints = new HashMap<>();
  private long lastRequest;

  /** Requests are numbered from {@code boot}, so that no answer to an earlier boot fits one. */
  public Salvages(
      long boot,
      DumpReceipt receipt,
      StoreSizes sizes,
      Space space,
      MapMachine cachedMap,
      PeerTable peers,
      Replicas replicas) {
    lastRequest = boot;
    this.sizes = sizes;
    this.space = space;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.replicas = replicas;
    receipt.replicas().forEach(each -> dumpedFingerprints.put(each.group(), each.fingerprint()));
    forgetDumpsOfCurrentReplicas();
  }

  /** Should one be set aside later, that takes a dump of its own. */
  private void forgetDumpsOfCurrentReplicas() {
    dumpedFingerprints
        .keySet()
        .removeIf(group -> !(replicas.get(group) instanceof EventReplica own && own.outdated()));
  }

  /** {@code superseded} says that the node knows of a later lineage than its own. */
  public void tick(boolean superseded) {
    forgetDumpsOfCurrentReplicas();
    polls.values().removeIf(poll -> !poll.owner.lasts() || !poll.owner.replica.gathering());
    for (EventReplica replica : replicas.ofEvents()) {
      if (replica.outdated()) {
        tickOutdated(replica);
      } else if (superseded) {
        replica.setSalvageState(new SalvageState(Stage.SUPERSEDED, List.of(), 0));
      } else {
        OwnerState owner =
            replica.events().lastSalvage().open() ? replicas.ownerState(replica) : null;
        replica.setSalvageState(owner == null ? SalvageState.NONE : tickHeir(owner));
        if (owner != null) {
          endIfWhole(owner);
        }
      }
    }
  }

  private SalvageState tickHeir(OwnerState owner) {
    if (owner.replica.gathering()) {
      return gather(owner);
    }
    return owner.replica.takesPuts()
        ? SalvageState.NONE
        : new SalvageState(Stage.UNCOPIED, List.of(), 0);
  }

  private SalvageState gather(OwnerState owner) {
    SurvivorPoll poll =
        polls.computeIfAbsent(
            owner.replica.group,
            group -> new SurvivorPoll(owner, peers, () -> ++lastRequest, sizes.stepEvents()));
    poll.tick();
    boolean fits = space.fitsCopies(owner.replica.payloads().lackingBytes(), true);
    return new SalvageState(fits ? Stage.GATHERING : Stage.FULL, poll.silent(), 0);
  }

  /** The new voters have then fetched, and so checked, every payload. */
  private void endIfWhole(OwnerState owner) {
    EventReplica replica = owner.replica;
    List<Long> voters = replica.committedMembers().voters();
    PayloadHolders holders = Objects.requireNonNull(replica.leadership()).holders();
    if (voters.size() >= cachedMap.map().shape().replicas()
        && !replica.gathering()
        && voters.stream().allMatch(holders::filled)
        && owner.takesCommand()
        && endedInTerm.getOrDefault(replica.group, 0L) != replica.term()) {
      endedInTerm.put(replica.group, replica.term());
      owner.propose(new Command.EndSalvage(), reply -> {});
    }
  }

  private void tickOutdated(EventReplica replica) {
    if (!replica.isSetAside() && isNoMember(replica)) {
      replica.setAside();
    }
    Long fingerprint = replica.isSetAside() ? dumpedFingerprints.remove(replica.group) : null;
    if (fingerprint != null) {
      replica.discardIfDumped(fingerprint);
      replicas.relist();
      LOG.info(
          "This node's replica of group {} was set aside, and {}",
          replica.group,
          replica.outdated() ? "has changed since its last dump" : "is freed by its dump");
    }
  }

  private boolean isNoMember(EventReplica replica) {
    ClusterMap.Group group = cachedMap.group(replica.group);
    return group == null
        || (Generation.ofIndex(group.members().index()) >= Generation.ofTerm(replica.term())
            && !group.members().includes(peers.selfId()));
  }

  public void onAsk(long heir, Replica replica, PeerMessage.AskIfHeld ask) {
    if (replica instanceof EventReplica survivor) {
      List<Holding> holdings =
          PayloadKey.ofRows(ask.wanted().run(), ask.rows()).stream()
              .map(survivor.queries()::holding)
              .toList();
      peers.sendBulk(heir, new PeerMessage.Held(ask.group(), ask.request(), holdings));
    }
  }

  public void onAnswer(long survivor, PeerMessage.Held answer) {
    SurvivorPoll poll = polls.get(answer.group());
    if (poll != null) {
      poll.onAnswer(survivor, answer);
    }
  }
}
