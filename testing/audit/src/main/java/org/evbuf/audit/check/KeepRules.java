package org.evbuf.audit.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.Acted;
import org.evbuf.audit.history.FeatureEntry.Claimed;
import org.evbuf.audit.history.FeatureEntry.Discarded;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Value;
import org.evbuf.protocol.Action.Kind;

/** What reaches the archivers of an event: in which streams, and with which fragments. */
record KeepRules(StagedHistory run, StagedEvent event) {
  void check() {
    for (Claimed claim : event.claims) {
      checkValues(claim, claim.values(), subdetector -> !claim.freed().contains(subdetector));
      if (claim.stage() == FeatureEntry.ARCHIVE) {
        checkStreams(claim);
        checkFreed(claim);
      }
      run.forbid(
          claim.freed().stream()
              .anyMatch(each -> claim.stage() != FeatureEntry.ARCHIVE || !mayBeFreed(each)),
          Promise.PARTIAL,
          "a needed fragment was freed",
          claim,
          event);
    }
    event.copies.forEach(this::checkCopy);
    if (run.whole() && !event.saved().isEmpty()) {
      checkFate();
    }
  }

  private void checkValues(Object culprit, List<Value> values, Predicate<Integer> due) {
    run.forbid(
        event.saved().stream()
            .anyMatch(value -> due.test(value.key().subdetector()) && !values.contains(value)),
        Promise.DURABLE,
        "a saved fragment is gone",
        culprit,
        event);
    boolean foreign =
        values.stream()
            .anyMatch(
                value ->
                    run.whole()
                        ? !event.saved().contains(value)
                        : event.puts.stream().noneMatch(put -> put.value().equals(value)));
    run.forbid(foreign, Promise.READ, "a fragment that nobody saved", culprit, event);
  }

  private void checkStreams(Claimed claim) {
    Set<String> possible = new HashSet<>(keptFor());
    possible.addAll(run.spansOf(event, order -> order.mayAffect(claim.when())));
    boolean right =
        !claim.streams().isEmpty()
            && claim.streams().containsAll(keptFor())
            && possible.containsAll(claim.streams());
    run.forbid(
        !right || !isKeepsResult(claim.result()),
        Promise.KEPT,
        "a claim differs from the keep",
        claim,
        event);
    run.forbid(
        !claim.streams().containsAll(run.spansOf(event, order -> order.precedes(claim.when()))),
        Promise.SPAN,
        "a claim lacks its span's stream",
        claim,
        event);
  }

  private void checkFreed(Claimed claim) {
    boolean inSpan = !run.spansOf(event, order -> order.mayAffect(claim.when())).isEmpty();
    boolean spare =
        claim.values().stream().anyMatch(value -> mayBeFreed(value.key().subdetector()));
    run.forbid(
        spare && !inSpan, Promise.PARTIAL, "an unneeded fragment was not freed", claim, event);
  }

  private void checkCopy(StagedEvent.Copy copy) {
    String stream = copy.stream();
    boolean wanted = keptFor().contains(stream) || run.spansOf(event, any -> true).contains(stream);
    run.forbid(
        !wanted || !isKeepsResult(copy.row().result()),
        Promise.KEPT,
        "a file differs from the keep",
        copy,
        event);
    checkValues(
        copy,
        copy.row().values(),
        subdetector -> run.needs(stream, subdetector) && !mayBeFreed(subdetector));
    run.forbid(
        copy.row().values().stream()
            .anyMatch(value -> !run.needs(stream, value.key().subdetector())),
        Promise.PARTIAL,
        "a file has more than its stream needs",
        copy,
        event);
  }

  private void checkFate() {
    Set<String> archived = event.archivedIn();
    run.forbid(
        !archived.containsAll(keptFor()), Promise.KEPT, "a kept event missed a stream", event);
    List<Interval> endings =
        Stream.concat(
                event.mayHaveWon().filter(act -> act.kind() == Kind.DELETE).map(Acted::when),
                run.all(Discarded.class).map(Discarded::when))
            .toList();
    Set<String> spans = run.spansOf(event, order -> endings.stream().allMatch(order::precedes));
    run.forbid(
        !archived.containsAll(spans),
        Promise.SPAN,
        "an event missed its span's stream",
        spans,
        event);
    run.forbid(
        archived.isEmpty() && endings.isEmpty(), Promise.PROGRESS, "an event vanished", event);
  }

  /** The audit's spans need whole events. */
  private boolean mayBeFreed(int subdetector) {
    return event
        .keep()
        .filter(keep -> keep.streams().stream().noneMatch(stream -> run.needs(stream, subdetector)))
        .filter(keep -> run.spansOf(event, order -> order.precedes(keep.when())).isEmpty())
        .isPresent();
  }

  private List<String> keptFor() {
    return event.keep().map(Acted::streams).orElse(List.of());
  }

  private boolean isKeepsResult(String result) {
    return event.keep().map(keep -> keep.result().equals(result)).orElse(true);
  }
}
