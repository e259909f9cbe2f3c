package org.evbuf.server.core;

import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.cluster.BusyGossip;
import org.evbuf.server.cluster.ControllerClient;
import org.evbuf.server.cluster.GroupCensus;
import org.evbuf.server.cluster.ReturnCheck;
import org.evbuf.server.cluster.SeedAddresses;
import org.evbuf.server.cluster.Succession;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.maintenance.DropInquiry;
import org.evbuf.server.maintenance.PayloadRepair;
import org.evbuf.server.maintenance.Salvages;
import org.evbuf.server.maintenance.SnapshotTransfers;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.replica.PaceGossip;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.request.RequestDispatcher;

/** Passes each message from a trusted peer to the part that handles it. */
final class MessageDispatcher {
  private final MapMachine cachedMap;
  private final Replicas replicas;
  private final PayloadRepair repair;
  private final Salvages salvages;
  private final DropInquiry drops;
  private final SnapshotTransfers transfers;
  private final ControllerClient controllerClient;
  private final SeedAddresses seedAddresses;
  private final GroupCensus census;
  private final BusyGossip gossip;
  private final PaceGossip paces;
  private final ReturnCheck returnCheck;
  private final Succession succession;
  private final RequestDispatcher requests;

  MessageDispatcher(
      MapMachine cachedMap,
      Replicas replicas,
      PayloadRepair repair,
      Salvages salvages,
      DropInquiry drops,
      SnapshotTransfers transfers,
      ControllerClient controllerClient,
      SeedAddresses seedAddresses,
      GroupCensus census,
      BusyGossip gossip,
      PaceGossip paces,
      ReturnCheck returnCheck,
      Succession succession,
      RequestDispatcher requests) {
    this.cachedMap = cachedMap;
    this.replicas = replicas;
    this.repair = repair;
    this.salvages = salvages;
    this.drops = drops;
    this.transfers = transfers;
    this.controllerClient = controllerClient;
    this.seedAddresses = seedAddresses;
    this.census = census;
    this.gossip = gossip;
    this.paces = paces;
    this.returnCheck = returnCheck;
    this.succession = succession;
    this.requests = requests;
  }

  void onMessage(long from, PeerMessage message) {
    if (message instanceof PeerMessage.MapCopy copy) {
      controllerClient.onMap(from, ClusterMap.CODEC.decode(copy.encoded()));
    } else if (message instanceof PeerMessage.WantMap want) {
      controllerClient.onWantMap(from, want.knownVersion());
    } else if (message instanceof PeerMessage.Invitation invitation) {
      controllerClient.onInvitation(from, invitation);
    } else if (message instanceof PeerMessage.WhoIs question) {
      seedAddresses.onQuestion(from, question);
    } else if (message instanceof PeerMessage.IAm answer) {
      seedAddresses.onAnswer(from, answer.seed());
    } else if (message instanceof PeerMessage.AskIfCurrent question) {
      returnCheck.onQuestion(from, question);
    } else if (cachedMap.map().clusterId() == 0) {
      return;
    } else if (message instanceof PeerMessage.OfGroup ofGroup) {
      if (!returnCheck.knowsOfLaterLineage()) {
        onGroupMessage(from, ofGroup);
      }
    } else if (message instanceof PeerMessage.StateAnswer answer) {
      transfers.onAnswer(answer);
    } else if (message instanceof PeerMessage.WantPayloads want) {
      repair.onWant(from, want);
    } else if (message instanceof PeerMessage.HavePayloads have) {
      repair.onHave(from, have);
    } else if (message instanceof PeerMessage.WantPayloadsLater later) {
      repair.onPutOff(later);
    } else if (message instanceof PeerMessage.Held held) {
      salvages.onAnswer(from, held);
    } else if (message instanceof PeerMessage.AskFates question) {
      drops.onQuestion(from, question);
    } else if (message instanceof PeerMessage.Fates answer) {
      drops.onAnswer(answer);
    } else if (message instanceof PeerMessage.OfSalvage news) {
      controllerClient.onSalvageNews(news);
    } else if (message instanceof PeerMessage.SaveMap) {
      succession.onSaveMap(from);
    } else if (message instanceof PeerMessage.MapSaved) {
      succession.onMapSaved(from);
    } else if (message instanceof PeerMessage.AskIfMember ask) {
      replicas.onAskIfMember(from, ask.group());
    } else if (message instanceof PeerMessage.NotMember verdict) {
      replicas.onNotMember(verdict);
    } else if (message instanceof PeerMessage.AskIfNeeded ask) {
      controllerClient.onAskIfNeeded(from, ask);
    } else if (message instanceof PeerMessage.BlockProgress progress) {
      controllerClient.onBlockProgress(from, progress);
    } else if (message instanceof PeerMessage.FinalBlocks blocks) {
      controllerClient.onFinalBlocks(blocks);
    } else if (message instanceof PeerMessage.NotNeeded answer) {
      controllerClient.onNotNeeded(answer);
    } else if (message instanceof PeerMessage.MapEdits newer) {
      newer.edits().forEach(cachedMap::edit);
    } else if (message instanceof PeerMessage.Report report) {
      controllerClient.onReport(from, report.report());
    } else if (message instanceof PeerMessage.RelayedReport relayed) {
      controllerClient.onRelayedReport(from, relayed);
    } else if (message instanceof PeerMessage.ControllerIs hint) {
      controllerClient.onControllerIs(from, hint);
    } else if (message instanceof PeerMessage.CountGroups ask) {
      census.onAsk(from, ask);
    } else if (message instanceof PeerMessage.GroupCount count) {
      census.onCount(count);
    } else if (message instanceof PeerMessage.Pressure pressure) {
      gossip.hear(from, pressure);
    } else if (message instanceof PeerMessage.Paces news) {
      paces.hear(news);
    } else if (message instanceof PeerMessage.OfRulings ofRulings) {
      replicas.rulingRouter.onMessage(from, ofRulings);
    } else if (message instanceof PeerMessage.OfRoom ofRoom) {
      replicas.onRoomMessage(from, ofRoom);
    } else if (message instanceof PeerMessage.FilterFailed failed) {
      gossip.hear(failed);
    } else if (message instanceof PeerMessage.Backlog backlog) {
      requests.onBacklog(from, backlog);
    } else if (message instanceof PeerMessage.Unreachable report) {
      requests.onUnreachable(from, report);
    } else if (message instanceof PeerMessage.OfReadouts ofReadouts) {
      requests.onReadoutsMessage(from, ofReadouts);
    }
  }

  private void onGroupMessage(long from, PeerMessage.OfGroup message) {
    Replica replica = replicas.getOrBlank(message.group());
    if (replica.discardIfOutdated(message.term())) {
      replicas.relist();
    }
    if (message instanceof PeerMessage.Raft raft) {
      replica.step(from, raft.message());
      if (raft.message() instanceof RaftMessage.Summary summary && summary.ownersLastIndex() > 0) {
        replicas.discardIfLeftOut(replica);
      }
    } else if (message instanceof PeerMessage.Entries entries) {
      replica.onEntries(from, entries);
    } else if (message instanceof PeerMessage.StateOffer offer) {
      transfers.onOffer(from, replica, offer);
    } else if (message instanceof PeerMessage.State piece) {
      transfers.onPiece(from, piece);
    } else if (message instanceof PeerMessage.AskIfHeld ask) {
      salvages.onAsk(from, replica, ask);
    }
  }
}
