package org.evbuf.server.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replica;

/**
 * Chooses an owner's next change of its group's members. A filled learner takes the place of one
 * leaver, in a {@linkplain Membership swap}, and of the one in its own zone if there is one. So no
 * step gives a zone two votes.
 */
final class MemberChange {
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Leadership<?> leadership;
  private final Membership members;
  private final List<Long> voters;
  private final List<Long> target;

  /** Those of a salvage, until the group has all its voters again. */
  private final List<Long> survivors;

  private final boolean gathering;

  MemberChange(
      MapMachine cachedMap,
      PeerTable peers,
      Leadership<?> leadership,
      Replica replica,
      List<Long> target) {
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.leadership = leadership;
    members = replica.members();
    this.target = target;
    voters = members.voters();
    survivors =
        replica instanceof EventReplica events && events.events().lastSalvage().open()
            ? events.events().lastSalvage().survivors()
            : List.of();
    gathering = replica instanceof EventReplica heir && heir.gathering();
  }

  /** Begins the change that is due, and says whether there was one. */
  boolean make() {
    if (gathering) {
      // A newcomer might fetch a payload from a survivor, and yet not be asked before it is
      // dropped.
      return setLearners(members.learners().stream().filter(each -> !replaced(each)).toList());
    }
    leadership.holders().findLostPayloads(this::replaced, peers::givesNoPayloads);
    List<Long> learners = target.stream().filter(member -> !voters.contains(member)).toList();
    List<Long> wanted =
        Stream.concat(learners.stream(), members.learners().stream().filter(this::staysToLearn))
            .distinct()
            .toList();
    if (setLearners(wanted)) {
      return true;
    }
    List<Long> filled =
        learners.stream()
            .filter(leadership::upToDate)
            .filter(leadership.holders()::filled)
            .toList();
    if (members.swapping()) {
      return endSwap(!filled.isEmpty());
    }
    return (voters.size() > target.size() && removeOne(surplus()))
        || filled.stream().anyMatch(this::promote);
  }

  private boolean setLearners(List<Long> wanted) {
    boolean differ = !Set.copyOf(wanted).equals(Set.copyOf(members.learners()));
    if (differ) {
      leadership.changeMembers(voters, wanted);
    }
    return differ;
  }

  private boolean promote(long learner) {
    List<Long> leavers = leavers();
    // Remove a voter that can't return before promoting its replacement. But never let fewer disks
    // than usual make a majority: an odd number of voters keeps its majority without one.
    List<Long> replaced = leavers.stream().filter(this::replaced).toList();
    if (!replaced.isEmpty() && (voters.size() % 2 == 1 || voters.size() >= target.size())) {
      return removeOne(replaced);
    }
    List<Long> promoted = Stream.concat(voters.stream(), Stream.of(learner)).toList();
    Optional<Long> partner =
        leavers.stream()
            .filter(leaver -> inOneZone(leaver, learner))
            .findFirst()
            .or(() -> leavers.stream().filter(any -> voters.size() >= target.size()).findFirst());
    if (partner.isEmpty() || voters.size() % 2 == 0) {
      if (!leadership.holders().majorityFilled(promoted)) {
        return false;
      }
      leadership.changeMembers(promoted, without(members.learners(), learner));
    } else if (canSpare(promoted, partner.get())) {
      leadership.beginSwap(partner.get(), learner);
    } else {
      return false;
    }
    return true;
  }

  /**
   * A swap is taken back if its leaver is to stay after all, or has outlived its successor. It
   * holds up every other change, so it doesn't wait for a voter whose own replacement is ready.
   *
   * <p>An owner can't remove itself, and hands over only within the target. So it also takes its
   * own swap back if the target has none of the voters.
   */
  private boolean endSwap(boolean nextIsFilled) {
    long self = peers.selfId();
    if (target.contains(members.leaving())
        && target.contains(members.joining())
        && mostAreSound(voters)) {
      // The leaver has been given another voter's place.
      leadership.keepBoth();
      return true;
    }
    boolean undo =
        target.contains(members.leaving())
            || (!answers(members.joining()) && answers(members.leaving()))
            || (members.leaving() == self && voters.stream().noneMatch(target::contains));
    long going = undo ? members.joining() : members.leaving();
    List<Long> rest = members.votersWithout(going);
    boolean pressed =
        nextIsFilled
            && leadership.upToDate(undo ? members.leaving() : members.joining())
            && mostAreSound(rest)
            && !mustStay(going, rest);
    if (going != self && (pressed || canSpare(voters, going))) {
      remove(going);
      return true;
    }
    return false;
  }

  /** The voters that the target lacks: first those that are of least use, and this node last. */
  private List<Long> leavers() {
    return voters.stream()
        .filter(voter -> !target.contains(voter))
        .sorted(
            Comparator.comparing(this::answers)
                .thenComparing(voter -> !sharesZone(voter))
                .thenComparing(voter -> voter == peers.selfId()))
        .toList();
  }

  /** While a leaver shares a zone, removing another would leave that zone the greater part. */
  private List<Long> surplus() {
    List<Long> leavers = leavers();
    return leavers.stream().anyMatch(this::sharesZone)
        ? leavers.stream().filter(voter -> sharesZone(voter) || replaced(voter)).toList()
        : leavers;
  }

  private boolean removeOne(List<Long> leavers) {
    for (long voter : leavers) {
      if (voter != peers.selfId() && canSpare(voters, voter)) {
        remove(voter);
        return true;
      }
    }
    return false;
  }

  /**
   * A dead voter may be removed if a majority of the others is up to date, and a working one only
   * if all of them are.
   */
  private boolean canSpare(List<Long> all, long voter) {
    List<Long> others = without(all, voter);
    return mostAreSound(others)
        && !mustStay(voter, others)
        && (!leadership.upToDate(voter) || others.stream().allMatch(leadership::upToDate));
  }

  private void remove(long voter) {
    leadership.changeMembers(
        members.votersWithout(voter),
        Stream.concat(members.learners().stream(), Stream.of(voter).filter(this::staysToLearn))
            .toList());
  }

  /**
   * No node can tell a read error that will pass from a dead sector, nor on which disk it will. So
   * while no copy of a payload can be read, a working voter that has one is not moved. But a zone
   * must not keep two votes, and a swap that has begun must end, so such a voter {@link
   * #staysToLearn}.
   */
  private boolean mustStay(long voter, List<Long> others) {
    return answers(voter)
        && !replaced(voter)
        && leadership.holders().mayOutdo(voter, others)
        && !((doublesZone(voter) || inSwap(voter)) && leadership.holders().loggedLost());
  }

  /** Whether its zone has another vote. The two sides of a swap count as one. */
  private boolean doublesZone(long voter) {
    return voters.stream()
        .filter(other -> other != voter && !inSwap(other))
        .anyMatch(other -> inOneZone(voter, other));
  }

  private boolean inSwap(long voter) {
    return voter == members.leaving() || voter == members.joining();
  }

  /**
   * It loses its vote, so that the group is repaired, but not its replica. A survivor may have the
   * intact copy of a payload whose rot nobody has noticed.
   */
  private boolean staysToLearn(long member) {
    return (survivors.contains(member) || leadership.holders().mayHaveLost(member))
        && !replaced(member);
  }

  private boolean mostAreSound(List<Long> some) {
    return some.stream().filter(leadership::upToDate).count() > some.size() / 2
        && leadership.holders().majorityFilled(some);
  }

  /**
   * Whether the node is lost, or a newer identity has its address. The map may have dropped the old
   * one already, if the controller never heard that it had become a voter here.
   */
  private boolean replaced(long id) {
    if (cachedMap.isLost(id)) {
      return true;
    } else if (!cachedMap.hasNode(id)) {
      return !answers(id);
    }
    String address = peers.addressOf(id);
    if (cachedMap.isNewestAt(id, address)) {
      return false;
    }
    return cachedMap.map().nodes().stream()
        .dropWhile(other -> other.id() != id)
        .skip(1)
        .filter(newer -> newer.address().equals(address) && !newer.retired())
        .anyMatch(newer -> answers(newer.id()) || !answers(id));
  }

  private boolean answers(long node) {
    return node == peers.selfId() || (peers.live(node) && !peers.sick(node));
  }

  private boolean sharesZone(long voter) {
    return voters.stream().anyMatch(other -> other != voter && inOneZone(voter, other));
  }

  private boolean inOneZone(long one, long other) {
    Optional<String> zone = zoneOf(one);
    return zone.isPresent() && zone.equals(zoneOf(other));
  }

  private Optional<String> zoneOf(long node) {
    return cachedMap.map().node(node).map(ClusterMap.Node::zone);
  }

  private static List<Long> without(List<Long> nodes, long node) {
    return nodes.stream().filter(other -> other != node).toList();
  }
}
