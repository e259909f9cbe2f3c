package org.evbuf.server.replica;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Limits;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Footprint;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.events.Stamped;
import org.jspecify.annotations.Nullable;

/**
 * What a group's unapplied entries will add to its checkpoint: the events that they begin, and the
 * results that they keep. An entry can't be refused once it is in the log, so it pays on its way
 * in. Results that borrow from a reserve have been paid for.
 *
 * <p>It has to decode each entry, and keeps the result until the entry is applied.
 */
final class IndexGrowth {
  /** One entry's part: that of its events, or that of its results if it begins none. */
  private record Share(long bytes, long run, LongList events) {
    static final Share NONE = new Share(0, 0, LongList.of());
  }

  /** An entry of format 1 or 2 is not kept decoded. */
  private record Counted(byte[] encoded, @Nullable Stamped decoded, Share share) {}

  private final Queries state;

  private final Deque<Counted> entries = new ArrayDeque<>();

  /** So that an event counts once however many entries have a fragment of it. */
  private final EventKeys beginning = new EventKeys();

  /** What an event takes in each run that the state doesn't know yet. */
  private final Long2LongOpenHashMap ofNewRuns = new Long2LongOpenHashMap();

  private long bytes;

  IndexGrowth(Queries state) {
    this.state = state;
  }

  long bytes() {
    return bytes;
  }

  /** Counts the command that comes next in the log, and returns what it adds. */
  long add(byte[] encoded) {
    if (encoded.length == 0) {
      return 0;
    }
    Stamped decoded = Stamped.isStamped(encoded) ? Stamped.CODEC.decode(encoded) : null;
    Share share = shareOf(decoded == null ? Stamped.commandOf(encoded) : decoded.command());
    entries.add(new Counted(encoded, decoded, share));
    bytes += share.bytes;
    return share.bytes;
  }

  private Share shareOf(Command command) {
    if (command instanceof Command.Put put) {
      return shareOfPut(put.run(), put.rows());
    } else if (command instanceof Command.Act act) {
      return shareOfActions(act.actions(), action -> Decision.NO_RESULT, List.of());
    } else if (command instanceof Command.ActWithResults act) {
      return shareOfActions(act.actions(), act.results()::get, act.borrowing());
    } else if (command instanceof Command.Configure configure) {
      RunConfig config = configure.config();
      ofNewRuns.keySet().removeIf((long run) -> state.config(run) != null);
      ofNewRuns.put(config.run(), Footprint.ofSavedEvent(config.settings()));
    }
    return Share.NONE;
  }

  private Share shareOfPut(long run, FragmentTable rows) {
    LongList events = new LongArrayList();
    long previous = 0;
    long counted = 0;
    for (int row = 0; row < rows.count(); row++) {
      long event = rows.event(row);
      if (row == 0 || !EventKeys.shareWord(event, previous)) {
        counted = state.begunAround(run, event) | beginning.around(run, event);
      }
      previous = event;
      if ((counted & (1L << event)) == 0 && beginning.add(run, event)) {
        events.add(event);
      }
    }
    if (events.isEmpty()) {
      return Share.NONE;
    }
    RunConfig config = state.config(run);
    long eachBytes =
        config == null
            ? ofNewRuns.getOrDefault(run, Footprint.ofSavedEvent(Limits.MAX_SUBDETECTORS))
            : Footprint.ofSavedEvent(config.settings());
    return new Share(events.size() * eachBytes, run, events);
  }

  private static Share shareOfActions(
      List<Action> actions, IntFunction<byte[]> resultOf, List<Integer> borrowing) {
    long extraBytes = 0;
    for (int i = 0; i < actions.size(); i++) {
      extraBytes +=
          borrowing.contains(i)
              ? 0
              : Decision.extraBytes(actions.get(i).stream(), resultOf.apply(i));
    }
    return new Share(extraBytes, 0, LongList.of());
  }

  /** The oldest command that was counted is being applied. Returns it decoded, if it can. */
  @Nullable Stamped onApplied(byte[] encoded) {
    if (entries.isEmpty() || entries.element().encoded != encoded) {
      return null;
    }
    Counted entry = entries.remove();
    Share share = entry.share;
    bytes -= share.bytes;
    for (int i = 0; i < share.events.size(); i++) {
      beginning.remove(share.run, share.events.getLong(i));
    }
    return entry.decoded;
  }
}
