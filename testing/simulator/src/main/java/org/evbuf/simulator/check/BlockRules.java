package org.evbuf.simulator.check;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.Blocks;
import org.evbuf.simulator.world.Violation;

/** Holds the closes and ledgers of a run's blocks against what clients know of its events. */
final class BlockRules {
  private record Seen(BlockLedger ledger, long at) {}

  private final RunHistory run;
  private final Map<Long, Seen> lastSeen = new HashMap<>();
  private Blocks sent;
  private Blocks acknowledged;

  BlockRules(RunHistory run, Blocks blocks) {
    this.run = run;
    sent = blocks;
    acknowledged = blocks;
  }

  /** Returns what to run once the close is acknowledged. */
  Runnable onCloseSent(long block) {
    sent = sent.closedThrough(block);
    return () -> acknowledged = acknowledged.closedThrough(block);
  }

  boolean mayShutOut(long event) {
    return sent.shutOut(event) || run.endings.blockMayShutOut(event);
  }

  boolean shutOut(long event) {
    return acknowledged.shutOut(event);
  }

  /** Returns what checks the answer, given the moment at which it came. */
  ObjLongConsumer<BlockLedger> onAsked(long block, long sentAt) {
    long first = sent.firstEvent(block);
    boolean closed = shutOut(first) || run.knownClosedAt < sentAt;
    return (ledger, answeredAt) -> {
      require(
          ledger.closed() ? mayShutOut(first) || run.mayShutOut(first) : !closed,
          "the state",
          ledger);
      checkEvents(run.events(first, sent.lastEvent(block)), sentAt, ledger);
      if (ledger.unused() > 0) {
        long firstUnused = ledger.used().last() + 1;
        require(
            run.endings.mayBeUnused(firstUnused)
                && run.events(firstUnused, sent.lastEvent(block)).stream()
                    .flatMap(event -> event.keys.stream())
                    .noneMatch(key -> key.storedBefore(answeredAt)),
            "the count of unused numbers",
            ledger);
      }
      Seen before = lastSeen.put(block, new Seen(ledger, answeredAt));
      if (before != null && before.at < sentAt && before.ledger.closed()) {
        BlockCounts was = before.ledger.counts();
        require(
            was.begun().equals(ledger.counts().begun())
                && was.incomplete().equals(ledger.counts().incomplete())
                && (!before.ledger.isFinal() || before.ledger.equals(ledger)),
            "the change from " + was,
            ledger);
      }
    };
  }

  private static void checkEvents(
      Collection<EventHistory> events, long sentAt, BlockLedger ledger) {
    BlockCounts counts = ledger.counts();
    require(
        counts.begun().count()
            == counts.unfiltered()
                + counts.kept()
                + counts.deleted()
                + counts.archived()
                + counts.discarded(),
        "the sum",
        ledger);
    long gone = counts.deleted() + counts.archived() + counts.discarded();
    require(
        events.stream().filter(event -> event.deletedBefore(sentAt)).count() <= gone
            && gone <= events.stream().filter(EventHistory::mayBeDeleted).count(),
        "the count of finished events",
        ledger);
    long kept = counts.kept() + counts.archived();
    require(
        counts.streams().stream().allMatch(stream -> stream.events() <= kept)
            && counts.streams().stream().mapToLong(BlockCounts.StreamCount::events).sum() >= kept,
        "the count of a stream",
        ledger);
    if (ledger.isFinal()) {
      Map<String, Long> filed =
          events.stream()
              .flatMap(event -> event.archivedIn().stream())
              .collect(Collectors.groupingBy(name -> name, TreeMap::new, Collectors.counting()));
      require(
          filed.equals(ledger.fields().get("streams")),
          "beside the archive's " + filed + ", a stream's count",
          ledger);
    }
    Predicate<KeyHistory> saved = key -> key.storedBefore(sentAt);
    Predicate<EventHistory> began = event -> event.keys.stream().anyMatch(saved);
    require(
        lists(
            counts.begun(),
            events,
            began,
            event -> event.keys.stream().anyMatch(KeyHistory::mayBeStored)),
        "the list of begun events",
        ledger);
    require(
        lists(
            counts.incomplete(),
            events,
            began.and(
                event ->
                    ledger.closed()
                        && event.keys.stream()
                            .anyMatch(
                                each ->
                                    event.type.surelyHas(each.key.subdetector())
                                        && !each.mayBeStored())),
            event -> !event.ownKeys().allMatch(saved)),
        "the list of incomplete events",
        ledger);
  }

  /** Whether it has all the events that it must, only those that it may, and as many as it says. */
  private static boolean lists(
      BlockCounts.Events list,
      Collection<EventHistory> events,
      Predicate<EventHistory> must,
      Predicate<EventHistory> may) {
    if (list.numbers().isEmpty()) {
      return list.count() > BlockCounts.Events.MAX_SPANS;
    }
    Predicate<EventHistory> listed = event -> list.numbers().orElseThrow().contains(event.event);
    return events.stream()
            .allMatch(event -> listed.test(event) ? may.test(event) : !must.test(event))
        && events.stream().filter(listed).count() == list.count();
  }

  private static void require(boolean holds, String what, BlockLedger ledger) {
    if (!holds) {
      throw new Violation(Violation.Rule.EVERY_EVENT_FINISHES, "%s is wrong in %s", what, ledger);
    }
  }
}
