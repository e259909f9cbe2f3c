package org.evbuf.server.maintenance;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Holding;
import org.evbuf.server.events.PayloadKey;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.support.Cadence;
import org.evbuf.server.support.Ticks;
import org.jspecify.annotations.Nullable;

/**
 * An heir asks the other survivors about each payload that it lacks, round after round. It drops a
 * fragment only once all have denied having it, and silence is no denial. {@link PayloadRepair}
 * does the fetching, so this needs no room.
 */
final class SurvivorPoll {
  private static final int PAUSE_TICKS = 2 * Ticks.PER_SECOND;
  private static final int OVERDUE_TICKS = 3 * Ticks.PER_SECOND;

  /** A claimed event's fragments are not dropped. Most claims end well within this. */
  private static final int CLAIMS_END_TICKS = 20 * Ticks.PER_SECOND;

  final OwnerState owner;
  private final EventReplica heir;
  private final PeerTable peers;
  private final LongSupplier nextRequest;
  private final int maxKeys;
  private final List<PayloadKey> asked = new ArrayList<>();
  private final Map<Long, List<Holding>> answers = new HashMap<>();
  private final Cadence asking = new Cadence(PeerTable.PING_MS);
  private Iterator<PayloadKey> unasked = Collections.emptyIterator();
  private @Nullable PayloadKey next;
  private long request;
  private long ticks;
  private long waitedTicks;
  private int pausedTicks;
  private int proposals;

  SurvivorPoll(OwnerState owner, PeerTable peers, LongSupplier nextRequest, int maxKeys) {
    this.owner = owner;
    heir = owner.replica;
    this.peers = peers;
    this.nextRequest = nextRequest;
    this.maxKeys = maxKeys;
  }

  void tick() {
    ticks++;

    if (asked.isEmpty() && proposals == 0 && --pausedTicks < 0) {
      takeKeys();
    }
    if (asked.isEmpty()) {
      return;
    } else if (awaited().isEmpty() && owner.takesCommand()) {
      settle();
    } else if (asking.take(waitedTicks++ * Ticks.TICK_MS)) {
      PeerMessage question =
          new PeerMessage.AskIfHeld(
              heir.group,
              heir.term(),
              request,
              wanted(asked),
              asked.stream().mapToLong(PayloadKey::fingerprint).toArray());
      awaited().stream().filter(peers::canSendBulk).forEach(node -> peers.sendBulk(node, question));
    }
  }

  void onAnswer(long from, PeerMessage.Held answer) {
    if (answer.request() == request && answer.holdings().size() == asked.size()) {
      answers.put(from, answer.holdings());
    }
  }

  List<Long> silent() {
    return !asked.isEmpty() && waitedTicks > OVERDUE_TICKS ? awaited() : List.of();
  }

  /** One that is declared lost, or is back on an empty disk, is no member any more. */
  private List<Long> awaited() {
    return heir.members().learners().stream()
        .filter(heir.events().lastSalvage().survivors()::contains)
        .filter(node -> !answers.containsKey(node))
        .toList();
  }

  private void takeKeys() {
    if (next == null) {
      unasked = heir.payloads().unmarkedKeys();
      advance();
    }
    while (next != null
        && asked.size() < maxKeys
        && (asked.isEmpty() || asked.get(0).run() == next.run())) {
      asked.add(next);
      advance();
    }
    pausedTicks = next == null ? PAUSE_TICKS : 0;
    request = nextRequest.getAsLong();
    answers.clear();
    waitedTicks = 0;
    asking.hasten();
  }

  private void advance() {
    next = unasked.hasNext() ? unasked.next() : null;
  }

  /**
   * A damaged copy may yet read right, so its fragment stays, like any that is unreadable. So does
   * one whose claim goes on and on, since the group gets no second voter meanwhile.
   */
  private void settle() {
    List<PayloadKey> denied = heldAtBest(Holding.NOTHING);
    List<PayloadKey> unreadable = new ArrayList<>(heldAtBest(Holding.DAMAGED));
    if (ticks > CLAIMS_END_TICKS) {
      unreadable.addAll(denied);
    }
    propose(denied, Command.DropDenied::new);
    propose(unreadable, Command.MarkOutOfReach::new);
    asked.clear();
  }

  private List<PayloadKey> heldAtBest(Holding best) {
    Set<PayloadKey> resent =
        heir.unapplied().stream()
            .flatMap(entry -> PayloadKey.ofEntry(entry.command).stream())
            .map(PayloadKey::commonPart)
            .collect(Collectors.toSet());
    return IntStream.range(0, asked.size())
        .filter(row -> bestHolding(row) == best)
        .mapToObj(asked::get)
        .filter(key -> !resent.contains(key.commonPart()))
        .toList();
  }

  private Holding bestHolding(int row) {
    List<Holding> all = new ArrayList<>(List.of(heir.queries().holding(asked.get(row))));
    answers.values().forEach(answer -> all.add(answer.get(row)));
    return Collections.max(all);
  }

  private void propose(List<PayloadKey> keys, Function<Payloads.Wanted, Command> command) {
    if (!keys.isEmpty()) {
      proposals++;
      owner.propose(command.apply(wanted(keys)), reply -> proposals--);
    }
  }

  private static Payloads.Wanted wanted(List<PayloadKey> keys) {
    return new Payloads.Wanted(keys.get(0).run(), PayloadKey.table(keys));
  }
}
