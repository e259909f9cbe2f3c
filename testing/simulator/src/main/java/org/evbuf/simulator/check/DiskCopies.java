package org.evbuf.simulator.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.evbuf.protocol.Membership;
import org.evbuf.server.events.PayloadPlace;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.store.DamagedDiskException;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.store.Superblock;
import org.evbuf.server.store.UnusableDiskException;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.DurablePart;
import org.jspecify.annotations.Nullable;

/**
 * The payloads that one node would find after a power cut. Recovering a disk takes long, so what
 * was last found is kept until a write may have taken something from it.
 */
final class DiskCopies {
  private record Place(long fileOffset, int length) {
    int firstBlock() {
      return (int) (fileOffset / Disk.BLOCK_BYTES);
    }

    int endBlock() {
      return (int) ((fileOffset + length - 1) / Disk.BLOCK_BYTES) + 1;
    }
  }

  final SimNode node;
  private final StoreSizes sizes;
  private final Map<Key, List<Place>> places = new HashMap<>();

  /** The copies whose bytes have been compared, and which the check may therefore rely on. */
  private final Map<Key, Place> verified = new LinkedHashMap<>();

  private final BitSet verifiedBlocks = new BitSet();
  private final BitSet changedBlocks = new BitSet();

  /** By group, an entry on its way here that changes the members or may replace other entries. */
  private final Map<Integer, Position> awaited = new HashMap<>();

  private Map<Integer, DurableState.Replica> replicas = Map.of();
  private @Nullable Superblock checkpoint;
  private @Nullable DurableState state;
  private long nodeId;

  DiskCopies(SimNode node, StoreSizes sizes) {
    this.node = node;
    this.sizes = sizes;
  }

  /** The identity that the disk would start with, or 0 if it is blank or can't be trusted. */
  long nodeId() {
    return nodeId;
  }

  Position last(int group) {
    DurableState.Replica replica = replicas.get(group);
    return replica == null ? Position.NONE : replica.last();
  }

  long lineage() {
    return state == null ? -1 : state.lineage();
  }

  /** That of its map, or -1 if it has no log of the group. */
  long lineageOf(int group) {
    return last(group).equals(Position.NONE) ? -1 : lineage();
  }

  Membership members(int group) {
    DurableState.Replica replica = replicas.get(group);
    return replica == null ? Membership.NONE : replica.members();
  }

  boolean holds(Key key, byte[] value) {
    if (verified.containsKey(key)) {
      return true;
    }
    for (Place place : places.getOrDefault(key, List.of())) {
      if (place.length == value.length && node.disk().hasDurably(place.fileOffset, value)) {
        verified.put(key, place);
        verifiedBlocks.set(place.firstBlock(), place.endBlock());
        return true;
      }
    }
    return false;
  }

  void await(int group, Position entry) {
    if (last(group).compareTo(entry) < 0) {
      awaited.merge(group, entry, (a, b) -> a.compareTo(b) > 0 ? a : b);
    }
  }

  /** Notes a change, and says whether it can be more than the appending of ordinary entries. */
  boolean onChange(BitSet blocks, boolean synced) {
    changedBlocks.or(blocks);
    if (!synced) {
      changedBlocks.set(0, (int) (node.disk().sizeBytes() / Disk.BLOCK_BYTES));
    }
    return !synced
        || (nodeId != 0 && mayHaveWrittenAwaited())
        || blocks.intersects(verifiedBlocks)
        || ((nodeId == 0 || !verified.isEmpty())
            && node.disk().hasSuperblock(blocks)
            && !Objects.equals(checkpoint, checkpointNow()));
  }

  /** Entries may be awaited for long, since a replica can ignore them or be discarded. */
  private boolean mayHaveWrittenAwaited() {
    return !awaited.isEmpty()
        && node.report().replicas().stream()
            .anyMatch(
                replica ->
                    awaited.containsKey(replica.group())
                        && !new Position(replica.lastIndex(), replica.term())
                            .equals(last(replica.group())));
  }

  private @Nullable Superblock checkpointNow() {
    try {
      return checkpointOf(new Recovery(node.disk().durablePart(), sizes));
    } catch (UnusableDiskException e) {
      return null;
    }
  }

  private static @Nullable Superblock checkpointOf(Recovery recovery) {
    Superblock root = recovery.root();
    return root == null
        ? null
        : new Superblock(0, root.nodeId(), 0, 0, 0, root.salt(), root.tail(), root.manifest());
  }

  void forget(Key key) {
    verified.remove(key);
  }

  /** Recovers the disk if it has changed, and tells of each verified copy that may be gone. */
  void refresh(Consumer<Key> onDoubt) {
    if (changedBlocks.isEmpty()) {
      return;
    }
    recover();
    verifiedBlocks.clear();
    for (var each = verified.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Key, Place> copy = each.next();
      Place place = copy.getValue();
      int changed = changedBlocks.nextSetBit(place.firstBlock());
      if ((changed < 0 || changed >= place.endBlock())
          && places.getOrDefault(copy.getKey(), List.of()).contains(place)) {
        verifiedBlocks.set(place.firstBlock(), place.endBlock());
      } else {
        onDoubt.accept(copy.getKey());
        each.remove();
      }
    }
    changedBlocks.clear();
  }

  private void recover() {
    Superblock loaded = checkpoint;
    DurableState last = state;
    nodeId = 0;
    checkpoint = null;
    state = null;
    replicas = Map.of();
    places.clear();
    try {
      DurablePart disk = node.disk().durablePart();
      Recovery recovery = new Recovery(disk, sizes);
      checkpoint = checkpointOf(recovery);
      if (checkpoint != null) {
        // Loading a checkpoint takes most of the time, and as a rule only the log has grown.
        if (last == null
            || !checkpoint.equals(loaded)
            || last.restsOn(changedBlocks)
            || !last.followLog(recovery)) {
          last = new DurableState(recovery, disk);
          last.followLog(recovery);
        }
        state = last;
        replicas = last.replicas();
        nodeId = checkpoint.nodeId();
        replicas.values().forEach(replica -> index(replica.payloads(), recovery.segments()));
      }
    } catch (DamagedDiskException | UnusableDiskException e) {
      // A node would give up this disk, with all that is on it.
      awaited.clear();
    }
    awaited.entrySet().removeIf(each -> last(each.getKey()).compareTo(each.getValue()) >= 0);
  }

  private void index(List<PayloadPlace> payloads, Segments segments) {
    for (PayloadPlace payload : payloads) {
      if (payload.length() > 0) {
        long offset = segments.fileOffset(payload.position());
        Key key = new Key(payload.run(), payload.event(), payload.subdetector());
        places
            .computeIfAbsent(key, first -> new ArrayList<>(1))
            .add(new Place(offset, payload.length()));
      }
    }
  }
}
