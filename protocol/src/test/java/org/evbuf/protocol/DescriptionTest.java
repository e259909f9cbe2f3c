package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DescriptionTest {
  private static final Description NONE = Description.NONE;

  @Test
  void labelsStayTextAndTheirOrderDoesNotMatter() {
    Description labelled = NONE.withLabel("key=007").withLabel("cut", " a=b ").withLabel("none=");

    assertThat(labelled.labels())
        .containsExactly(entry("cut", " a=b "), entry("key", "007"), entry("none", ""));
    assertThat(NONE.withLabel("none=").withLabel("cut= a=b ").withLabel("key=007"))
        .isEqualTo(labelled);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "key", "=x", "a b=x", "a=x\nb=y", "a=\u001b[2J", "a=\uD800", "old=2"})
  void aBadLabelIsRefused(String pair) {
    assertThatThrownBy(() -> NONE.withLabel("old=1").withLabel(pair))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "ecal", "a\nb", "\u202Elace"})
  void aBadNameIsRefused(String second) {
    assertThatThrownBy(() -> NONE.withNames(List.of("ecal", second)))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void eachLimitIsNamed() {
    assertThatThrownBy(() -> NONE.withNames(List.of("µ".repeat(65)))).hasMessageContaining("128");
    assertThatThrownBy(() -> NONE.withNames(names(4096))).hasMessageContaining("32768");
    assertThatThrownBy(() -> NONE.withLabel("a", "x".repeat(4000)).withLabel("b", "x".repeat(99)))
        .hasMessageContaining("4096");
    assertThatThrownBy(
            () ->
                names(33).stream().reduce(NONE, (all, key) -> all.withLabel(key, ""), (a, b) -> a))
        .hasMessageContaining("32 labels");
  }

  @Test
  void runsWithTheSameNamesShareThemInTheMapAndInMemory() {
    List<RunRecord> runs =
        IntStream.range(0, RunPage.RUNS)
            .mapToObj(run -> record(run, NONE.withNames(names(400)).withLabel("key", "" + run)))
            .toList();
    RunTable.Form form = new RunTable.Form();
    byte[] packed = form.pack(runs);

    assertThat(form.unpack(packed)).isEqualTo(runs);
    assertThat(packed.length).isLessThan(6_000 + 16 * runs.size());
    assertThat(runs.get(0).description().subdetectorNames().lines())
        .isSameAs(runs.get(1).description().subdetectorNames().lines());
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj(number -> "ecal-tile-" + number).toList();
  }

  private static RunRecord record(long run, Description description) {
    return new RunRecord(
        run,
        RunSettings.of(400),
        0,
        RunRecord.State.CLOSED,
        2,
        List.of(),
        Judges.NONE,
        Provenance.of(run + 5),
        description);
  }
}
