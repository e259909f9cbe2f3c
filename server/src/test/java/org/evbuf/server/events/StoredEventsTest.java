package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.StoredEvent;
import org.evbuf.protocol.StoredEvent.Progress;
import org.evbuf.server.store.Recovery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What a dump learns of verdicts and marks. */
class StoredEventsTest extends GroupFixture {
  private StoredEvents stored(Command... unapplied) {
    List<byte[]> entries =
        Stream.of(unapplied).map(each -> Stamped.CODEC.encode(timers.stamp(each))).toList();
    Set<Command.Key> undecided = StoredEvents.undecidedIn(machine);
    Remains remains = new Remains(machine);
    entries.forEach(entry -> remains.takeIn(entry, EventMachine.NO_VALUES));
    StoredEvents events = new StoredEvents(machine, new Recovery(disk, store.sizes()));
    events.noteUndecided(undecided);
    entries.forEach(events::noteUnapplied);
    return events;
  }

  @Test
  void unappliedVerdictsAreShownAndFreeNothing() {
    fill(0, 1, 2);
    claim(1, 3);
    Command verdicts =
        new Command.Act(
            List.of(
                new Action(Action.Kind.KEEP, RUN, 0, event(0).token, "muons"),
                new Action(Action.Kind.DELETE, RUN, 0, event(0).token, ""),
                new Action(Action.Kind.DELETE, RUN, 1, event(1).token, ""),
                new Action(Action.Kind.KEEP, RUN, 2, event(1).token, "stale")));
    StoredEvents stored = stored(verdicts);
    assertThat(stored.held())
        .extracting(StoredEvent::progress, StoredEvent::unconfirmed, held -> held.grant().stream())
        .containsExactly(
            tuple(Progress.KEPT, true, "muons"),
            tuple(Progress.UNFILTERED, true, ""),
            tuple(Progress.UNFILTERED, false, ""));
    List<String> finished = new ArrayList<>();
    stored.listFinished(
        (run, first, last, certain) -> finished.add(first + "-" + last + " " + certain));
    assertThat(finished).containsExactly("1-1 false");
  }

  @Test
  void aSpansEventsThatFiltersHoldAreInItsStream() {
    fill(0, 1, 2, 3);
    claim(1, 4);
    var settings = SETTINGS.keeping(new KeptSpan(0, 2, "nova"));
    propose(new Command.Configure(new RunConfig(RUN, settings, 1, 0, 2, false, List.of())));
    Command keeps =
        new Command.Act(
            List.of(
                new Action(Action.Kind.KEEP, RUN, 1, event(1).token, "muons"),
                new Action(Action.Kind.KEEP, RUN, 2, event(2).token, "")));
    StoredEvents stored = stored(keeps);
    assertThat(stored.held())
        .extracting(held -> held.grant().stream())
        .containsExactly("nova", "muons,nova", "_default,nova", "");
  }

  static List<Command> marks() {
    return List.of(
        new Command.MarkSpan(RUN, 0, 0),
        new Command.Mark(new Command.MarkSpan(RUN, 0, 0), 1, Incomplete.MARKED),
        new Command.MarkOldest(RUN, 1, Incomplete.MARKED),
        new Command.MarkEvents(RUN, List.of(0L), Incomplete.MARKED));
  }

  @ParameterizedTest
  @MethodSource("marks")
  void anUnappliedMarkIsDumpedInDoubtAndShutsLaterPutsOut(Command mark) {
    put(0, 0);
    put(1, 0);

    assertThat(stored(mark, putOf(0, 1)).held())
        .extracting(StoredEvent::progress, StoredEvent::unconfirmed, each -> each.saved().length)
        .containsExactly(tuple(Progress.UNFILTERED, true, 1), tuple(Progress.FILLING, false, 1));
  }

  @ParameterizedTest
  @MethodSource("marks")
  void aDumpDoubtsSuchAMarkByItself(Command mark) {
    put(0, 0);

    assertThat(stored(mark).held()).singleElement().matches(StoredEvent::unconfirmed);
  }

  @Test
  void anUnappliedCloseShutsLaterPutsOutToo() {
    put(0, 0);

    assertThat(stored(new Command.Configure(config(9, true)), putOf(1, 0)).held())
        .singleElement()
        .matches(StoredEvent::unconfirmed);
  }

  private static Command putOf(long event, int subdetector) {
    return Machines.putOf(RUN, fragment(event, subdetector, "late").table());
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "64, 7, 3", "5, 24, 23"})
  void finishedEventsAreListedExactly(long width, int slots, int slot) {
    RunConfig config =
        new RunConfig(2, SETTINGS.withRangeWidth(width), slots, slot, 1, false, List.of());
    propose(new Command.Configure(config));
    Placement placement = config.placement();
    Random random = new Random(slots);
    Set<Long> finished = new TreeSet<>();
    LongStream.concat(
            LongStream.range(-3000, 3000).filter(event -> random.nextInt(20) > 0),
            random.longs(2000))
        .filter(event -> placement.slotOf(event) == slot)
        .forEach(finished::add);
    Run run = machine.index.runs.getOrAdd(2);
    finished.forEach(event -> run.own.finished.add(placement.ordinalInSlot(event)));
    List<Long> listed = new ArrayList<>();
    stored()
        .listFinished(
            (number, first, last, certain) ->
                LongStream.rangeClosed(0, last - first).forEach(at -> listed.add(first + at)));
    assertThat(listed.stream().sorted().toList()).isEqualTo(List.copyOf(finished));
  }
}
