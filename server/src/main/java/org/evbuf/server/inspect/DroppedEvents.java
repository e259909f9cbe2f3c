package org.evbuf.server.inspect;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Checksum;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.StoredEvent;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Fate;
import org.evbuf.server.events.PayloadKey;
import org.evbuf.server.events.Stamped;
import org.evbuf.server.replica.DroppedEntry;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.store.Recovery;

/** The puts and keeps that a stopped node has dropped of one group, for a dump. */
public final class DroppedEvents {
  private static final Comparator<Command.Key> KEY_ORDER =
      Comparator.comparingLong(Command.Key::run)
          .thenComparing(Command.Key::event, Long::compareUnsigned);

  private record Payload(PayloadKey key, int type, long position, StoredEntry entry) {}

  private final FragmentHasher hasher = new FragmentHasher();
  private final Recovery disk;
  private final ClusterMap map;
  private final List<NavigableMap<Command.Key, Event>> layers = new ArrayList<>();
  private final List<Action> keeps = new ArrayList<>();
  private final Map<StoredEntry, Boolean> hiddenDamage = new HashMap<>();

  DroppedEvents(List<DroppedEntry> entries, Recovery disk, ClusterMap map) {
    this.disk = disk;
    this.map = map;
    entries.forEach(this::add);
  }

  private void add(DroppedEntry entry) {
    List<Action> kept = Fate.keepsOf(entry.stored.command);
    IntStream.range(0, kept.size())
        .filter(place -> !entry.isShown(place))
        .forEach(place -> keeps.add(kept.get(place)));
    if (Stamped.commandOf(entry.stored.command) instanceof Command.Put put) {
      FragmentTable rows = put.rows();
      List<PayloadKey> keys = PayloadKey.ofRows(put.run(), rows);
      long position = entry.stored.valuesPosition();
      for (int row = 0; row < rows.count(); position += rows.length(row++)) {
        if (!entry.isShown(row)) {
          add(new Payload(keys.get(row), rows.type(row), position, entry.stored));
        }
      }
    }
  }

  private void add(Payload payload) {
    Command.Key key = new Command.Key(payload.key.run(), payload.key.event());
    for (int layer = 0; ; layer++) {
      if (layer == layers.size()) {
        layers.add(new TreeMap<>(KEY_ORDER));
      }
      Event event = layers.get(layer).computeIfAbsent(key, first -> new Event(key, payload.type));
      if (event.type != payload.type) {
        continue;
      }
      Payload other = event.payloads.putIfAbsent(payload.key.subdetector(), payload);
      if (other == null || other.key.equals(payload.key)) {
        return;
      }
    }
  }

  private boolean isIntact(Payload payload, ByteBuf value) {
    Checksum checksum = payload.key.checksum();
    return hasher.matches(checksum, value, 0, payload.key.length())
        && (checksum.hasCrc() || !hiddenDamage.computeIfAbsent(payload.entry, this::hidesDamage));
  }

  /** Whether the entry's own CRC shows damage that no row does. It may then be in any value. */
  private boolean hidesDamage(StoredEntry entry) {
    ByteBuf bytes = disk.read(entry.position, entry.bytes());
    int at = entry.bareBytes();
    for (PayloadKey key : PayloadKey.ofEntry(entry.command)) {
      if (!hasher.matches(key.checksum(), bytes, at, key.length())) {
        return false;
      }
      at += key.length();
    }
    return !entry.isIntactIn(bytes);
  }

  /**
   * Each in key order. There is more than one only if a fragment was dropped with two values, or an
   * event with two types.
   */
  public List<List<Event>> layers() {
    return layers.stream().map(layer -> List.copyOf(layer.values())).toList();
  }

  public List<Action> keeps() {
    return keeps;
  }

  /** The dropped fragments of one event. */
  public final class Event implements StoredEvent {
    private final Command.Key key;
    private final int type;
    private final NavigableMap<Integer, Payload> payloads = new TreeMap<>();

    private final BitSet damaged = new BitSet(0);

    private Event(Command.Key key, int type) {
      this.type = type;
      this.key = key;
    }

    @Override
    public Grant grant() {
      Optional<RunRecord> record = map.run(key.run());
      int subdetectors =
          Math.max(
              payloads.lastKey() + 1, record.map(run -> run.settings().subdetectors()).orElse(0));
      TriggerTypes types = record.map(run -> run.settings().types()).orElse(TriggerTypes.NONE);
      // The map may have forgotten the run.
      boolean known = types.admit(type, payloads.firstKey());
      return new Grant(
          key.run(),
          key.event(),
          /* token= */ 0,
          /* attempt= */ 0,
          /* filterAttempts= */ 0,
          subdetectors,
          Incomplete.NO,
          IntStream.range(0, subdetectors)
              .filter(each -> !payloads.containsKey(each) && (!known || types.admit(type, each)))
              .toArray(),
          /* leftOut= */ new int[0],
          /* quarantined= */ false,
          Optional.empty(),
          List.of(),
          /* suspect= */ false,
          /* ageMs= */ 0,
          /* inline= */ false,
          /* rows= */ 0,
          Optional.empty(),
          record.map(run -> run.provenance().identity()).orElse(Provenance.NO_IDENTITY),
          known ? types.numbered(type) : Optional.empty());
    }

    @Override
    public Progress progress() {
      return Progress.FILLING;
    }

    @Override
    public boolean unconfirmed() {
      return true;
    }

    @Override
    public int[] saved() {
      return payloads.keySet().stream().mapToInt(Integer::intValue).toArray();
    }

    @Override
    public long payloadBytes() {
      return payloads.values().stream().mapToLong(payload -> payload.key.length()).sum();
    }

    @Override
    public Copy read(int subdetector) {
      Payload payload = Objects.requireNonNull(payloads.get(subdetector));
      int length = payload.key.length();
      ByteBuf value = length == 0 ? Unpooled.EMPTY_BUFFER : disk.read(payload.position, length);
      boolean intact = length == 0 || isIntact(payload, value);
      damaged.set(subdetector, !intact);
      return new Copy(intact ? Condition.INTACT : Condition.DAMAGED, ByteBufUtil.getBytes(value));
    }

    /** How many of its payloads a {@link #read} has found damaged. */
    public int damagedFragments() {
      return damaged.cardinality();
    }
  }
}
