package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventTableTest {
  private static final int NUMBERS = 200;

  private final Run run = new Run(1, null);
  private final EventTable table = new EventTable();
  private final NavigableMap<Long, Event> model = new TreeMap<>(Long::compareUnsigned);

  /** The table fills and empties in turn, so its pages grow, shrink and go. */
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 7", "5, 1000", "-100, 1", "9223372036854775700, 1"})
  void itAgreesWithASortedMap(long first, long spacing) {
    run.setConfig(
        new RunConfig(1, RunSettings.of(1).withRangeWidth(64), 1, 0, 1, false, List.of()));
    Random random = new Random(first + spacing);
    for (int step = 0; step < 8_000; step++) {
      long number = first + spacing * random.nextInt(NUMBERS);
      change(number, step / 2_000 % 2 == 0, random.nextInt(8) == 0);

      long other = first + spacing * random.nextInt(NUMBERS) + random.nextInt(2);
      assertThat(table.get(number)).isSameAs(model.get(number));
      assertThat(table.get(other)).isSameAs(model.get(other));
      assertThat(table.isEmpty()).isEqualTo(model.isEmpty());
      assertThat(table.all().count()).isEqualTo(model.size());
      assertThat(table.heldCount()).isEqualTo(held(0, -1).size());
      if (Long.compareUnsigned(number, other) <= 0) {
        assertThat(table.held(number, other).stream().toList()).isEqualTo(held(number, other));
      }
    }
  }

  private void change(long number, boolean filling, boolean goesAnyway) {
    Event event = model.get(number);
    if (event == null) {
      if (filling) {
        model.put(number, new Event(run, number, 0, true));
        table.add(model.get(number));
      }
    } else if (event.state == EventState.GONE) {
      table.remove(model.remove(number));
    } else if (!filling || goesAnyway) {
      event.state = EventState.GONE;
      table.onGone(event);
    }
  }

  private List<Event> held(long first, long last) {
    return model.subMap(first, true, last, true).values().stream()
        .filter(event -> event.state != EventState.GONE)
        .toList();
  }
}
