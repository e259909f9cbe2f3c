package org.evbuf.server.maintenance;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.FragmentSet;
import org.evbuf.server.events.PayloadKey;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.store.Reader;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.Ticks;
import org.jspecify.annotations.Nullable;

/**
 * A salvage drops the payloads that its heir lacks, and ends all other replicas. So the heir first
 * asks every node of the map, member or not, whether it has a replica, and each that has for every
 * such payload. Unlike {@link PayloadRepair}, this comes to an end: once each has stopped, or has
 * no copy left to give, readable or not.
 */
public final class SalvageSearch {
  private static final int ASK_TICKS = Ticks.PER_SECOND / 4;

  /** How long nodes get to say that they have a replica. Most must be dialled first. */
  private static final int LISTEN_TICKS = 2 * Ticks.PER_SECOND;

  /** A holder that is silent for this long has stopped. */
  private static final int SILENT_TICKS = 10 * Ticks.PER_SECOND;

  /** A search is given up after this long with neither an order nor an answer that it can take. */
  private static final int IDLE_TICKS = 60 * Ticks.PER_SECOND;

  private final Store store;
  private final Space space;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Replicas replicas;
  private final Map<Integer, Search> searches = new TreeMap<>();

  /** Time goes by ticks, so that a pause of this node is nobody's silence. */
  private long ticks;

  private long lastRequest;

  /** Requests are numbered from {@code boot}, so that no answer to an earlier boot fits one. */
  public SalvageSearch(
      long boot,
      Store store,
      Space space,
      MapMachine cachedMap,
      PeerTable peers,
      Replicas replicas) {
    lastRequest = boot;
    this.store = store;
    this.space = space;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.replicas = replicas;
  }

  /**
   * Begins or continues the search, and says why the replica can't be salvaged yet.
   *
   * @param running the holders that the operator reaches. This node can't tell a cut from a death
   */
  public Optional<Reply> obstacle(Replica replica, List<Long> running) {
    if (!(replica instanceof EventReplica heir)) {
      return Optional.empty();
    }
    endOutdated();
    return searches.computeIfAbsent(heir.group, group -> new Search(heir)).obstacle(running);
  }

  private void endOutdated() {
    searches.values().removeIf(Search::outdated);
  }

  public void tick() {
    ticks++;
    if (!searches.isEmpty()) {
      endOutdated();
      searches.values().forEach(Search::tick);
    }
  }

  public void onMessage(long from, PeerMessage.OfSalvage message) {
    endOutdated();
    Search search = searches.get(message.group());
    if (!(replicas.get(message.group()) instanceof EventReplica replica) || replica.blank()) {
      return;
    }
    if (message instanceof PeerMessage.AskIfHolder) {
      peers.send(from, new PeerMessage.Holder(replica.group));
    } else if (message instanceof PeerMessage.WantLastCopies want) {
      supply(from, replica, want);
    } else if (search != null && message instanceof PeerMessage.LastCopies copies) {
      search.onCopies(copies);
    } else if (search != null && message instanceof PeerMessage.Holder) {
      search.onHolder(from);
    }
  }

  /** A holder that is busy, or whose read fails, says nothing, and is asked again. */
  private void supply(long heir, EventReplica replica, PeerMessage.WantLastCopies want) {
    if (store.reader().congested()) {
      return;
    }
    boolean damaged = replica.queries().hasDamaged(want.wanted());
    Consumer<@Nullable Fragments> answer =
        fragments -> {
          if (fragments != null) {
            peers.sendBulk(
                heir, new PeerMessage.LastCopies(want.group(), want.request(), fragments, damaged));
          }
        };
    FragmentSet stored = replica.queries().select(want.wanted());
    if (stored.count() > 0) {
      stored.read(store.reader(), answer);
    } else {
      readUnapplied(replica, want.wanted(), answer);
    }
  }

  /** A holder may never learn that its last entries were committed. The heir checks the hashes. */
  private void readUnapplied(
      EventReplica replica, Payloads.Wanted wanted, Consumer<@Nullable Fragments> then) {
    Set<PayloadKey> sought =
        new HashSet<>(PayloadKey.ofRows(wanted.run(), new FragmentTable(wanted.table())));
    List<PayloadKey> found = new ArrayList<>();
    LongArrayList positions = new LongArrayList();
    IntArrayList lengths = new IntArrayList();
    for (StoredEntry entry : replica.unapplied().stream().filter(StoredEntry::hasValues).toList()) {
      long position = entry.valuesPosition();
      for (PayloadKey key : PayloadKey.ofEntry(entry.command)) {
        if (sought.remove(key)) {
          found.add(key);
          positions.add(position);
          lengths.add(key.length());
        }
        position += key.length();
      }
    }
    if (found.isEmpty()) {
      then.accept(Fragments.NONE);
      return;
    }
    Reader reader = store.reader();
    Reader.Sink answer =
        (values, fromDisk) -> then.accept(new Fragments(PayloadKey.table(found), values));
    reader.gather(
        positions,
        lengths,
        (values, fromDisk) -> {
          if (fromDisk) {
            // The cache may hold what a failed read has left.
            reader.gatherFromDisk(positions, lengths, answer);
          } else {
            answer.accept(values, false);
          }
        });
  }

  private final class Search {
    private final EventReplica heir;
    private final MissingPayloads missing;
    private final EventMachine state;
    private final long lastIndex;
    private final long beganTick = ticks;

    /** Those that may have more to give, and the tick at which each was last heard. */
    private final Map<Long, Long> holders = new LinkedHashMap<>();

    private final Set<Long> exhausted = new HashSet<>();

    /** Those that have given all that they could read, and hold more. */
    private final Set<Long> failingReads = new HashSet<>();

    private long usedTick = ticks;

    /** The holder whose turn it is, or 0. */
    private long source;

    private long request;
    private long sendTick;
    private boolean lacksRoom;

    Search(EventReplica heir) {
      this.heir = heir;
      state = heir.events();
      missing = new MissingPayloads(state, store);
      lastIndex = heir.log().lastIndex();
    }

    boolean outdated() {
      return heir.leader() != 0
          || heir.events() != state
          || heir.log().lastIndex() != lastIndex
          || ticks - usedTick > IDLE_TICKS;
    }

    Optional<Reply> obstacle(List<Long> running) {
      usedTick = ticks;
      if (state.payloads().lackingBytes() == 0) {
        return Optional.empty();
      } else if (lacksRoom) {
        return Optional.of(
            refusal(
                Answer.FULL,
                "the node has no room for payloads that %s holds. To give up what only the node has, stop it and salvage with --group "
                    + heir.group,
                source));
      } else if (!holders.isEmpty() && failingReads.containsAll(holders.keySet())) {
        return Optional.of(
            refusal(
                Answer.NO_MAJORITY,
                "%s can't read its copies of payloads that the node lacks. Mend its disk",
                firstHolder()));
      } else if (!holders.isEmpty() || ticks - beganTick < LISTEN_TICKS) {
        String from = source == 0 ? "" : " from " + peers.addressOf(source);
        return Optional.of(new Reply.Busy(Answer.NO_MAJORITY, Request.Salvage.FETCHING + from));
      }
      return running.stream()
          .filter(node -> node != peers.selfId() && !exhausted.contains(node))
          .findFirst()
          .map(
              node ->
                  refusal(
                      Answer.NO_MAJORITY,
                      "the node can't hear %s, which may hold payloads that it lacks. Mend the network",
                      node));
    }

    /** Whatever holds a salvage up for good, stopping the holder ends it. */
    private Reply refusal(Answer answer, String advice, long holder) {
      String address = peers.addressOf(holder);
      String name = address.isEmpty() ? "node %016x".formatted(holder) : address;
      return new Reply.Busy(
          answer,
          advice.replace("%s", name)
              + ". Or to give those payloads up, stop %s, wait %d s and salvage with --group %d"
                  .formatted(name, SILENT_TICKS / Ticks.PER_SECOND, heir.group));
    }

    private long firstHolder() {
      return holders.keySet().stream().findFirst().orElse(0L);
    }

    void onHolder(long node) {
      if (!exhausted.contains(node)) {
        holders.put(node, ticks);
      }
    }

    void tick() {
      if (ticks % ASK_TICKS == 0) {
        cachedMap.map().nodes().stream()
            .map(ClusterMap.Node::id)
            .filter(node -> node != peers.selfId())
            .forEach(node -> peers.send(node, new PeerMessage.AskIfHolder(heir.group)));
      }
      holders.values().removeIf(heardTick -> ticks - heardTick > SILENT_TICKS);
      fetch();
    }

    private void fetch() {
      if (!holders.containsKey(source)) {
        source = firstHolder();
        nextRequest();
        if (source == 0) {
          return;
        }
        missing.rewind();
        sendTick += failingReads.contains(source) ? Ticks.PER_SECOND : 0;
      }
      if (ticks < sendTick || !store.takesOwnWrites()) {
        return;
      }
      Payloads.Wanted wanted = missing.request();
      if (wanted == null) {
        endTurn();
      } else {
        sendTick = ticks + Ticks.PER_SECOND;
        peers.sendBulk(source, new PeerMessage.WantLastCopies(heir.group, request, wanted));
      }
    }

    /** A read error may pass, so a holder that had one gets another turn after the others. */
    private void endTurn() {
      holders.remove(source);
      if (missing.skippedDamaged()) {
        holders.put(source, ticks);
        failingReads.add(source);
      } else {
        exhausted.add(source);
      }
      source = 0;
    }

    private void nextRequest() {
      request = ++lastRequest;
      sendTick = ticks;
      lacksRoom = false;
    }

    void onCopies(PeerMessage.LastCopies copies) {
      if (copies.request() != request) {
        return;
      }
      int bytes = copies.fragments().values().readableBytes();
      // Last copies come before the fragments that begun events have yet to get.
      lacksRoom = bytes > 0 && !space.fitsCopies(bytes, false);
      if (!lacksRoom) {
        if (missing.onAnswer(copies)) {
          failingReads.remove(source);
        }
        usedTick = failingReads.contains(source) ? usedTick : ticks;
        nextRequest();
        fetch();
      }
    }
  }
}
