package org.evbuf.server.controller;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Lineage;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunRecord;
import org.evbuf.server.raft.Forks;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ClusterMap} that checkpoints save: the controller's replicated state, and each node's
 * cache of it.
 */
public final class MapMachine extends Item implements StateMachine {
  /** Each salvage skips this many versions, past any that only the lost replicas knew. */
  private static final long VERSIONS_PER_GENERATION = 1L << 40;

  /**
   * A later era's map must outrank any of an earlier one. Each close of a block is an edit, and at
   * one a second this lasts 136 years.
   */
  private static final long VERSIONS_PER_ERA = 1L << 32;

  /** Whoever is further behind than this gets the whole map. */
  private static final int MAX_RECENT_EDITS = 512;

  private static final int MAX_RECENT_BYTES = 256 << 10;

  /** An estimate of a run's record and summary. */
  private static final int RUN_HEAP_BYTES = 450;

  /** So many are part of what a node takes when it is empty. */
  private static final int USUAL_RUNS = 16_384;

  private final IncrementalSnapshot snapshot;
  private final RunSummaries summaries;

  /** The encoded edits that led to the present version, oldest first. */
  private final List<byte[]> recentEdits = new ArrayList<>();

  private int recentBytes;
  private ClusterMap map = ClusterMap.NONE;
  private byte @Nullable [] encoded;

  /** Indexes of the map's nodes, which each packet and each choice of followers looks at. */
  private final LongSet lost = new LongOpenHashSet();

  private final LongSet out = new LongOpenHashSet();
  private final LongSet listed = new LongOpenHashSet();
  private final Map<String, Long> newestByAddress = new HashMap<>();

  /**
   * The map without its runs, as of the last checkpoint, since encoding a large map for each edit
   * would hold up the event loop.
   */
  private long savedBytes;

  public MapMachine(Segments segments) {
    snapshot = new IncrementalSnapshot(segments);
    summaries = new RunSummaries(snapshot);
  }

  public ClusterMap map() {
    return map;
  }

  /** The map's record of a group, if the map is new enough to have it. */
  public ClusterMap.@Nullable Group group(int id) {
    return id < map.groups().size() ? map.groups().get(id) : null;
  }

  public boolean hasNode(long node) {
    return listed.contains(node);
  }

  /** Whether the node has this address, and no later one in the map does. */
  public boolean isNewestAt(long node, String address) {
    Long newest = newestByAddress.get(address);
    return newest != null && newest == node;
  }

  public boolean isLost(long node) {
    return lost.contains(node);
  }

  public boolean missedSalvage(long node) {
    return map.node(node).filter(ClusterMap.Node::missedSalvage).isPresent();
  }

  public boolean isOut(long node) {
    return out.contains(node);
  }

  /** Empty in a node's cache. */
  public RunSummaries summaries() {
    return summaries;
  }

  public Reply summarise(long run, long nowMs) {
    return map.run(run)
        .<Reply>map(record -> new Reply.Summary(summaries.of(record, nowMs)))
        .orElseGet(() -> new Reply.Refused(Answer.INVALID, "run " + run + " has not been opened"));
  }

  public byte[] encoded() {
    if (encoded == null) {
      encoded = ClusterMap.CODEC.at(map.level()).encode(map);
    }
    return encoded;
  }

  /** The encoded edits from a version to the present one, or null if they aren't all kept. */
  public @Nullable List<byte[]> editsSince(long version) {
    long missed = Math.max(0, map.version() - version);
    int kept = recentEdits.size();
    return missed > kept ? null : List.copyOf(recentEdits.subList(kept - (int) missed, kept));
  }

  /** The answer to a client that has this version of the map. */
  public Reply newsSince(long version) {
    List<byte[]> edits = editsSince(version);
    if (edits == null) {
      return new Reply.Map(encoded());
    }
    return edits.isEmpty() ? new Reply.Done() : new Reply.MapEdits(edits);
  }

  /** Takes the map if it is newer. */
  public void adopt(ClusterMap newer) {
    if (newer.supersedes(map)) {
      replace(newer);
      forgetEdits(0, 0);
    }
  }

  /** Takes the other's map if it is newer, with the edits between them. */
  public void follow(MapMachine other) {
    if (other.map.supersedes(map)) {
      List<byte[]> edits = other.editsSince(map.version());
      if (edits == null || other.map.lineage().id() != map.lineage().id()) {
        adopt(other.map);
      } else {
        replace(other.map);
        edits.forEach(this::remember);
      }
    }
  }

  /** Applies an encoded edit if it was made for the present version, and says whether it was. */
  public boolean edit(byte[] edit) {
    ClusterMap edited = MapEdit.CODEC.decode(edit).applyTo(map);
    if (edited.version() == map.version()) {
      return false;
    }
    replace(edited);
    remember(edit);
    return true;
  }

  /**
   * The command, if any, that must come first in this term. A controller that has given a witness
   * up may lack edits that some nodes have. So it skips their versions, with an empty edit that
   * names the version to go to, and every node takes its whole map.
   */
  public Optional<MapEdit> skipFor(long term) {
    RaftState.Position start = Generation.start(Generation.ofTerm(term));
    long version = start.index() - 1 + Forks.eraOf(term - start.term()) * VERSIONS_PER_ERA;
    return version > map.version()
        ? Optional.of(MapEdit.of(with(version, map.groups())))
        : Optional.empty();
  }

  /** Rises whenever the controller may have lost edits, and is 0 if it never has. */
  public static long historyOf(long version) {
    return version / VERSIONS_PER_ERA;
  }

  /** Whether a newer map is of another history: it lacks a run that this one has committed. */
  public boolean partsFrom(ClusterMap newer) {
    boolean salvagedSince = newer.version() - map.version() >= VERSIONS_PER_GENERATION;
    return !salvagedSince && !map.runs().stream().allMatch(run -> has(newer, run));
  }

  /** Keeps the map under a higher version. Those that it skips may have had other targets. */
  public void skipTo(long version) {
    adopt(
        with(
            version,
            map.groups().stream()
                .map(group -> group.withDropped(List.of(ClusterMap.Group.ANY_NODE)))
                .toList()));
  }

  private static boolean has(ClusterMap map, RunRecord run) {
    return map.run(run.run())
        .filter(same -> same.revision() >= run.revision())
        .filter(same -> same.settings().subdetectors() == run.settings().subdetectors())
        .filter(same -> same.settings().rangeWidth() == run.settings().rangeWidth())
        .filter(same -> same.judges().equals(run.judges()))
        .isPresent();
  }

  @Override
  public Reply apply(byte[] command, long valuesPosition) {
    if (RunSummaries.isUpdate(command)) {
      summaries.apply(RunSummaries.Update.CODEC.decode(command), map);
      return new Reply.Done();
    }
    ClusterMap before = map;
    MapEdit edit = MapEdit.CODEC.decode(command);
    if (edit.isEmpty()) {
      skipTo(edit.baseVersion());
      return new Reply.Done();
    } else if (!edit(command)) {
      return new Reply.Busy(Answer.NO_MAJORITY, "the map changed meanwhile");
    }
    summaries.onEdit(before, edit);
    return new Reply.Done();
  }

  private void replace(ClusterMap newer) {
    setMap(newer);
    snapshot.touch(this);
  }

  private void setMap(ClusterMap newer) {
    map = newer;
    encoded = null;
    lost.clear();
    out.clear();
    listed.clear();
    newestByAddress.clear();
    for (ClusterMap.Node node : map.nodes()) {
      listed.add(node.id());
      newestByAddress.put(node.address(), node.id());
    }
    map.nodes().stream().filter(ClusterMap.Node::lost).forEach(node -> lost.add(node.id()));
    map.nodes().stream().filter(ClusterMap.Node::out).forEach(node -> out.add(node.id()));
  }

  private void remember(byte[] edit) {
    recentEdits.add(edit);
    recentBytes += edit.length;
    forgetEdits(MAX_RECENT_EDITS, MAX_RECENT_BYTES);
  }

  private void forgetEdits(int maxEdits, int maxBytes) {
    while (recentEdits.size() > maxEdits || recentBytes > maxBytes) {
      recentBytes -= recentEdits.remove(0).length;
    }
    Invariant.check(recentEdits.isEmpty() == (recentBytes == 0), "recent edits are miscounted");
  }

  @Override
  public void write(ByteBuf buffer) {
    savedBytes = encoded().length - map.runTable().encodedBytes();
    buffer.writeBytes(encoded());
  }

  @Override
  public long digest() {
    return 31 * summaries.digest() + Arrays.hashCode(encoded());
  }

  @Override
  public IncrementalSnapshot snapshot() {
    return snapshot;
  }

  /** The map is one item, so it may leave as much again unused at the end of a segment. */
  @Override
  public long snapshotBytes() {
    return 2 * (savedBytes + map.runTable().encodedBytes()) + summaries.snapshotBytes();
  }

  /** The heap of a node's cache and its replica of the controller. Any node may be given one. */
  public long heapBytes() {
    return (long) RUN_HEAP_BYTES * Math.max(0, map.runs().size() - USUAL_RUNS);
  }

  /** What a node's cache and its replica of the controller take. Any node may be given one. */
  public long snapshotBytesWith(MapMachine controller) {
    return snapshotBytes() + Math.max(snapshotBytes(), controller.snapshotBytes());
  }

  @Override
  public Stream<Item> eagerItems() {
    return Stream.concat(Stream.of(this), summaries.items());
  }

  @Override
  public Item readItem(ByteBuf in) {
    if (RunSummaries.isItem(in)) {
      return summaries.readItem(in);
    }
    int start = in.readerIndex();
    setMap(ClusterMap.CODEC.read(in));
    savedBytes = in.readerIndex() - start - map.runTable().encodedBytes();
    return this;
  }

  @Override
  public void loaded() {}

  @Override
  public void salvage(long generation) {
    skipTo(map.version() + VERSIONS_PER_GENERATION);
  }

  private ClusterMap with(long version, List<ClusterMap.Group> groups) {
    return new ClusterMap(
        map.clusterId(),
        version,
        map.shape(),
        map.nodes(),
        groups,
        map.groupLists(),
        map.runs(),
        map.lineage(),
        map.level(),
        map.nextLevel());
  }

  /** Goes on in a new lineage, with these nodes. It follows {@link #salvage}. */
  public void beginLineage(long id, List<ClusterMap.Node> nodes) {
    // The heir has applied its uncommitted edits, and may have spread them.
    Lineage lineage = map.lineage().next(map.version() - VERSIONS_PER_GENERATION, id);
    adopt(
        new ClusterMap(
            map.clusterId(),
            map.version(),
            map.shape(),
            nodes,
            map.groups(),
            map.groupLists(),
            map.runs(),
            lineage,
            map.level(),
            map.nextLevel()));
  }

  @Override
  public void release() {
    snapshot.release();
  }
}
