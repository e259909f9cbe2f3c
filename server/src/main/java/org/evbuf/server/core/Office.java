package org.evbuf.server.core;

import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunTable;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Dispatch;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.RunSurvey;
import org.evbuf.server.events.RunTerms;
import org.evbuf.server.events.Stamped;
import org.evbuf.server.events.Timers;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.support.Rare;
import org.jspecify.annotations.Nullable;

/** One term as the owner of a group of events: proposes what the clock and the map call for. */
final class Office {

  /** Claims, actions and marks pile up if the group hears but can't commit. */
  private static final int MAX_UNCOMMITTED_COMMANDS = 2048;

  final long term;
  final Replica replica;
  final Dispatch dispatch;
  final Timers timers;
  final RunSurvey survey;
  final Beginnings beginnings = new Beginnings();

  /** The results and lists of streams of keeps that are not yet applied. */
  long proposedDecisionBytes;

  private final Shared node;

  /** The newest terms of each run that are in the log, applied or not. */
  private final Map<Long, RunTerms> proposedTerms = new HashMap<>();

  /** The runs as they were when the group last had all their changes. */
  private RunTable followedRuns = ClusterMap.NONE.runTable();

  private long mapVersion;
  private int commandsUnderWay;
  private int choresUnderWay;
  private boolean stepping;
  private boolean closedARun;

  Office(Shared node, Replica replica) {
    this.node = node;
    this.replica = replica;
    term = replica.raft.term();
    dispatch = new Dispatch(replica.events());
    timers = new Timers(replica.events(), node.store().sizes().stepEvents());
    survey = new RunSurvey(replica.events(), replica.group);
  }

  Queries queries() {
    return replica.events().queries();
  }

  long msSinceFollowersChosen() {
    Leadership<StoredEntry> leadership = replica.raft.leadership();
    return leadership == null ? 0 : (long) leadership.ticksSinceChoice() * NodeCore.TICK_MS;
  }

  /** Whether a client's command without payload may be proposed now. */
  boolean takesCommand() {
    return commandsUnderWay < MAX_UNCOMMITTED_COMMANDS && node.space().fitsControl();
  }

  void propose(Command command, Consumer<Reply> waiter) {
    replica.propose(Stamped.CODEC, timers.stamp(command), Unpooled.EMPTY_BUFFER, counted(waiter));
  }

  /** As {@link #propose}, for a command that nobody waits for, and which so can share a round. */
  void proposeGathered(Command command, Consumer<Reply> waiter) {
    replica.proposeGathered(Stamped.CODEC, timers.stamp(command), counted(waiter));
  }

  private Consumer<Reply> counted(Consumer<Reply> waiter) {
    commandsUnderWay++;
    return outcome -> {
      commandsUnderWay--;
      waiter.accept(outcome);
    };
  }

  /** Marks a span, in several entries if it holds many events, and answers with their count. */
  void mark(Command.MarkSpan span, long markedBefore, Consumer<Reply> caller) {
    long lastEvent = queries().endOfStep(span, node.store().sizes().stepEvents());
    propose(
        new Command.MarkSpan(span.run(), span.firstEvent(), lastEvent),
        outcome -> {
          if (outcome instanceof Reply.Count marked && lastEvent == span.lastEvent()) {
            caller.accept(new Reply.Count(markedBefore + marked.count()));
          } else if (outcome instanceof Reply.Count marked && lasts() && takesCommand()) {
            mark(
                new Command.MarkSpan(span.run(), lastEvent + 1, span.lastEvent()),
                markedBefore + marked.count(),
                caller);
          } else {
            caller.accept(new Reply.InDoubt());
          }
        });
  }

  boolean lasts() {
    return replica.serving() && replica.raft.term() == term;
  }

  /** The worst condition among the nodes of the group's live replicas. */
  Vitals vitals() {
    Membership members = replica.raft.log().members();
    Vitals worst = Vitals.UNKNOWN;
    for (long voter : members.voters()) {
      worst = worst.worst(node.peers().vitalsOf(voter));
    }
    for (long learner : members.learners()) {
      worst = worst.worst(node.peers().vitalsOf(learner));
    }
    return worst;
  }

  long uncommittedBytes() {
    RaftLog<StoredEntry> log = replica.raft.log();
    return log.bytesBetween(log.commit(), log.lastIndex());
  }

  /** Whether every live replica is sure to have room for this much more. */
  boolean replicasHaveRoom(Vitals vitals, int bytes) {
    long uncommitted = uncommittedBytes();
    return uncommitted + bytes
        <= (uncommitted == 0 ? vitals.headroomBytes() : vitals.creditBytes());
  }

  /**
   * The run's terms, which are put in the log if they aren't there. Null if this node knows of
   * none.
   */
  @Nullable RunTerms terms(long run) {
    RunTerms known = knownTerms(run);
    RunRecord record = known != null ? null : node.map().run(run).orElse(null);
    return record == null ? known : learn(record);
  }

  private @Nullable RunTerms knownTerms(long run) {
    RunTerms proposed = proposedTerms.get(run);
    return proposed != null ? proposed : queries().terms(run);
  }

  private @Nullable RunTerms learn(RunRecord record) {
    RunTerms terms =
        node.space().fitsControl() ? RunTerms.of(node.map(), record, replica.group) : null;
    if (terms != null) {
      proposedTerms.put(terms.run(), terms);
      propose(
          new Command.Terms(terms),
          reply -> {
            proposedTerms.remove(terms.run(), terms);
            closedARun |= terms.closed();
          });
    }
    return terms;
  }

  /** Puts changes to runs into the log. */
  void followMap() {
    if (mapVersion != node.map().version() && !stepping && node.space().fitsControl()) {
      mapVersion = node.map().version();
      for (RunRecord record : node.map().runTable().unclosedOrChangedSince(followedRuns)) {
        RunTerms known = knownTerms(record.run());
        if (known == null
            ? record.state() != RunRecord.State.CLOSED
            : known.revision() < record.revision()) {
          if (stepToward(record)) {
            return;
          }
          learn(record);
        }
      }
      if (node.space().fitsControl()) {
        followedRuns = node.map().runTable();
      }
    }
  }

  /** If the run's new terms would mark many events at once, marks some first and says so. */
  private boolean stepToward(RunRecord record) {
    RunTerms terms = RunTerms.of(node.map(), record, replica.group);
    Command step = terms == null ? null : timers.stepToward(terms);
    if (step != null) {
      Rare.MARKED_IN_STEPS.reached();
      stepping = true;
      mapVersion = 0;
      propose(
          step,
          reply -> {
            stepping = false;
            if (reply instanceof Reply.Done && lasts()) {
              followMap();
            }
          });
    }
    return stepping;
  }

  /** Whether the group has closed a run since the last call. */
  boolean takeClosedARun() {
    boolean closed = closedARun;
    closedARun = false;
    return closed;
  }

  void runTimers() {
    beginnings.age(replica.raft.log());
    if (choresUnderWay > 0 || !node.space().fitsControl()) {
      return;
    }
    Vitals vitals = vitals();
    for (Command command : timers.due(vitals.goneShareBytes(), vitals.stuckMs())) {
      choresUnderWay++;
      propose(
          command,
          reply -> {
            choresUnderWay--;
            node.stats().expiredLeases +=
                reply instanceof Reply.Count expired ? expired.count() : 0;
          });
    }
  }
}
