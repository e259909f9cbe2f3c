package org.evbuf.server.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evbuf.protocol.Membership;
import org.evbuf.server.raft.RaftMessage.Ack;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Invariant;
import org.evbuf.server.support.Ticks;
import org.jspecify.annotations.Nullable;

/** One term as the leader: replicates the log, commits it, and confirms reads. */
public final class Leadership<E extends LogEntry> {
  static final int HEARTBEAT_TICKS = Ticks.PER_HEARTBEAT;

  /** A leader that hears from no majority for this long steps down. */
  static final int QUORUM_TICKS = 40;

  /** After this long without an entry, an empty one puts the commit index on the disks. */
  private static final int RECORD_COMMIT_TICKS = 8;

  private static final int TRANSFER_TICKS = 12;
  private static final int MAX_REFUSALS = 16;

  /** A read waiting for its round. It is told whether this leader was still the leader. */
  private record Read(long round, Consumer<Boolean> then) {}

  private final long self;
  private final long term;
  private final RaftLog<E> log;
  private final RaftHost<E> host;
  private final FollowerPolicy policy;
  private final long firstIndex;
  private final Followers followers;
  private final Replicator<E> replicator;
  private final Deque<Read> reads = new ArrayDeque<>();
  private final Map<Long, Integer> failedTransfers = new HashMap<>();
  private final FollowerChoice choice;
  private final PayloadHolders holders;
  private final IdleTimer idle;
  private final Attendance attendance;
  private final IndexHistory durableIndexes = new IndexHistory();
  private final LagMeter commitLag = new LagMeter();
  private long durableIndex;

  /** The commit index stands still until this has been appended or given up. */
  private @Nullable Membership waitingChange;

  /** Later entries wait for the host's next round. */
  private long releasedIndex;

  private long round;
  private boolean heartbeatDue = true;

  private boolean choiceDue = true;

  private long successor;
  private int transferTicksLeft;
  private boolean successorAsked;
  private long recordedIndex;
  private long quietIndex;
  private int quietTicks;

  Leadership(
      long self,
      long term,
      RaftLog<E> log,
      RaftHost<E> host,
      FollowerPolicy policy,
      ByteLimits limits,
      Set<Long> voted) {
    this.self = self;
    this.term = term;
    this.log = log;
    this.host = host;
    this.policy = policy;
    followers = new Followers(self, log);
    replicator = new Replicator<>(term, log, host, limits, followers.all);
    // Only an entry of its own term lets a leader commit older ones (Raft 5.4.2).
    firstIndex = log.lastIndex() + 1;
    attendance = new Attendance(self, log, followers, limits);
    write(attendance.first(voted));
    choice = new FollowerChoice(log, policy, limits, followers.all, firstIndex);
    holders = new PayloadHolders(self, log, host, policy, followers.all);
    idle = new IdleTimer(host);
  }

  /**
   * Sends each voter just what it lacks, so that none rejects the first entry, and no payload to a
   * member that is lost. What is committed goes bare.
   */
  void start(Map<Long, RaftMessage.VoteReply> votes, long lostLeader) {
    for (Progress follower : followers.all) {
      follower.bareThrough = log.commit();
      RaftMessage.VoteReply vote = votes.get(follower.node);
      if (vote != null && vote.last().index() > 0) {
        boolean agrees = log.hasTermAt(vote.last().index(), vote.last().term());
        follower.resumeAfter(
            Math.min(firstIndex - 1, agrees ? vote.last().index() : vote.commit()));
      } else if (vote == null && (follower.node == lostLeader || policy.silent(follower.node))) {
        follower.silentTicks = QUORUM_TICKS;
      }
    }
  }

  /** Whether it will serve as soon as its first entry has committed. */
  public boolean takingOver() {
    return log.commit() < firstIndex;
  }

  /** Whether the applied state is current and the log takes entries. */
  public boolean serving() {
    return log.commit() >= firstIndex && successor == 0;
  }

  public void propose(E entry) {
    Invariant.check(serving() && entry.term() == term, "a proposal out of turn");
    log.append(entry);
    if (attendance.pressing()) {
      callRoll();
    }
  }

  /**
   * Calls back once a round begun after this call has confirmed this leader, or it has stepped
   * down.
   */
  public void confirmRead(Consumer<Boolean> then) {
    confirmReadAtNextHeartbeat(then);
    heartbeatDue = true;
  }

  /** The same for a read that can wait, and then costs no packet. */
  public void confirmReadAtNextHeartbeat(Consumer<Boolean> then) {
    reads.add(new Read(round + 1, then));
  }

  /** One change at a time, and only after a commit in this term (the dissertation's erratum). */
  public boolean canChangeMembers() {
    return serving() && waitingChange == null && log.members().index() <= log.commit();
  }

  /**
   * A change takes effect as it is appended, so by then a majority of its voters must hold every
   * committed payload. In a swap those are the voters after it: the ones before have their majority
   * already, and may be too slow to fetch more. Nothing commits until they do, or a slower voter
   * would never catch up. That takes as long as each commit will afterwards. The change is given up
   * if they stop being {@link PayloadHolders#filled}.
   */
  public void changeMembers(List<Long> voters, List<Long> learners) {
    Membership old = log.members();
    boolean same = voters.equals(old.voters());
    Invariant.check(
        same
            || !old.swapping()
            || voters.equals(old.votersAfterSwap())
            || voters.equals(old.votersWithout(old.joining())),
        "a swap ends with other voters than those before or after it");
    change(
        same
            ? new Membership(0, voters, learners, old.leaving(), old.joining())
            : new Membership(0, voters, learners));
  }

  /** Ends a swap with both its voters. Any majority of those is a quorum of the swap too. */
  public void keepBoth() {
    change(new Membership(0, log.members().voters(), log.members().learners()));
  }

  /**
   * Promotes a learner in a voter's place. Until {@link #changeMembers} has removed one of the two,
   * or {@link #keepBoth} neither, no other voter may come or go.
   */
  public void beginSwap(long leaving, long joining) {
    Membership old = log.members();
    Invariant.check(old.voters().size() % 2 == 1, "a swap among an even number of voters");
    change(
        new Membership(
            0,
            Stream.concat(old.voters().stream(), Stream.of(joining)).toList(),
            old.learners().stream().filter(learner -> learner != joining).toList(),
            leaving,
            joining));
  }

  private void change(Membership change) {
    Invariant.check(
        canChangeMembers() && change.voters().contains(self), "a membership change out of turn");
    waitingChange = change;
    settle(change);
  }

  private void settle(Membership change) {
    if ((change.voters().equals(log.members().voters())
            && change.leaving() == log.members().leaving())
        || holders.majorityHoldsCommitted(change.votersAfterSwap())) {
      CoverageMark.MEMBERSHIP_CHANGED.reached();
      waitingChange = null;
      releasedIndex = log.lastIndex() + 1;
      List<Long> oldVoters = log.members().voters();
      if (oldVoters.size() % 2 == 0) {
        // Only then can the new voter take the place of an old one in a majority.
        followers.all.stream()
            .filter(each -> !oldVoters.contains(each.node))
            .forEach(learner -> learner.countsFrom = releasedIndex);
      }
      Membership members =
          new Membership(
              releasedIndex,
              change.voters(),
              change.learners(),
              change.leaving(),
              change.joining());
      log.append(host.write(releasedIndex, term, members));
      followers.trackMembers();
    } else if (!holders.majorityFilled(change.votersAfterSwap())) {
      waitingChange = null;
    }
    wantAllCopies();
  }

  /** Has every fit member get and fetch its payloads at once, for as long as this is repeated. */
  public void wantAllCopies() {
    choice.wantAllCopies();
    choose();
  }

  boolean wantsAllCopies() {
    return choice.demand() == CopyDemand.URGENT;
  }

  public PayloadHolders holders() {
    return holders;
  }

  public Syncs syncsOf(long index) {
    return Syncs.of(index, durableIndex, durableIndexes, followers.all);
  }

  /**
   * Stops taking entries, and asks the member to take over once it has them all.
   *
   * @param extraTicks how much longer than usual that may take
   */
  public void transferTo(long node, int extraTicks) {
    waitingChange = null;
    successor = node;
    successorAsked = false;
    transferTicksLeft = extraTicks + transferStepTicks();
    releasedIndex = log.lastIndex();
    choose();
    transferIfReady();
  }

  /**
   * The time for each of a transfer's two steps: the successor saves the last entries, and then its
   * new term. Giving up too early costs an election, so its disk gets twice its time.
   */
  private int transferStepTicks() {
    Progress receiver = followers.get(successor);
    return TRANSFER_TICKS
        + 2 * VoteSaving.ticksOf(List.of(successor), policy)
        + (receiver == null ? 0 : receiver.takeOverTicks());
  }

  /** Asks the one of these members that has the most entries to stand without the rest. */
  void askToStand(List<Long> members) {
    host.send(followers.furthestOf(members), new RaftMessage.TimeoutNow(term));
  }

  /** How often in this term the member has been chosen to take over, and has not. */
  public int failedTransfersTo(long node) {
    return failedTransfers.getOrDefault(node, 0);
  }

  /** How long the member lately took to answer a heartbeat. */
  public int roundTripTicks(long node) {
    Progress follower = followers.get(node);
    return follower == null ? 0 : follower.roundTripTicks();
  }

  /** How long entries wait to commit at present. */
  public int commitLagTicks() {
    return Math.max(commitLag.ticks(), commitLag.lastTicks());
  }

  /** Whether the member keeps up, is not being repaired, and knows the present membership. */
  public boolean upToDate(long node) {
    Progress follower = followers.get(node);
    return node == self || (follower != null && upToDate(follower));
  }

  /** Whether this other member has lately answered. */
  public boolean answers(long node) {
    return followers.all.stream().anyMatch(follower -> follower.node == node && follower.live());
  }

  /** Whether this other member has every committed entry, without which it gets no vote here. */
  public boolean hasCommitted(long node) {
    Progress follower = followers.get(node);
    return follower != null && follower.match >= log.commit();
  }

  /** Whether the log no longer reaches back to this other member. */
  public boolean needsState(long node) {
    Progress follower = followers.get(node);
    return follower != null && follower.sent < log.baseIndex();
  }

  /** Whether the member could be counted on for the next commit. A broken link shows at once. */
  public boolean keepsUp(long node) {
    Progress follower = followers.get(node);
    return node == self || (follower != null && follower.keepsUp());
  }

  /** Whether the member lacks entries, and has taken none for seconds. */
  public boolean stuck(long node) {
    Progress follower = followers.get(node);
    return follower != null && follower.stuck();
  }

  private boolean upToDate(Progress follower) {
    return holders.repaired(follower.status, follower.lackingDigest)
        && follower.keepsUp()
        && follower.match >= Math.max(log.members().index(), log.baseIndex());
  }

  /** For how many ticks on end the member has been {@link #upToDate}. */
  public int healthyTicks(long node) {
    Progress follower = followers.get(node);
    return follower == null ? 0 : follower.healthyTicks;
  }

  /** How many voters answer, take entries, and lack at most late copies, or what all lack. */
  public int copies() {
    return (holders.repaired(host.payloadStatus(), host.lackingDigest()) ? 1 : 0)
        + followers.countVoters(
            follower ->
                follower.match > 0
                    && holders.repaired(follower.status, follower.lackingDigest)
                    && follower.live()
                    && !follower.stuck());
  }

  void tick(long tick) {
    heartbeatDue |= tick % HEARTBEAT_TICKS == 0;

    durableIndexes.tick(durableIndex);
    commitLag.tick(log.commit(), releasedIndex);
    for (Progress follower : followers.all) {
      follower.tick(round, releasedIndex, tick % policy.paceOf(follower.node) == 0);
      follower.healthyTicks = upToDate(follower) ? Math.min(follower.healthyTicks + 1, 1 << 20) : 0;
    }
    replicator.tick(tick);
    if (successor != 0 && --transferTicksLeft < 0) {
      failedTransfers.merge(successor, 1, Integer::sum);
      successor = 0;
    }
    holders.tick(releasedIndex);
    if (waitingChange != null) {
      advanceCommit();
    }
    choice.tick(durableIndex, releasedIndex);
    choiceDue = true;
    if (serving()) {
      callRoll();
    }
    recordCommit();
    idle.tick(
        successor == 0
            && followers.heldByAll() == log.lastIndex()
            && followers.all.stream().allMatch(this::upToDate));
    if (quiesced()) {
      CoverageMark.GROUP_QUIESCED.reached();
    }
  }

  private void callRoll() {
    if (successor == 0) {
      attendance.due().ifPresent(this::write);
    }
  }

  private void write(RollCall call) {
    releasedIndex = log.lastIndex() + 1;
    log.append(host.writeRollCall(releasedIndex, term, call));
    attendance.onWritten(releasedIndex, call);
  }

  /**
   * A commit reaches the disks only in the header of a later entry. Without one, a restarted
   * replica would wait for voters that have been removed, and might not see that it has diverged.
   */
  private void recordCommit() {
    quietTicks = quietIndex == log.commit() ? Math.min(quietTicks + 1, RECORD_COMMIT_TICKS) : 0;
    quietIndex = log.commit();
    if (quietTicks == RECORD_COMMIT_TICKS
        && serving()
        && quietIndex == log.lastIndex()
        && quietIndex != recordedIndex) {
      recordedIndex = quietIndex + 1;
      log.append(host.write(recordedIndex, term, null));
      releasedIndex = recordedIndex;
    }
  }

  /** Whether its ticks may slow down. */
  boolean quiesced() {
    return successor == 0 && idle.quiesced();
  }

  /** No replica needs these entries or their digests. A leaver's trail may need any. */
  long heldByAll() {
    return attendance.owesLeaver() ? 0 : followers.heldByAll();
  }

  /**
   * The member is being sent the present state, which is of no use without the entries after it. So
   * the log keeps those, up to so many more than usual.
   */
  public void keepLogFor(long node, long extraEntries) {
    Progress follower = followers.get(node);
    if (follower != null) {
      follower.stateIndex = log.commit();
      follower.extraEntries = extraEntries;
    }
  }

  /** Where the log may be trimmed, if it usually is at {@code index}. */
  long trimmable(long index) {
    long least = index;
    for (Progress follower : followers.all) {
      long neededAfter = Math.max(follower.stateIndex, follower.match);
      boolean caughtUp = follower.match >= Math.max(follower.stateIndex, index);
      if (caughtUp || index - neededAfter > follower.extraEntries) {
        follower.extraEntries = 0;
      }
      least = follower.extraEntries > 0 ? Math.min(least, neededAfter) : least;
    }
    return least;
  }

  boolean hasMajority() {
    return followers.reachedByMajority(1, follower -> inReach(follower) ? 1 : 0) == 1;
  }

  /** One that is stuck because it is full or slow would be just as stuck under another leader. */
  private boolean inReach(Progress follower) {
    return follower.live() && !(follower.stuck() && policy.getsNoEntries(follower.node));
  }

  /** Lets the entries that have been proposed so far go to the chosen followers. */
  public void release() {
    releasedIndex = log.lastIndex();
  }

  /** All followers get the term's first entry, but not the puts that were held until its commit. */
  private void choose() {
    choiceDue = takingOver();
    if (!choiceDue) {
      choice.choose(successor);
    }
  }

  void flush() {
    if (choiceDue) {
      choose();
    }
    if (heartbeatDue) {
      heartbeat();
    }
    replicator.flush(releasedIndex);
  }

  private void heartbeat() {
    heartbeatDue = false;
    round++;
    long heldByAll = heldByAll();
    boolean quiescing = successor == 0 && idle.announcing();
    CopyDemand copies = choice.demand();
    for (Progress follower : followers.all) {
      // A quiesced follower's ticks are too far apart, and a distant one's round trip is timed.
      boolean awaited =
          copies != CopyDemand.LATE
              || quiescing
              || !reads.isEmpty()
              || follower.roundTripTicks() > 0;
      host.send(
          follower.node,
          new RaftMessage.Heartbeat(
              term, round, log.commit(), heldByAll, quiescing, copies, awaited));
    }
    releaseReads();
  }

  void onAck(long from, Ack ack) {
    Progress follower = followers.get(from);
    if (follower == null) {
      return;
    } else if (log.lacks(ack.index(), ack.digest())) {
      host.send(from, new RaftMessage.Disown(term, ack.index(), ack.digest()));
      return;
    } else if (ack.index() >= log.baseIndex()) {
      follower.agreed = true;
      follower.agreedAt = log.lastIndex();
    }
    follower.silentTicks = 0;
    follower.round = Math.max(follower.round, ack.round());
    if (ack.index() > follower.match) {
      follower.match = ack.index();
      follower.sent = Math.max(follower.sent, ack.index());
      follower.stalledTicks = 0;
      follower.stuckTicks = 0;
    }
    if (ack.payloads() == PayloadStatus.REPAIRING) {
      choice.wantAllCopies();
    }
    if (ack.index() == follower.match) {
      follower.status = ack.payloads();
      follower.lackingDigest = ack.lackingDigest();
      follower.damaged = ack.damaged();
      follower.completeThrough =
          holders.complete(ack.payloads(), ack.lackingDigest()) ? ack.index() : 0;
    }
    // A follower may know of commits that this leader has yet to repeat.
    log.commitThrough(Math.min(ack.commit(), log.lastIndex()), host::apply);
    advanceCommit();
    if (follower.agreed && attendance.says(from, false)) {
      callRoll();
    }
    if (from == successor) {
      transferIfReady();
    }
  }

  void onReject(long from, RaftMessage.Reject reject) {
    Progress follower = followers.get(from);
    if (follower != null && reject.attempt() == follower.attempt) {
      follower.silentTicks = 0;
      follower.rewind(Math.max(follower.match, Math.min(reject.resumeAfter(), follower.sent)));
      if (follower.refusals > MAX_REFUSALS) {
        // The follower has no room for the next puts, and the deletes that would make some come
        // after them. Trimming makes it take a snapshot, in which both are applied.
        log.trimThrough(Math.min(log.commit(), durableIndex));
      }
    }
  }

  /**
   * What the follower acknowledged before its restart counts only once it has said so again. Its
   * {@link RestartWait} may need a new entry, so even a quiet group gets one.
   */
  void onRestarted(long node) {
    recordedIndex = 0;
    Progress follower = followers.get(node);
    if (follower != null) {
      follower.match = 0;
      follower.completeThrough = 0;
      follower.lackingDigest = 0;
      // A rolled-back node that asked to rejoin is heard again if its accusers have lost its mark.
      follower.stoppedBy = Long.MAX_VALUE;
    }
  }

  void onPeerLost(long node) {
    Progress follower = followers.get(node);
    if (follower != null) {
      follower.silentTicks =
          Math.max(follower.silentTicks, QUORUM_TICKS - 2 * Replicator.PROBE_TICKS);
      choose();
    }
  }

  void onDurable(long index) {
    if (index != durableIndex) {
      durableIndex = index;
      holders.onDurable(index);
      advanceCommit();
    }
  }

  void end() {
    while (!reads.isEmpty()) {
      reads.remove().then.accept(false);
    }
  }

  private void transferIfReady() {
    Progress follower = followers.get(successor);
    if (follower != null && follower.match == log.lastIndex()) {
      host.send(successor, new RaftMessage.TimeoutNow(term));
      if (!successorAsked) {
        // Its term will depose this leader, and any entry taken meanwhile would keep it from
        // winning.
        successorAsked = true;
        transferTicksLeft = Math.max(transferTicksLeft, transferStepTicks());
      }
    }
  }

  private void advanceCommit() {
    if (waitingChange != null) {
      settle(waitingChange);
    }
    long index = followers.reachedByMajority(durableIndex, attendance::counted);
    if (index >= firstIndex && waitingChange == null) {
      log.commitThrough(index, host::apply);
    }
    releaseReads();
  }

  private void releaseReads() {
    if (!reads.isEmpty() && log.commit() >= firstIndex) {
      long confirmed = followers.reachedByMajority(round, follower -> follower.round);
      while (!reads.isEmpty() && reads.element().round <= confirmed) {
        reads.remove().then.accept(true);
      }
    }
  }
}
