package org.evbuf.server.peer;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Envelope;
import org.evbuf.protocol.wire.Leveled;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.support.RoomForRuns;

/**
 * A frame between nodes. Each stands alone, so any may be lost, repeated or reordered.
 *
 * @param level the sender's. Nothing that the packet carries has a higher one
 * @param lineage the id of that of the sender's map
 * @param to 0 for whichever node is at the address
 * @param sequence the sender's durable sequence, which covers every promise that the packet makes
 * @param yourBoot the receiver's boot, as the sender last saw and accepted it
 * @param yourSequence the highest that the sender has heard from that boot
 */
public record Packet(
    int level,
    Sender from,
    long clusterId,
    long lineage,
    long to,
    long sequence,
    long yourBoot,
    long yourSequence,
    NodeHealth health,
    Work work,
    List<PeerMessage> messages)
    implements Leveled, Envelope {
  public static final Codec<Packet> CODEC = Codec.ofUnit(Packet.class);

  /** At the release's lowest level. */
  public Packet(
      Sender from,
      long clusterId,
      long lineage,
      long to,
      long sequence,
      long yourBoot,
      long yourSequence,
      NodeHealth health,
      Work work,
      List<PeerMessage> messages) {
    this(
        Release.OWN.lowestLevel(),
        from,
        clusterId,
        lineage,
        to,
        sequence,
        yourBoot,
        yourSequence,
        health,
        work,
        messages);
  }

  /** Of a node that does no work for any group. */
  public Packet(
      Sender from,
      long clusterId,
      long lineage,
      long to,
      long sequence,
      long yourBoot,
      NodeHealth health,
      List<PeerMessage> messages) {
    this(from, clusterId, lineage, to, sequence, yourBoot, 0, health, Work.NONE, messages);
  }

  public Packet with(List<PeerMessage> others) {
    return new Packet(
        level,
        from,
        clusterId,
        lineage,
        to,
        sequence,
        yourBoot,
        yourSequence,
        health,
        work,
        others);
  }

  @Override
  public List<?> contents() {
    List<Object> contents = new ArrayList<>(messages.size());
    for (PeerMessage message : messages) {
      contents.add(message instanceof PeerMessage.Raft raft ? raft.message() : message);
    }
    return contents;
  }

  /** Whether the sender waits for the receiver's word on a log. */
  public boolean asksToCompare() {
    return messages.stream()
        .anyMatch(
            message ->
                message instanceof PeerMessage.Raft raft
                    && raft.message() instanceof RaftMessage.Compare);
  }

  /** Whether it is of the kind that travels apart from heartbeats and votes. */
  public boolean isBulk() {
    PeerMessage first = messages.isEmpty() ? null : messages.get(0);
    return first instanceof PeerMessage.Entries
        || first instanceof PeerMessage.State
        || first instanceof PeerMessage.HavePayloads
        || first instanceof PeerMessage.Held
        || first instanceof PeerMessage.AskFates
        || (first instanceof PeerMessage.Relayed relayed && relayed.bulk())
        || first instanceof PeerMessage.WantPayloadsLater;
  }

  /**
   * What shows that the sender's links work, which its being heard doesn't.
   *
   * @param onDataLink which link carries this packet
   * @param controlPackets how many the sender has had on the receiver's control link
   * @param dataPackets likewise, on its data link
   * @param dataLinkStalled what the sender puts on its own data link doesn't reach the receiver
   * @param wantsLargeProbes a peer has said that of the sender, which so asks the others to try
   * @param hopsToController how many links the sender's reports cross, or {@link #NO_WAY}
   */
  public record Work(
      boolean onDataLink,
      int controlPackets,
      int dataPackets,
      boolean dataLinkStalled,
      Timing timing,
      boolean wantsLargeProbes,
      RoomForRuns roomForRuns,
      int hopsToController) {
    public static final int NO_WAY = Integer.MAX_VALUE;

    static final Work NONE =
        new Work(false, 0, 0, false, Timing.NONE, false, RoomForRuns.ENOUGH, NO_WAY);
  }

  /**
   * What shows how quick the links between two nodes are.
   *
   * @param sentMs by the sender's clock
   * @param yourWayMs how long the receiver's last packet on its control link took, plus the
   *     difference of their clocks. That cancels out in the sum of both ways
   * @param dataTransitMs how long the last packet on the receiver's data link was held up
   * @param dataBytesPerS the rate that this link has lately shown
   */
  public record Timing(long sentMs, long yourWayMs, int dataTransitMs, int dataBytesPerS) {
    static final long UNTIMED = Long.MIN_VALUE;
    static final Timing NONE = new Timing(0, UNTIMED, 0, 0);
  }

  /**
   * One run of a node's process.
   *
   * @param boot chosen at random at each start
   * @param startSequence the sequence that its disk had at that start
   */
  public record Sender(long id, String address, long boot, long startSequence) {}
}
