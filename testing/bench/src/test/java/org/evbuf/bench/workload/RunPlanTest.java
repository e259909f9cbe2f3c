package org.evbuf.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RunPlanTest {
  private static RunPlan plan(String fields) {
    return new Plan(
            WorkloadReader.parse(
                ("{'name': 't', 'seconds': 40, 'runs': [{" + fields + "}]}").replace('\'', '"')))
        .runs()
        .get(0);
  }

  @ParameterizedTest
  @CsvSource({"1, 5000", "2, 10000", "4, 20000", "0, 0"})
  void aBurstOpensEachPeriodAndKeepsTheMean(int factor, int eventsInBurst) {
    Trigger trigger = plan("'burst': {'factor': " + factor + "}").trigger();

    assertThat(trigger.events()).isEqualTo(40_000);
    assertThat(trigger.countBefore(5_000_000)).isEqualTo(eventsInBurst);
    assertThat(trigger.countBefore(25_000_000)).isEqualTo(20_000 + eventsInBurst);
    assertThat(IntStream.range(0, trigger.events()).mapToLong(trigger::dueUs).toArray()).isSorted();
  }

  @Test
  void aBunchFallsDueTogetherAndKeepsTheMean() {
    Trigger trigger = plan("'bunch': 128").trigger();

    assertThat(trigger.events()).isEqualTo(40_000);
    assertThat(IntStream.of(0, 127, 128, 255, 256).mapToLong(trigger::dueUs))
        .containsExactly(0L, 0L, 128_000L, 128_000L, 256_000L);
  }

  @Test
  void aBunchIsOneRangeThoughNumbersAreSkipped() {
    Trigger trigger =
        plan("'bunch': 128, 'numbering': {'first': 1, 'skip_fraction': 0.01}").trigger();

    for (int index = 1; index < trigger.events(); index++) {
      assertThat(trigger.dueUs(index) == trigger.dueUs(index - 1))
          .isEqualTo(trigger.number(index) / 128 == trigger.number(index - 1) / 128);
    }
  }

  @Test
  void aRunKeepsToItsOwnStartAndStop() {
    Trigger trigger = plan("'start_s': 10, 'stop_s': 12").trigger();

    assertThat(trigger.events()).isEqualTo(2000);
    assertThat(trigger.dueUs(0)).isEqualTo(10_000_000);
  }

  @Test
  void numbersSkipStrideAndJumpAndCanBeLookedUp() {
    Trigger trigger =
        plan("'numbering': {'first': 9223372036854775000, 'step': 3, 'skip_fraction': 0.2, 'jump_every': 1000, 'jump_by': 1e12}")
            .trigger();

    for (int index = 0; index < trigger.events(); index++) {
      assertThat(trigger.indexOf(trigger.number(index))).isEqualTo(index);
      assertThat(trigger.indexOf(trigger.number(index) + 1)).isEqualTo(-1);
    }
    assertThat(trigger.number(39_999) - trigger.number(0))
        .isCloseTo(39_000_000_000_000L + 3 * 50_000, within(10L));
  }

  @Test
  void numbersMayReachTheLastButNotPassIt() {
    assertThat(plan("'numbering': {'first': 18446744073709511616}").trigger().number(39_999))
        .isEqualTo(-1L);
    assertThatThrownBy(() -> plan("'numbering': {'first': 18446744073709511617}"))
        .hasMessageContaining("past 2^64-1");
  }

  @Test
  void everyFragmentHasOneReadoutInOneShare() {
    RunPlan plan = plan("'rate_hz': 25, 'subdetectors': 2, 'readouts': 6, 'turn_events': 7");
    List<Integer> fragments = new ArrayList<>();

    for (int share = 0; share < 4; share++) {
      for (int readout : new Share(share, 4).clientsOf(6)) {
        for (int ordinal = 0; plan.indexAt(readout, ordinal) < plan.events(); ordinal++) {
          int index = plan.indexAt(readout, ordinal);
          assertThat(plan.readoutOf(index, plan.subdetectorOf(readout))).isEqualTo(readout);
          assertThat(plan.ordinalOf(index)).isEqualTo(ordinal).isLessThan(plan.ordinals());
          fragments.add(2 * index + plan.subdetectorOf(readout));
        }
      }
    }

    assertThat(fragments.stream().sorted())
        .containsExactlyElementsOf(IntStream.range(0, 2000).boxed().toList());
  }

  @Test
  void eventsGetTheirTypesByWeightWithThoseSubdetectorsAndSizes() {
    RunPlan plan =
        plan(
            "'missing_fraction': 0.5, 'types': [{'name': 'all', 'weight': 9}, {'name': 'big', 'subdetectors': '3-4', 'size_factor': 10}]");
    int[] big =
        IntStream.range(0, 10_000)
            .filter(index -> plan.types().nameOf(index).equals("big"))
            .toArray();

    assertThat(big.length).isBetween(900, 1100);
    assertThat(IntStream.of(big).map(plan::missingSubdetector)).containsOnly(-1, 3, 4);
    assertThat(plan.isSent(big[0], 5)).isFalse();
    assertThat(plan.payloads().length(big[0], 3)).isEqualTo(20_480);
    assertThat(plan.payloads().meanBytes(3)).isCloseTo(1.9 * 2048, within(0.01));
  }

  @Test
  void flawsComeAsOftenAsAsked() {
    RunPlan plan =
        plan(
            "'missing_fraction': 0.1, 'retry_fraction': 0.2, 'retry_delay_ms': 10, 'lag': {'readout_fraction': 0.1, 'ms': 7}");

    assertThat(
            IntStream.range(0, 40_000).filter(index -> plan.missingSubdetector(index) >= 0).count())
        .isBetween(3800L, 4200L);
    LongSummaryStatistics delays =
        IntStream.range(0, 40_000)
            .mapToLong(index -> plan.retryAfterUs(index, 3))
            .filter(us -> us >= 0)
            .summaryStatistics();
    assertThat(delays.getCount()).isBetween(7700L, 8300L);
    assertThat(delays.getAverage()).isCloseTo(5000, within(200.0));
    assertThat(IntStream.range(0, 40).filter(readout -> plan.dueUs(readout, 0) == 7000)).hasSize(4);
  }

  @Test
  void spreadSizesKeepTheirMean() {
    Payloads payloads = plan("'size': {'sigma': 0.8, 'zipf': 0.7}").payloads();

    assertThat(
            IntStream.range(0, 400_000)
                .map(i -> payloads.length(i / 40, i % 40))
                .average()
                .orElseThrow())
        .isCloseTo(2048, within(20.0));
    assertThat(payloads.meanBytes(0) / payloads.meanBytes(9))
        .isCloseTo(Math.pow(10, 0.7), within(1e-9));
  }

  @Test
  void valuesDifferAndCannotBeCompressed() {
    Payloads payloads = plan("").payloads();
    ByteBuffer values = ByteBuffer.allocate(400 * 2048);
    IntStream.range(0, 400).forEach(i -> values.put(payloads.value(i / 40, i % 40)));
    Deflater deflater = new Deflater(Deflater.BEST_COMPRESSION);
    deflater.setInput(values.array());
    deflater.finish();

    assertThat(deflater.deflate(new byte[2 * values.capacity()])).isGreaterThan(values.capacity());
    assertThat(
            IntStream.range(0, values.capacity() / 8)
                .mapToLong(i -> values.getLong(8 * i))
                .distinct()
                .count())
        .isEqualTo(values.capacity() / 8);
    deflater.end();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8, 21})
  void anyChangeToAValueIsNoticed(int bytes) {
    Payloads payloads = plan("'size': {'mean': " + bytes + "}").payloads();

    assertThat(payloads.matches(5, 1, payloads.value(5, 1))).isTrue();
    assertThat(payloads.matches(5, 1, payloads.rival(5, 1))).isFalse();
    for (int at = 0; at < bytes; at++) {
      byte[] changed = payloads.value(5, 1);
      changed[at] ^= (byte) 0x80;
      assertThat(payloads.matches(5, 1, changed)).isFalse();
    }
  }
}
