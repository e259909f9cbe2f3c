package org.evbuf.simulator.check;

import static org.evbuf.simulator.world.Violation.Rule.ONE_FENCED_CLAIM;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Placement;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.events.Stamped;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.replica.LogRecord;
import org.evbuf.server.rulings.Part;
import org.evbuf.server.rulings.Rounds;
import org.evbuf.server.rulings.RuledSpan;
import org.evbuf.server.rulings.Ruling;
import org.evbuf.server.rulings.RulingMessage;
import org.evbuf.server.rulings.Rulings.Slot;
import org.evbuf.server.store.Frame;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.Violation;

/**
 * Checks in what nodes say to each other that no range has two holders. No two groups may log a put
 * of one range, committed or not, since a salvage applies both kinds. And no two may be given the
 * right to: a judge never changes its word, and none says HOME where the stand-in says AWAY.
 */
public final class HolderRule implements Network.Tap {
  private record Range(long run, long range) {}

  private record Told(Part judge, RuledSpan span) {}

  private final Map<Long, Placement> judgedRuns = new HashMap<>();
  private final Map<Range, Integer> holders = new HashMap<>();
  private final Map<Slot, Set<Told>> told = new HashMap<>();

  /** Another cluster is formed, which may use the same run numbers. */
  public void forgetCluster() {
    judgedRuns.clear();
    holders.clear();
    told.clear();
  }

  /** Empty if the run has no judges, or no group has logged a put of the event's range. */
  public OptionalInt holderOf(long run, long event) {
    Placement placement = judgedRuns.get(run);
    Integer group =
        placement == null ? null : holders.get(new Range(run, placement.rangeOf(event)));
    return group == null ? OptionalInt.empty() : OptionalInt.of(group);
  }

  @Override
  public void onSend(Host from, Host to, Object message) {
    if (message instanceof Packet packet) {
      packet.messages().forEach(this::hear);
    }
  }

  private void hear(PeerMessage message) {
    if (message instanceof PeerMessage.Entries entries
        && entries.group() != ClusterMap.CONTROLLER) {
      for (Frame frame : Frame.allIn(entries.spans())) {
        if (frame.head(LogRecord.CODEC) instanceof LogRecord.AnyEntry entry
            && entry.kind() == LogRecord.Kind.COMMAND
            && entry.content().length > 0) {
          onLogged(entries.group(), Stamped.commandOf(entry.content()));
        }
      }
    } else if (message instanceof PeerMessage.OfRulings sent
        && sent.message().body() instanceof RulingMessage.Tell tell) {
      tell.spans()
          .forEach(span -> onTold(sent.message().slot(), sent.message().from().part(), span));
    }
  }

  private void onLogged(int group, Command command) {
    if (command instanceof Command.Configure configure) {
      RunConfig config = configure.config();
      if (config.judged()) {
        judgedRuns.put(config.run(), config.placement());
      }
    } else if (command instanceof Command.Put put) {
      Placement placement = judgedRuns.get(put.run());
      FragmentTable rows = put.rows();
      for (int row = 0; placement != null && row < rows.count(); row++) {
        Range range = new Range(put.run(), placement.rangeOf(rows.event(row)));
        int first = holders.computeIfAbsent(range, any -> group);
        if (first != group) {
          throw new Violation(
              ONE_FENCED_CLAIM, "%s has two holders: groups %d and %d", range, first, group);
        }
      }
    }
  }

  private void onTold(Slot slot, Part judge, RuledSpan span) {
    Told now = new Told(judge, span);
    Set<Told> earlier = told.computeIfAbsent(slot, first -> new LinkedHashSet<>());
    for (Told before : earlier) {
      if (contradicts(now, before) || contradicts(before, now)) {
        throw new Violation(
            ONE_FENCED_CLAIM, "%s may get two holders: %s follows %s", slot, now, before);
      }
    }
    earlier.removeIf(
        before -> before.judge == judge && covers(span.rounds(), before.span.rounds()));
    earlier.add(now);
  }

  private static boolean contradicts(Told away, Told home) {
    return away.span.ruling() == Ruling.AWAY
        && home.span.ruling() == Ruling.HOME
        && (away.judge == home.judge || away.judge == Part.STAND_IN)
        && away.span.rounds().first() <= home.span.rounds().last()
        && home.span.rounds().first() <= away.span.rounds().last();
  }

  private static boolean covers(Rounds outer, Rounds inner) {
    return outer.contains(inner.first()) && outer.contains(inner.last());
  }
}
