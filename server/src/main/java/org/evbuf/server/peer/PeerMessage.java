package org.evbuf.server.peer;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.BusyTime;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.wire.Tag;
import org.evbuf.server.controller.GroupLosses;
import org.evbuf.server.events.DoneBlocks;
import org.evbuf.server.events.Fate;
import org.evbuf.server.events.Holding;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.rulings.RulingMessage;
import org.evbuf.server.rulings.RunPaces;
import org.evbuf.server.store.Checksums;
import org.evbuf.server.store.Room;

/** What a {@link Packet} carries. */
public sealed interface PeerMessage {
  /** A message that takes part in one group's Raft. */
  sealed interface OfGroup extends PeerMessage {
    int group();

    long term();
  }

  @Tag(1)
  record Raft(int group, RaftMessage message) implements OfGroup {
    @Override
    public long term() {
      return message.term();
    }
  }

  /**
   * An append, with its entries as the log has them: each span holds one or more, end to end.
   *
   * @param termsHash of the terms that the sender's Raft has for them, to check the bytes against
   */
  @Tag(2)
  record Entries(int group, RaftMessage.Append header, int termsHash, List<ByteBuf> spans)
      implements OfGroup {
    @Override
    public long term() {
      return header.term();
    }
  }

  /**
   * An owner asks whether a member has room for the group's state, which is now as given.
   *
   * @param voter whether the member is one
   */
  @Tag(40)
  record StateOffer(
      int group, RaftState state, boolean voter, long transfer, long heapBytes, long snapshotBytes)
      implements OfGroup {
    @Override
    public long term() {
      return state.term();
    }
  }

  @Tag(41)
  record StateAnswer(long transfer, boolean accepted) implements PeerMessage {}

  /**
   * One piece of a group's state, without payloads. The first begins with its {@link RaftState}.
   */
  @Tag(3)
  record State(int group, long term, long transfer, int piece, boolean last, byte[] items, int crc)
      implements OfGroup {
    public boolean intact() {
      return crc == Checksums.of(items);
    }
  }

  /**
   * Its answer names the same {@code request}.
   *
   * @param fingerprints one for each row, since a survivor of a salvage may hold another value
   */
  @Tag(4)
  record WantPayloads(int group, long request, Payloads.Wanted wanted, long[] fingerprints)
      implements PeerMessage {
    public FragmentTable rows() {
      return new FragmentTable(wanted.table()).withFingerprints(fingerprints);
    }
  }

  /** Those of the wanted payloads that the sender has. */
  @Tag(5)
  record HavePayloads(int group, long request, long run, Fragments fragments)
      implements PeerMessage {}

  /** The sender may have some of the wanted payloads, but can't read them just now. */
  @Tag(45)
  record WantPayloadsLater(int group, long request) implements PeerMessage {}

  /** An heir asks another survivor of its salvage what it has of these payloads. */
  @Tag(46)
  record AskIfHeld(int group, long term, long request, Payloads.Wanted wanted, long[] fingerprints)
      implements OfGroup {
    public FragmentTable rows() {
      return new FragmentTable(wanted.table()).withFingerprints(fingerprints);
    }
  }

  /** The answer, for each payload in turn. */
  @Tag(47)
  record Held(int group, long request, List<Holding> holdings) implements PeerMessage {}

  /** The command of an entry that the sender has dropped, and the digest that the entry had. */
  record DroppedCommand(long digest, byte[] command) {}

  /** Asks a group's owner what it has of these. */
  @Tag(48)
  record AskFates(int group, List<DroppedCommand> commands) implements PeerMessage {}

  record CommandFates(long digest, List<Fate> fates) {}

  @Tag(49)
  record Fates(int group, List<CommandFates> commands) implements PeerMessage {}

  /** Between a group's owner and a node that sets room aside for it. */
  sealed interface OfRoom extends PeerMessage {
    int group();
  }

  /**
   * All the room that an owner needs on the receiver. It outdates those of lower versions.
   *
   * @param kept how much it still needs of what the receiver has agreed to
   * @param lastIndex no later entry uses the rest
   * @param more what it asks for beyond that, if anything
   * @param granted whether that may come out of the last reserve
   */
  @Tag(55)
  record HoldRoom(
      int group, long term, long version, Room kept, long lastIndex, Room more, boolean granted)
      implements OfRoom {}

  @Tag(57)
  record RoomHeld(int group, long term, long version, boolean agreed) implements OfRoom {}

  /** Asks the owner for a {@link HoldRoom}. */
  @Tag(58)
  record AskRoomKept(int group) implements OfRoom {}

  /** For the owner of the group. */
  @Tag(125)
  record OfRulings(int group, RulingMessage message) implements PeerMessage {}

  /** How far runs with stand-ins have just got in the sender's groups. */
  @Tag(126)
  record Paces(List<RunPaces.Reached> runs) implements PeerMessage {}

  /** The receiver began this boot with less on its disk than it had once promised. */
  @Tag(6)
  record RolledBack(long boot) implements PeerMessage {}

  /** The receiver has been declared lost, and is never heard again. */
  @Tag(70)
  record DeclaredLost() implements PeerMessage {}

  /** What the controller is to put in its map. The sender repeats it until then. */
  sealed interface OfSalvage extends PeerMessage {}

  /** A node of an earlier lineage runs there, and has been shut out. */
  @Tag(91)
  record ShutOut(long node, String address) implements OfSalvage {}

  /** An operator has ordered this salvage. */
  @Tag(92)
  record NameHeir(int group, ClusterMap.Heir heir) implements OfSalvage {}

  /** From the controller's heir to another survivor. */
  @Tag(93)
  record SaveMap() implements PeerMessage {}

  @Tag(94)
  record MapSaved() implements PeerMessage {}

  /** From a node that has been away, to whichever is at the address. */
  @Tag(95)
  record AskIfCurrent(long number, String address) implements PeerMessage {}

  /**
   * The answer of a node that doesn't shut the asker out.
   *
   * @param sure whether the sender would know of a salvage, as it has not been away itself
   */
  @Tag(96)
  record Current(long number, String address, boolean sure, long mapVersion)
      implements PeerMessage {}

  @Tag(7)
  record WantMap(long knownVersion) implements PeerMessage {}

  @Tag(8)
  record MapCopy(byte[] encoded) implements PeerMessage {}

  /**
   * From the controller to its seeds, which may have lost their disks and so have nobody to ask.
   */
  @Tag(90)
  record Invitation(List<String> seeds) implements PeerMessage {}

  /** To a seed, with the name that it was dialled by. */
  @Tag(120)
  record WhoIs(String seed) implements PeerMessage {}

  @Tag(121)
  record IAm(String seed) implements PeerMessage {}

  /** Encoded edits of the map, oldest first. */
  @Tag(9)
  record MapEdits(List<byte[]> edits) implements PeerMessage {}

  /** For the controller. Any node answers with {@link ControllerIs}. */
  @Tag(10)
  record Report(NodeReport report) implements PeerMessage {}

  /** For the controller: the least progress of the groups that the sender owns. */
  @Tag(61)
  record BlockProgress(List<Integer> groups, List<DoneBlocks> least) implements PeerMessage {}

  /** Its answer: the same for all groups. */
  @Tag(62)
  record FinalBlocks(List<DoneBlocks> least) implements PeerMessage {}

  /** A report that goes round a failed link, and has crossed so many others on its arrival. */
  @Tag(110)
  record RelayedReport(NodeReport report, int hops) implements PeerMessage {}

  /** The controller's owner, or 0 if the sender knows of none. Only the owner takes a report. */
  @Tag(11)
  record ControllerIs(long node, String address, boolean tookReport) implements PeerMessage {}

  /**
   * A node with an untrusted disk asks the controller for leave to empty it. Passed on at most
   * twice.
   */
  @Tag(12)
  record AskToRejoin(long node, String address, List<Integer> groupsOnDisk, int hops)
      implements PeerMessage {}

  /**
   * Gives that leave, for what the disk holds of these generations. They are listed by group. It
   * holds only if the disk makes up for none of the losses.
   */
  @Tag(13)
  record Rejoin(List<Long> generations, List<GroupLosses> losses) implements PeerMessage {}

  /** The controller asks the group's owner whether it can do without a node's untrusted disk. */
  @Tag(24)
  record AskIfNeeded(int group, long generation, long node) implements PeerMessage {}

  /** The owner's answer, if it can. */
  @Tag(25)
  record NotNeeded(long node, GroupLosses losses) implements PeerMessage {}

  /** The map leaves the sender out of a group that its own log has it in. */
  @Tag(14)
  record AskIfMember(int group) implements PeerMessage {}

  /** From an owner that has committed in this term, under a membership without the receiver. */
  @Tag(15)
  record NotMember(int group, long term) implements PeerMessage {}

  /**
   * Answers a comparison. The sender distrusts that node's disk, which is its own, or has emptied
   * it.
   */
  @Tag(16)
  record Gone(long node) implements PeerMessage {}

  /** Asks the controller's owner how many groups there are. */
  @Tag(80)
  record CountGroups(long boot) implements PeerMessage {}

  /** The answer, for the asker's run with that {@code boot}. */
  @Tag(81)
  record GroupCount(long boot, int groups) implements PeerMessage {}

  /** The sender's oldest ready event has waited this long, and it could serve more workers. */
  @Tag(17)
  record Backlog(long oldestAgeMs) implements PeerMessage {}

  /** A filter failed in the group {@code agoMs} ago, on a node {@code hops} away. */
  record Sighting(long group, long agoMs, int hops) {}

  /** Filters have failed on events of these groups. */
  @Tag(56)
  record FilterFailed(List<Sighting> sightings) implements PeerMessage {}

  /** These clients keep telling the sender that they can't reach the receiver. */
  @Tag(18)
  record Unreachable(List<Long> clients) implements PeerMessage {}

  sealed interface OfReadouts extends PeerMessage {}

  /** These clients don't answer the sender, so the receiver is to ask them for their lag. */
  @Tag(19)
  record SeekReadouts(List<Long> clients) implements OfReadouts {}

  /** What one of them has answered. */
  @Tag(20)
  record ReadoutsLag(Request.TellLag answer) implements OfReadouts {}

  /**
   * What the sender knows of the cluster's busy signal.
   *
   * @param fullHops how many nodes a warning for space may still reach in a row, the sender
   *     included; 0 if there is none
   * @param fillWithin by number of hops, the fill level of the fullest node so close to the sender
   * @param uptimeMs for how long any node has run since the cluster was formed
   * @param distances nothing if they are as last sent
   */
  @Tag(30)
  record Pressure(
      int fullHops,
      int overloadedHops,
      int[] fillWithin,
      BusyTime busyTime,
      long uptimeMs,
      Optional<Distances> distances,
      List<ShareGossip.News> shares)
      implements PeerMessage {}

  /**
   * A packet that a third node passes on. See {@link PeerDetours}.
   *
   * @param missesYou the sender gets nothing straight from the receiver, on one link at least
   * @param getsYours it does get the receiver's packets, by whichever way
   */
  @Tag(66)
  record Relayed(
      long from, long to, boolean bulk, boolean missesYou, boolean getsYours, byte[] packet)
      implements PeerMessage {}

  /** Says nothing, and tests whether a link carries large packets. */
  @Tag(65)
  record Padding(byte[] zeros) implements PeerMessage {}
}
