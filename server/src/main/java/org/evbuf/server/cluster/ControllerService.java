package org.evbuf.server.cluster;

import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.OrderOrigin;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.controller.AdminCommands;
import org.evbuf.server.controller.EndingWaits;
import org.evbuf.server.controller.GroupLosses;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.controller.NodeLiveness;
import org.evbuf.server.controller.Planner;
import org.evbuf.server.controller.RecentOrders;
import org.evbuf.server.events.DoneBlocks;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Forks;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.ControllerReplica;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.ClientLink;
import org.evbuf.server.support.Refusals;
import org.jspecify.annotations.Nullable;

/**
 * The controller, on the node that owns its group: takes nodes' reports and operators' commands,
 * and commits and spreads edits of the map.
 */
public final class ControllerService {

  private static final Reply NO_ROOM =
      new Reply.Busy(Answer.NO_MAJORITY, "the controller's disk is full");

  private record WaitingCommand(
      Request.ToController request,
      Request.@Nullable Ticketed send,
      long term,
      BooleanSupplier lasts,
      Consumer<Reply> caller) {}

  /** Commands wait here while an edit commits, and then share the next. */
  private final Deque<WaitingCommand> waiting = new ArrayDeque<>();

  private final LongSupplier clockMs;
  private final Space space;
  private final PeerTable peers;
  private final Replicas replicas;
  private final RunRecorder recorder;
  private @Nullable NodeLiveness liveness;
  private RecentOrders recentOrders = new RecentOrders(Long.MAX_VALUE);
  private BlockCensus blocks = new BlockCensus();
  private EndingWaits endings = new EndingWaits(0);
  private long term;
  private long identityDraw;
  private boolean editing;
  private long plannedMs;
  private boolean planSoon;

  public ControllerService(
      LongSupplier clockMs, Space space, PeerTable peers, Replicas replicas, RunRecorder recorder) {
    this.clockMs = clockMs;
    this.space = space;
    this.peers = peers;
    this.replicas = replicas;
    this.recorder = recorder;
  }

  private ControllerReplica replica() {
    return replicas.controller();
  }

  private MapMachine records() {
    return replica().records();
  }

  /** What the nodes have reported in this term, or null if this node isn't the controller. */
  private @Nullable NodeLiveness liveness() {
    if (!replica().serving()) {
      return null;
    }
    if (liveness == null || term != replica().term()) {
      term = replica().term();
      liveness = new NodeLiveness(clockMs, () -> recorder.uptimeMs(replica()));
      recentOrders = new RecentOrders(clockMs.getAsLong());
      blocks = new BlockCensus();
      endings = new EndingWaits(clockMs.getAsLong());
      identityDraw = AdminCommands.drawIdentities(replica().random);
      editing = false;
    }
    return liveness;
  }

  /** The controller's owner, if this node is in its group and knows it; otherwise 0. */
  long owner() {
    return replica().leader();
  }

  /**
   * Whether this node owns the controller, or is in touch with a majority of it that waits for a
   * witness. What is left of a former cluster is neither.
   */
  boolean speaksForMajority() {
    return owner() == peers.selfId()
        || (!replica().blank() && !replica().rollbackGuard().awaited().isEmpty());
  }

  /** Every node's last report, if this node is serving as the controller. */
  public List<Reply.Heard> reports() {
    NodeLiveness current = liveness();
    return current == null ? List.of() : current.reports();
  }

  /** The runs in which an ending's wait stands still, if this node is the controller. */
  public List<Long> heldEndings() {
    return replica().serving() ? endings.heldRuns() : List.of();
  }

  public void tick() {
    recorder.tick(replica(), this::reports);
    NodeLiveness current = liveness();
    if (current != null) {
      current.tick();
      endings.tick(records().map(), clockMs.getAsLong(), current::heldPuts, recorder::isBusy);
    }
    editNext();
  }

  /**
   * Plans if that is due, and otherwise takes the waiting commands, so neither starves the other.
   */
  private void editNext() {
    NodeLiveness current = liveness();
    if (current == null || !space.fitsControl()) {
      while (!waiting.isEmpty()) {
        waiting.remove().caller.accept(current == null ? Refusals.CHANGING_OWNER : NO_ROOM);
      }
      return;
    }
    if (!editing) {
      endings.follow(records().map(), clockMs.getAsLong());
      records().skipFor(term).ifPresent(skip -> commit(skip, reply -> {}));
    }
    if (!editing
        && clockMs.getAsLong() - plannedMs >= (planSoon ? soonMs() : ControllerClient.REPORT_MS)) {
      plannedMs = clockMs.getAsLong();
      MapEdit edit = Planner.plan(records().map(), current);
      planSoon = !edit.isEmpty();
      if (planSoon) {
        commit(edit, reply -> {});
      }
    }
    if (!editing && endings.anyIsDue(records().map())) {
      takeCommands(current);
    }
    while (!editing && !waiting.isEmpty()) {
      takeCommands(current);
    }
  }

  /** Each edit costs every node some work, so a larger cluster makes fewer and larger ones. */
  private long soonMs() {
    return Math.min(
        ControllerClient.REPORT_MS / 4,
        ControllerClient.SOON_MS + records().map().nodes().size() / 2);
  }

  /**
   * Says whether this node is the controller, and so has dealt with the report. A node whose
   * release lacks the cluster's level hears nobody, so it must count as down.
   */
  boolean onReport(NodeReport report) {
    NodeLiveness current = liveness();
    if (current != null && report.release().release().speaks(records().map().level())) {
      current.hear(report);
      planSoon |= Planner.isNews(records().map(), report);
    }
    return current != null;
  }

  void onSalvageNews(PeerMessage.OfSalvage news) {
    NodeLiveness current = liveness();
    if (current != null) {
      if (news instanceof PeerMessage.NameHeir order) {
        current.salvageNews.onHeir(order.group(), order.heir());
      } else if (news instanceof PeerMessage.ShutOut found) {
        current.salvageNews.onShutOut(found.node(), found.address());
      }
      planSoon = true;
    }
  }

  /** Says whether this node is the controller, and so has dealt with the request. */
  boolean onAskToRejoin(PeerMessage.AskToRejoin ask) {
    NodeLiveness current = liveness();
    if (current != null && !records().isLost(ask.node())) {
      current.distrust(ask.node());
      List<ClusterMap.Group> needing =
          current.neededDisks.groupsNeeding(records().map(), ask.node(), ask.groupsOnDisk());
      needing.forEach(group -> askOwner(group, ask.node()));
      if (needing.isEmpty()) {
        List<Long> generations =
            records().map().groups().stream().map(ControllerService::generationOf).toList();
        peers.sendNow(
            ask.node(),
            ask.address(),
            false,
            List.of(
                new PeerMessage.Rejoin(generations, current.neededDisks.lossesFor(ask.node()))));
      }
    }
    return current != null;
  }

  private static long generationOf(ClusterMap.Group group) {
    return Generation.ofIndex(group.members().index());
  }

  /** Any member may be the owner by now. */
  private void askOwner(ClusterMap.Group group, long untrusted) {
    PeerMessage.AskIfNeeded ask =
        new PeerMessage.AskIfNeeded(group.id(), generationOf(group), untrusted);
    answerIfOwner(ask, this::onNotNeeded);
    Stream.concat(group.members().all().stream(), group.target().stream())
        .distinct()
        .filter(member -> member != peers.selfId() && member != untrusted)
        .forEach(member -> peers.send(member, ask));
  }

  /** Runs on any node. Only a group's owner knows what the untrusted disk has acknowledged. */
  void answerIfOwner(PeerMessage.AskIfNeeded ask, Consumer<PeerMessage.NotNeeded> answer) {
    Replica replica = replicas.get(ask.group());
    Leadership<StoredEntry> leadership =
        replica == null || Generation.ofTerm(replica.term()) != ask.generation()
            ? null
            : replica.leadership();
    if (replica != null && leadership != null) {
      leadership.confirmRead(
          confirmed -> {
            if (confirmed && leadership.holders().canDoWithout(ask.node())) {
              GroupLosses losses = lossesOf(replica, leadership);
              if (losses.fragments().size() <= GroupLosses.MOST_FRAGMENTS) {
                answer.accept(new PeerMessage.NotNeeded(ask.node(), losses));
              }
            }
          });
    }
  }

  private static GroupLosses lossesOf(Replica replica, Leadership<StoredEntry> leadership) {
    if (!(replica instanceof EventReplica events)) {
      return new GroupLosses(replica.group, List.of(), List.of());
    }
    List<GroupLosses.Fragment> lost =
        leadership.holders().foundOutOfReach() || events.lacksLost()
            ? events
                .payloads()
                .lackingKeys()
                .limit(GroupLosses.MOST_FRAGMENTS + 1)
                .map(key -> new GroupLosses.Fragment(key.run(), key.event(), key.subdetector()))
                .toList()
            : List.of();
    return new GroupLosses(
        replica.group,
        lost,
        replica.log().history().forks().stream().filter(Forks.Fork::beginsEra).toList());
  }

  /** Runs on any node, like {@link #onFinalBlocks}. */
  PeerMessage.BlockProgress ownBlockProgress() {
    List<Integer> groups = new ArrayList<>();
    Map<Long, DoneBlocks> least = new TreeMap<>();
    for (EventReplica replica : replicas.ofEvents()) {
      if (replica.serving()) {
        groups.add(replica.group);
        replica
            .events()
            .blockRetention()
            .progress()
            .forEach(each -> least.merge(each.run(), each, DoneBlocks::least));
      }
    }
    return new PeerMessage.BlockProgress(groups, List.copyOf(least.values()));
  }

  void onBlockProgress(
      PeerMessage.BlockProgress progress, Consumer<PeerMessage.FinalBlocks> answer) {
    if (liveness() != null) {
      List<DoneBlocks> agreed =
          blocks.hear(progress.groups(), progress.least(), records().map().groups().size());
      if (!agreed.isEmpty()) {
        answer.accept(new PeerMessage.FinalBlocks(agreed));
      }
    }
  }

  void onFinalBlocks(PeerMessage.FinalBlocks agreed) {
    for (EventReplica replica : replicas.ofEvents()) {
      if (replica.serving()) {
        replica.events().blockRetention().hear(agreed.least());
      }
    }
  }

  void onNotNeeded(PeerMessage.NotNeeded answer) {
    NodeLiveness current = liveness();
    if (current != null) {
      current.neededDisks.onNotNeeded(answer.node(), answer.losses());
    }
  }

  /**
   * Handles a request, once a round has confirmed that this node is the controller.
   *
   * @param send what an order came in
   * @param lasts whether an order may still act when the edits before it have committed
   */
  public void handle(
      ClientLink link,
      Request.ToController request,
      Request.@Nullable Ticketed send,
      BooleanSupplier lasts,
      Consumer<Reply> caller) {
    NodeLiveness current = liveness();
    if (current == null) {
      caller.accept(Refusals.CHANGING_OWNER);
      return;
    }
    if (request instanceof Request.Status status) {
      caller.accept(
          new Reply.Reports(peers.selfId(), records().map().version(), current.reports())
              .pageFrom(status.firstNode()));
    } else if (request instanceof Request.FetchLatestMap fetch) {
      caller.accept(records().newsSince(fetch.knownVersion()));
    } else if (request instanceof Request.ReportRefusals refusals) {
      recorder.add(link, refusals, caller);
    } else if (request instanceof Request.Summarise asked) {
      caller.accept(records().summarise(asked.run(), clockMs.getAsLong()));
    } else {
      waiting.add(new WaitingCommand(request, send, term, lasts, caller));
      editNext();
    }
  }

  /** Whether the order only asks how a close is getting on. Call it only on the owner. */
  public boolean repeatsAClose(Request.Order order) {
    return order instanceof Request.CloseRun close
        && records()
            .map()
            .run(close.run())
            .filter(run -> run.state() != RunRecord.State.OPEN)
            .isPresent();
  }

  private void takeCommands(NodeLiveness current) {
    AdminCommands commands =
        new AdminCommands(
            records().map(),
            records().summaries(),
            current,
            peers.leastRoomForRuns(),
            identityDraw);
    List<Consumer<Reply>> answers = new ArrayList<>();
    boolean tried = false;
    while (!waiting.isEmpty() && hasRoom(commands)) {
      WaitingCommand command = waiting.remove();
      boolean tries = command.request instanceof Request.TryCommit;
      tried |= tries;
      Reply decided = tries ? new Reply.Done() : decide(command, commands);
      answers.add(
          outcome ->
              command.caller.accept(outcome instanceof Reply.Done ? orMap(decided) : outcome));
    }
    // Last, as any order may have lengthened a wait.
    for (Request.ToController close : endings.dueCloses(commands.map())) {
      if (hasRoom(commands)) {
        commands.decide(close);
      }
    }
    Consumer<Reply> answerAll = outcome -> answers.forEach(answer -> answer.accept(outcome));
    if (commands.edit().isEmpty() && !tried) {
      answerAll.accept(new Reply.Done());
    } else {
      commit(commands.edit(), answerAll);
    }
  }

  private boolean hasRoom(AdminCommands commands) {
    return editCodec().size(commands.edit()) < Planner.MAX_RUN_BYTES_PER_EDIT;
  }

  private @Nullable Reply decide(WaitingCommand command, AdminCommands commands) {
    if (command.term != term) {
      // Another owner may have carried out later orders since.
      return Refusals.CHANGING_OWNER;
    } else if (!command.lasts.getAsBoolean()) {
      return Refusals.ORDER_LAPSED;
    } else if (command.send != null && recentOrders.mayHaveOvertaken(command.send)) {
      return new Reply.Refused(Answer.NO_MAJORITY, OrderOrigin.OVERTAKEN);
    }
    Reply decided = commands.decide(command.request);
    if (command.request instanceof Request.End order && decided instanceof Reply.Run ending) {
      endings.onOrder(order.ending(), ending.run(), clockMs.getAsLong());
    }
    if (command.send != null && decided instanceof Reply.Run done) {
      if (records().map().run(done.run().run()).isEmpty()) {
        recentOrders.onOpened(done.run().run(), clockMs.getAsLong());
      }
      recentOrders.onCarriedOut(command.send);
    }
    return decided;
  }

  private Reply orMap(@Nullable Reply decided) {
    return decided != null ? decided : new Reply.Map(records().encoded());
  }

  private Codec<MapEdit> editCodec() {
    return MapEdit.CODEC.at(peers.level());
  }

  private void commit(MapEdit edit, Consumer<Reply> then) {
    editing = true;
    if (!edit.runs().isEmpty() || edit.nodes().stream().anyMatch(ClusterMap.Node::out)) {
      recorder.update(replica(), reports());
    }
    replica()
        .propose(
            editCodec(),
            edit,
            Unpooled.EMPTY_BUFFER,
            outcome -> {
              editing = false;
              then.accept(outcome);
              if (outcome instanceof Reply.Done) {
                if (!edit.isEmpty()) {
                  spread(edit);
                }
                editNext();
              }
            });
  }

  /** A node that misses an edit sees a newer version in some peer's packet, and asks that peer. */
  private void spread(MapEdit edit) {
    PeerMessage message = new PeerMessage.MapEdits(List.of(editCodec().encode(edit)));
    for (ClusterMap.Node each : records().map().nodes()) {
      if (each.id() != peers.selfId() && peers.heardWithin(each.id(), NodeLiveness.QUIET_MS)) {
        // On the link that answers its reports. A bulk link to each would take hundreds of
        // handshakes.
        peers.send(each.id(), message);
      }
    }
  }
}
