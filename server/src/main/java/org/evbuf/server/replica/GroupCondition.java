package org.evbuf.server.replica;

import java.util.function.LongPredicate;
import org.evbuf.protocol.Membership;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.rulings.Condition;

/** An owner's view of its group's {@link Condition}, from the verdicts on its members' nodes. */
final class GroupCondition {
  /** Below the level of the busy signal, so that one full node doesn't pause the trigger. */
  private static final int NEARLY_FULL_PERMILLE = 800;

  private static final int RECOVERY_MS = 10_000;

  private final PeerTable peers;
  private long fitFromMs = Long.MIN_VALUE;

  GroupCondition(PeerTable peers) {
    this.peers = peers;
  }

  Condition of(Replica replica, NodeHealth worst, long nowMs) {
    Condition present = of(replica, worst);
    if (present != Condition.FIT) {
      fitFromMs = nowMs + RECOVERY_MS;
      return present;
    }
    return nowMs < fitFromMs ? Condition.DEGRADED : Condition.FIT;
  }

  /** How long payloads queue at the owner, or at the followers that a commit needs. */
  int waitMs(Membership members) {
    return members.voters().stream()
        .filter(node -> node != peers.selfId() && !peers.fitnessOf(node).needsRelief())
        .mapToInt(this::waitMsAt)
        .sorted()
        .limit(members.majority() - 1)
        .reduce(waitMsAt(peers.selfId()), Math::max);
  }

  private int waitMsAt(long node) {
    return peers.healthOf(node).load().waitMs();
  }

  private Condition of(Replica replica, NodeHealth worst) {
    Membership members = replica.members();
    Leadership<?> leadership = replica.leadership();
    // A dead node counts as down only after a second, in which many ranges are ruled.
    LongPredicate quick =
        node ->
            leadership != null && leadership.keepsUp(node) && !peers.fitnessOf(node).needsRelief();
    LongPredicate up = node -> !peers.fitnessOf(node).down();
    if (worst.intake() != NodeHealth.Intake.ALL || !members.isQuorum(up)) {
      return Condition.STOPPED;
    } else if (!quick.test(peers.selfId()) || !members.isQuorum(quick)) {
      return Condition.SLOW;
    } else if (worst.fillPermille() > NEARLY_FULL_PERMILLE) {
      return Condition.NEARLY_FULL;
    }
    return members.voters().stream().allMatch(up::test) ? Condition.FIT : Condition.DEGRADED;
  }
}
