package org.evbuf.server.core;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.events.Command;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.support.Rare;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a node that is much slower than its followers lend them its groups. Every group gets the
 * same share of a run, so otherwise the slowest of hundreds of machines would set the rate of all.
 * Following a group takes a third of the work of owning it, and is given up first: a node that says
 * it is strained is chosen last.
 */
final class Relief {
  private static final Logger LOG = LoggerFactory.getLogger(Relief.class);

  private static final int PERIOD_TICKS = 16;

  /** A node lends to one whose puts take less than its own by this factor, and this much more. */
  private static final double FACTOR = 1.5;

  private static final int SLACK_MS = 20;

  /** A loan lasts between these, at random, so that the lender is tried with a group at a time. */
  private static final int MIN_LOAN_MS = 120_000;

  private static final int MAX_LOAN_MS = 600_000;

  private static final int MAX_EXTRA_TRANSFER_MS = 1200;

  /** A node is strained once its puts take this much longer than its median neighbour's. */
  private static final double STRAIN_FACTOR = 1.5;

  private record Loan(Office office, long borrower, int borrowerMs) {}

  private final Shared node;
  private final Replicas replicas;
  private final Map<Integer, Long> borrowedUntilMs = new HashMap<>();
  private int offeredMs = PutDelay.UNKNOWN_MS;

  /** It has taken a group, and has yet to see how it fares. */
  private boolean tookOver;

  private long strainedUntilMs;

  Relief(Shared node, Replicas replicas) {
    this.node = node;
    this.replicas = replicas;
  }

  void tick(long ticks) {
    if (ticks % PERIOD_TICKS != 0) {
      return;
    }
    boolean hadPuts = node.delay().nextPeriod();
    if (hadPuts && slowerThanMostNeighbours()) {
      strainedUntilMs = node.nowMs() + node.random().nextInt(MIN_LOAN_MS / 2, MIN_LOAN_MS);
      lendOne();
    }
    int share = node.map().shape().groupsPerNode();
    boolean hasRoom = replicas.offices().size() < share + Math.max(1, share / 4);
    offeredMs = hasRoom && !tookOver ? node.delay().worstMs() : PutDelay.UNKNOWN_MS;
    tookOver &= !hadPuts;
  }

  /** For {@link Vitals#strained}. */
  boolean strained() {
    return node.nowMs() < strainedUntilMs;
  }

  private boolean slowerThanMostNeighbours() {
    int[] delaysMs =
        replicas.neighbours().stream()
            .mapToInt(peer -> node.peers().vitalsOf(peer).putMs())
            .filter(ms -> ms != PutDelay.UNKNOWN_MS)
            .sorted()
            .toArray();
    return delaysMs.length > 0
        && node.delay().lastingMs()
            > STRAIN_FACTOR * delaysMs[(delaysMs.length - 1) / 2] + SLACK_MS;
  }

  /** For {@link Vitals#putMs}. */
  int offeredMs() {
    return offeredMs;
  }

  /**
   * The owner of a group asks this node to take over. That is a loan unless the map calls for it.
   */
  void onTakeOver(int group, long from) {
    ClusterMap.Group record = node.group(group);
    boolean lent =
        record != null && record.target().contains(from) && record.target().get(0) != node.self();
    // Of lenders that chose it together, on a figure from before their loans, it serves the first.
    // The others soon get their groups back.
    if (lent && offeredMs != PutDelay.UNKNOWN_MS) {
      borrowedUntilMs.put(group, node.nowMs() + node.random().nextInt(MIN_LOAN_MS, MAX_LOAN_MS));
    }
    offeredMs = PutDelay.UNKNOWN_MS;
    tookOver = true;
  }

  boolean borrowed(int group) {
    return node.nowMs() < borrowedUntilMs.getOrDefault(group, 0L);
  }

  /**
   * A handover waits for the entries under way, so the idlest group goes first, to a follower that
   * has nothing to fetch.
   */
  private void lendOne() {
    replicas.offices().stream()
        .flatMap(this::loansOf)
        .min(
            Comparator.comparingLong((Loan loan) -> loan.office.uncommittedBytes())
                .thenComparing(loan -> !leadershipOf(loan.office).holdsAllPayloads(loan.borrower))
                .thenComparingInt(Loan::borrowerMs))
        .ifPresent(this::lend);
  }

  private Stream<Loan> loansOf(Office office) {
    ClusterMap.Group record = node.group(office.replica.group);
    if (record == null || !record.settled()) {
      return Stream.empty();
    }
    return record.target().stream()
        .filter(member -> member != node.self() && leadershipOf(office).upToDate(member))
        .filter(member -> !node.peers().vitalsOf(member).slow())
        .map(member -> new Loan(office, member, node.peers().vitalsOf(member).putMs()))
        .filter(loan -> node.delay().lastingMs() > FACTOR * loan.borrowerMs + SLACK_MS);
  }

  private void lend(Loan loan) {
    Rare.GROUP_LENT.reached();
    LOG.info(
        "Lending group {} to {}, where puts take {} ms against {} here",
        loan.office.replica.group,
        node.peers().addressOf(loan.borrower),
        loan.borrowerMs,
        node.delay().lastingMs());
    if (loan.office.takesCommand()) {
      // The borrower goes on from the last entry's time, and would take the events for younger.
      loan.office.propose(new Command.Tick(), applied -> {});
    }
    // The entries under way must commit first, and then the borrower must be told and elected.
    long extraMs = Math.min(2L * node.delay().worstMs(), MAX_EXTRA_TRANSFER_MS);
    leadershipOf(loan.office).transferTo(loan.borrower, (int) (extraMs / NodeCore.TICK_MS));
  }

  private static Leadership<StoredEntry> leadershipOf(Office office) {
    return Objects.requireNonNull(office.replica.raft.leadership());
  }
}
