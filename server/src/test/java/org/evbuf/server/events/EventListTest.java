package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Runs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventListTest {
  private static final List<String> KEEPS = List.of("", "a", "a", "a", "ab", "b,a", "c,b");

  @Test
  void theFirstEventOfAStreamIsFoundHoweverEventsComeAndGo() {
    Random random = new Random(1);
    Run run = new Run(1, null);
    run.setConfig(new RunConfig(1, RunSettings.of(1), 1, 0, 0, false, List.of()));
    List<Event> events = new ArrayList<>();
    for (int number = 0; number < 30; number++) {
      Event event = new Event(run, number, 0, true);
      event.stream = KEEPS.get(number % KEEPS.size());
      event.quarantined = number == 0;
      events.add(event);
    }
    List<String> names = List.of("a", "ab", "b", "c", "d", "_default", "_quarantined");
    EventList list = new EventList();
    for (int step = 0; step < 50_000; step++) {
      Event moved = events.get(random.nextInt(events.size()));
      switch (random.nextInt(4)) {
        case 0 -> list.addFirst(moved);
        case 1 -> list.addLast(moved);
        default -> EventList.unlink(moved);
      }
      String name = names.get(random.nextInt(names.size()));
      Event first =
          list.all().stream()
              .filter(event -> namesOf(event).contains(name))
              .findFirst()
              .orElse(null);
      assertThat(list.firstInStreamsOf(Runs.ALL.withStreams(List.of(name)))).isSameAs(first);
    }
  }

  @Test
  void anEventComesBackInFrontOfTheFirstThatIsYounger() {
    Random random = new Random(2);
    List<Event> events = numbered(1_000);
    List<Event> expected = new ArrayList<>(events);
    EventList list = new EventList();
    events.forEach(list::addLast);
    for (int step = 0; step < 20_000; step++) {
      Event moved = events.get(random.nextInt(events.size()));
      expected.remove(moved);
      switch (random.nextInt(8)) {
        case 0 -> {
          list.addLast(moved);
          expected.add(moved);
        }
        case 1, 2 -> EventList.unlink(moved);
        default -> {
          list.addInOrder(moved);
          expected.add(
              (int) expected.stream().takeWhile(each -> each.order < moved.order).count(), moved);
        }
      }
      assertThat(list.all().equals(expected)).isTrue();
    }
  }

  /** Walks from the front would take 12 billion steps. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 10, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void eventsThatFailBehindALongBacklogDoNotWalkPastIt(boolean backlogHasBackedOff) {
    List<Event> events = numbered(620_000);
    EventList list = new EventList();
    if (backlogHasBackedOff) {
      Collections.shuffle(events.subList(0, 600_000), new Random(3));
    }
    events.subList(0, 600_000).forEach(list::addLast);
    for (Event failing : events.subList(600_000, events.size())) {
      list.addInOrder(failing);
      assertThat(list.last).isSameAs(failing);
      EventList.unlink(failing);
    }
  }

  private static List<Event> numbered(int count) {
    Run run = new Run(1, null);
    run.setConfig(new RunConfig(1, RunSettings.of(1), 1, 0, 0, false, List.of()));
    List<Event> events = new ArrayList<>();
    for (int number = 0; number < count; number++) {
      Event event = new Event(run, number, 0, true);
      event.order = number + 1L;
      events.add(event);
    }
    return events;
  }

  private static List<String> namesOf(Event event) {
    String none = event.quarantined ? "_quarantined" : "_default";
    return List.of((event.stream.isEmpty() ? none : event.stream).split(",", -1));
  }
}
