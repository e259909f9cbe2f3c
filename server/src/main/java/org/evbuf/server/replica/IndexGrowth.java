package org.evbuf.server.replica;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Limits;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Footprint;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.events.Stamped;

/**
 * What a group's unapplied entries will add to its checkpoint: the events that they begin, and the
 * results that they keep. An entry can't be refused once it is in the log, so it pays on its way
 * in. Results that fit the group's reserve have been paid for.
 */
final class IndexGrowth {
  /** One entry's part: that of its events, or that of its results if it begins none. */
  private record Share(byte[] command, long bytes, long run, LongList events) {}

  private final Queries state;
  private final LongSupplier resultRoomBytes;
  private final Deque<Share> shares = new ArrayDeque<>();

  /** By run, so that an event counts once however many entries have a fragment of it. */
  private final Long2ObjectOpenHashMap<LongSet> beginning = new Long2ObjectOpenHashMap<>();

  /** The subdetectors of runs that the state doesn't know yet. */
  private final Long2IntOpenHashMap widths = new Long2IntOpenHashMap();

  private long eventBytes;
  private long resultBytes;

  IndexGrowth(Queries state, LongSupplier resultRoomBytes) {
    this.state = state;
    this.resultRoomBytes = resultRoomBytes;
  }

  long bytes() {
    return eventBytes
        + (resultBytes == 0 ? 0 : Math.max(0, resultBytes - resultRoomBytes.getAsLong()));
  }

  /** Counts the command that comes next in the log, and returns what it adds. */
  long add(byte[] encoded) {
    long before = bytes();
    Command command = encoded.length == 0 ? null : Stamped.commandOf(encoded);
    if (command instanceof Command.Put put) {
      addPut(encoded, put.run(), new FragmentTable(put.table()));
    } else if (command instanceof Command.Act act) {
      addActions(encoded, act.actions(), action -> Decision.NO_RESULT);
    } else if (command instanceof Command.ActWithResults act) {
      addActions(encoded, act.actions(), act.results()::get);
    } else if (command instanceof Command.Configure configure) {
      RunConfig config = configure.config();
      widths.keySet().removeIf((long run) -> state.config(run) != null);
      widths.put(config.run(), config.settings().subdetectors());
    }
    return bytes() - before;
  }

  private void addPut(byte[] encoded, long run, FragmentTable rows) {
    LongList events = new LongArrayList();
    for (int row = 0; row < rows.count(); row++) {
      long event = rows.event(row);
      if (!state.begun(run, event)
          && beginning.computeIfAbsent(run, any -> new LongOpenHashSet()).add(event)) {
        events.add(event);
      }
    }
    RunConfig config = state.config(run);
    int width =
        config == null
            ? widths.getOrDefault(run, Limits.MAX_SUBDETECTORS)
            : config.settings().subdetectors();
    count(new Share(encoded, events.size() * Footprint.ofSavedEvent(width), run, events));
  }

  private void addActions(byte[] encoded, List<Action> actions, IntFunction<byte[]> resultOf) {
    long extraBytes = 0;
    for (int i = 0; i < actions.size(); i++) {
      extraBytes += Decision.extraBytes(actions.get(i).stream(), resultOf.apply(i));
    }
    count(new Share(encoded, extraBytes, 0, LongList.of()));
  }

  private void count(Share share) {
    if (share.bytes > 0) {
      shares.add(share);
      addBytes(share, 1);
    }
  }

  private void addBytes(Share share, int sign) {
    if (share.events.isEmpty()) {
      resultBytes += sign * share.bytes;
    } else {
      eventBytes += sign * share.bytes;
    }
  }

  /** The oldest command that was counted is being applied. */
  void onApplied(byte[] encoded) {
    if (shares.isEmpty() || shares.element().command != encoded) {
      return;
    }
    Share share = shares.remove();
    addBytes(share, -1);
    if (!share.events.isEmpty()) {
      LongSet events = beginning.get(share.run);
      share.events.forEach((long event) -> events.remove(event));
      if (events.isEmpty()) {
        beginning.remove(share.run);
      }
    }
  }
}
