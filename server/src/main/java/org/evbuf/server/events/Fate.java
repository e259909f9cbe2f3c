package org.evbuf.server.events;

import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.jspecify.annotations.Nullable;

/** What a group shows of a fragment or a keep that one of its replicas has dropped from its log. */
public enum Fate {
  /** Nothing yet. */
  OPEN,
  /** The group lacks the fragment, and would still take it. */
  ABSENT,
  /** The event has gone on without it, or may have. */
  MISSED,
  /** The event has gone on with it or with another in its place, and nothing is left to compare. */
  SUPERSEDED,
  /** The group has the very same. */
  SAME;

  /** A group forgets, so what it has once settled stands. */
  public Fate after(Fate shown) {
    return (this == OPEN || this == ABSENT) && shown != OPEN ? shown : this;
  }

  /** The keeps among a log entry's verdicts. */
  public static List<Action> keepsOf(byte[] entry) {
    Command command = entry.length == 0 ? null : Stamped.commandOf(entry);
    List<Action> actions = List.of();
    if (command instanceof Command.Act act) {
      actions = act.actions();
    } else if (command instanceof Command.ActWithResults act) {
      actions = act.actions();
    }
    return actions.stream().filter(action -> action.kind() == Action.Kind.KEEP).toList();
  }

  /** That of each fragment or keep of the entry in turn, by a current state of its group. */
  public static List<Fate> ofEntry(byte[] entry, EventMachine group) {
    if (Stamped.commandOf(entry) instanceof Command.Put put) {
      Run run = group.index.runs.get(put.run());
      FragmentTable rows = put.rows();
      return IntStream.range(0, rows.count()).mapToObj(row -> ofFragment(run, rows, row)).toList();
    }
    return keepsOf(entry).stream()
        .map(keep -> ofKeep(group.index.runs.get(keep.run()), keep))
        .toList();
  }

  private static Fate ofFragment(@Nullable Run run, FragmentTable rows, int row) {
    if (run == null || rows.subdetector(row) >= run.subdetectors()) {
      return ABSENT;
    }
    Event event = run.events.get(rows.event(row));
    Answer answer = Queries.settledAnswer(run, event, rows, row);
    if (answer == null) {
      return ABSENT;
    } else if (event != null && event.compare(rows, row) == Likeness.SAME_LENGTH) {
      return SUPERSEDED;
    }
    return switch (answer) {
      case SAVED -> SAME;
      case FINISHED, TOO_LATE -> run.incomplete == 0 ? SUPERSEDED : MISSED;
      default -> MISSED;
    };
  }

  /** An event whose keep is lost is filtered again, so only a delete can cost it. */
  private static Fate ofKeep(@Nullable Run run, Action keep) {
    Event event = run == null ? null : run.events.get(keep.event());
    if (event == null) {
      return run != null && run.forgot(keep.event()) ? SUPERSEDED : OPEN;
    } else if (event.keepToken == keep.token()) {
      return SAME;
    } else if (event.keepToken != 0 || event.isKept()) {
      return SUPERSEDED;
    }
    return event.state == EventState.GONE ? MISSED : OPEN;
  }
}
