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
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.Ticks;
import org.jspecify.annotations.Nullable;

/**
 * A salvage drops the payloads that its heir lacks, and ends all other replicas. So the heir first
 * asks every node of the map, member or not, whether it has a replica, and each that has for every
 * such payload. Unlike {@link PayloadRepair}, this comes to an end.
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

  /** Begins or continues the search, and says why the replica can't be salvaged yet. */
  public Optional<Reply> obstacle(Replica replica) {
    if (!(replica instanceof EventReplica heir)) {
      return Optional.empty();
    }
    endOutdated();
    return searches.computeIfAbsent(heir.group, group -> new Search(heir)).obstacle();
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

  /** A holder that can't read just now says nothing, and is asked again. */
  private void supply(long heir, EventReplica replica, PeerMessage.WantLastCopies want) {
    if (store.reader().congested()) {
      return;
    }
    Consumer<@Nullable Fragments> answer =
        fragments -> {
          if (fragments != null) {
            peers.sendBulk(
                heir, new PeerMessage.LastCopies(want.group(), want.request(), fragments));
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
    } else {
      byte[] table = PayloadKey.table(found);
      store
          .reader()
          .gather(
              positions, lengths, (values, fromDisk) -> then.accept(new Fragments(table, values)));
    }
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

    Optional<Reply> obstacle() {
      usedTick = ticks;
      if (state.payloads().lackingBytes() == 0
          || (holders.isEmpty() && ticks - beganTick >= LISTEN_TICKS)) {
        return Optional.empty();
      }
      String address = peers.addressOf(source);
      return Optional.of(
          lacksRoom
              ? new Reply.Busy(
                  Answer.FULL,
                  "the node has no room for payloads that %s holds. Give it more capacity, or stop %s to give them up"
                      .formatted(address, address))
              : new Reply.Busy(
                  Answer.NO_MAJORITY,
                  Request.Salvage.FETCHING + (source == 0 ? "" : " from " + address)));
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
        source = holders.keySet().stream().findFirst().orElse(0L);
        nextRequest();
        if (source == 0) {
          return;
        }
        missing.rewind();
      }
      if (ticks < sendTick || !store.takesOwnWrites()) {
        return;
      }
      Payloads.Wanted wanted = missing.request();
      if (wanted == null) {
        holders.remove(source);
        exhausted.add(source);
      } else {
        sendTick = ticks + Ticks.PER_SECOND;
        peers.sendBulk(source, new PeerMessage.WantLastCopies(heir.group, request, wanted));
      }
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
      lacksRoom = bytes > 0 && !space.fitsCopies(bytes, true);
      if (!lacksRoom) {
        usedTick = ticks;
        missing.onAnswer(copies.fragments());
        nextRequest();
        fetch();
      }
    }
  }
}
