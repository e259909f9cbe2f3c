package org.evbuf.audit.check;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.evbuf.audit.history.FeatureEntry.BlockClosed;
import org.evbuf.audit.history.FeatureEntry.BlockCounted;
import org.evbuf.audit.history.FeatureEntry.Counted;
import org.evbuf.audit.history.FeatureEntry.Filed;
import org.evbuf.audit.history.FeatureEntry.Manifest;
import org.evbuf.audit.history.FeatureEntry.ManifestArrived;
import org.evbuf.audit.history.FeatureEntry.Sent;
import org.evbuf.audit.history.Interval;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.Ledger;

/** A run's closed blocks, their ledgers and their manifests. */
record BlockRules(StagedHistory run) {
  void check() {
    run.events.values().forEach(this::checkPuts);
    run.all(Filed.class)
        .forEach(
            file ->
                run.forbid(
                    file.rows().stream().map(row -> run.blockOf(row.event())).distinct().count()
                        > 1,
                    Promise.BLOCK,
                    "a file mixes blocks",
                    file));
    run.all(ManifestArrived.class)
        .forEach(
            manifest ->
                run.forbid(
                    !manifest.absent().isEmpty(),
                    Promise.BLOCK,
                    "a manifest arrived before its files",
                    manifest));
    if (run.whole()) {
      run.all(BlockCounted.class).forEach(this::checkLedger);
      run.all(Counted.class).forEach(this::checkTotals);
      run.all(Manifest.class).forEach(this::checkManifest);
      Set<String> listed =
          run.all(Manifest.class)
              .flatMap(each -> each.sha256ByPath().keySet().stream())
              .collect(Collectors.toSet());
      Set<String> unlisted = rowsOf(any -> true);
      unlisted.removeAll(rowsOf(file -> listed.contains(file.path())));
      run.forbid(
          !unlisted.isEmpty(), Promise.BLOCK, "archived events are in no manifest", unlisted);
    }
  }

  private void checkPuts(StagedEvent event) {
    long block = run.blockOf(event.event);
    for (Sent put : event.puts) {
      List<Sent> sends =
          event.puts.stream().filter(send -> send.value().equals(put.value())).toList();
      boolean late =
          put.answer() == Answer.SAVED
              && sends.stream()
                  .allMatch(send -> closed(block, close -> close.precedes(send.when())));
      run.forbid(late, Promise.BLOCK, "a fragment got into a closed block", put, event);
      boolean early =
          put.answer() == Answer.EVENT_CLOSED
              && !closed(block, close -> close.mayAffect(put.when()));
      run.forbid(early, Promise.BLOCK, "an open block refused a fragment", put, event);
    }
  }

  private void checkLedger(BlockCounted count) {
    BlockLedger ledger = count.ledger();
    boolean wrongState =
        ledger.closed()
            ? !closed(count.block(), close -> close.mayAffect(count.when()))
            : closed(count.block(), close -> close.precedes(count.when()));
    run.forbid(wrongState, Promise.BLOCK, "a ledger is wrong about the close", count);
    List<StagedEvent> events = run.inBlock(count.block());
    BlockCounts counts = ledger.counts();
    if (ledger.closed()) {
      int whole = run.settings().subdetectors();
      List<Long> begun = numbers(events, event -> !event.saved().isEmpty());
      List<Long> incomplete =
          numbers(events, event -> !event.saved().isEmpty() && event.saved().size() < whole);
      run.forbid(
          !lists(counts.begun(), begun) || !lists(counts.incomplete(), incomplete),
          Promise.BLOCK,
          "a closed block's events are off",
          count,
          begun,
          incomplete);
    }
    if (ledger.isFinal()) {
      Map<String, Long> told = new TreeMap<>();
      counts.streams().forEach(stream -> told.put(stream.name(), stream.events()));
      Map<String, Long> seen = new TreeMap<>();
      events.forEach(
          event -> event.archivedIn().forEach(stream -> seen.merge(stream, 1L, Long::sum)));
      run.forbid(
          !told.equals(seen), Promise.BLOCK, "a final ledger's streams are off", count, seen);
      run.forbid(
          !fatesMatch(events, counts.archived(), counts.deleted(), counts.discarded()),
          Promise.BLOCK,
          "a final ledger's counts are off",
          count);
    }
  }

  private void checkTotals(Counted count) {
    Ledger ledger = count.ledger();
    boolean right =
        ledger.held() == 0
            && ledger.begun() == ledger.archived() + ledger.deleted() + ledger.discarded()
            && fatesMatch(
                run.events.values(), ledger.archived(), ledger.deleted(), ledger.discarded());
    run.forbid(!right, Promise.LEDGER, "the counts of a run with stages are off", count);
  }

  private static boolean fatesMatch(
      Collection<StagedEvent> events, long archived, long deleted, long discarded) {
    Predicate<StagedEvent> filtered =
        event ->
            event.archivedIn().isEmpty() && event.won().anyMatch(act -> act.kind() == Kind.DELETE);
    return archived == numbers(events, event -> !event.archivedIn().isEmpty()).size()
        && deleted == numbers(events, filtered).size()
        && archived + deleted + discarded
            == numbers(events, event -> !event.saved().isEmpty()).size();
  }

  private void checkManifest(Manifest manifest) {
    Predicate<Filed> listed =
        file -> file.sha256().equals(manifest.sha256ByPath().get(file.path()));
    run.forbid(
        run.all(Filed.class).filter(listed).count() != manifest.sha256ByPath().size(),
        Promise.BLOCK,
        "a manifest's file is absent or differs",
        manifest);
    boolean complete =
        rowsOf(listed)
            .equals(rowsOf(file -> run.blockOf(file.rows().get(0).event()) == manifest.block()));
    run.forbid(
        manifest.complete() != complete,
        Promise.BLOCK,
        "a manifest is wrong about being complete",
        manifest);
  }

  private Set<String> rowsOf(Predicate<Filed> files) {
    return run.all(Filed.class)
        .filter(files)
        .flatMap(file -> file.rows().stream().map(row -> row.event() + " in " + file.stream()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private boolean closed(long block, Predicate<Interval> test) {
    return run.all(BlockClosed.class)
        .anyMatch(close -> close.block() >= block && test.test(close.when()));
  }

  private static boolean lists(BlockCounts.Events told, List<Long> seen) {
    return told.count() == seen.size()
        && told.numbers().stream()
            .allMatch(
                numbers ->
                    numbers.spans().stream()
                        .flatMap(span -> LongStream.rangeClosed(span.first(), span.last()).boxed())
                        .toList()
                        .equals(seen));
  }

  private static List<Long> numbers(Collection<StagedEvent> events, Predicate<StagedEvent> test) {
    return events.stream().filter(test).map(each -> each.event.number()).toList();
  }
}
