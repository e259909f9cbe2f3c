package org.evbuf.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.bench.record.Reading.Seen;
import org.evbuf.bench.record.RunLog;
import org.evbuf.bench.workload.Payloads;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.WorkloadReader;
import org.evbuf.client.Fragment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadCheckTest {
  private final Plan plan =
      new Plan(
          WorkloadReader.parse(
              """
      {"name": "t", "seconds": 1, "runs": [{"subdetectors": 2, "numbering": {"first": 100, "step": 10}}]}"""));
  private final RunLog log = new RunLog(plan, plan.runs().get(0), 1);
  private final Payloads payloads = log.plan().payloads();

  @Test
  void eachFragmentIsJudgedByItsBytes() {
    ReadCheck readCheck = new ReadCheck(log, 1, 2, subdetector -> true);

    readCheck.add(
        List.of(
            new Fragment(110, 0, payloads.value(1, 0)),
            new Fragment(120, 0, payloads.rival(2, 0))));
    readCheck.add(List.of(new Fragment(120, 1, payloads.value(1, 1))));
    readCheck.record(false, 0, 1);

    assertThat(readCheck.clean()).isFalse();
    assertThat(log.toHistory().readings().get(0).seen())
        .containsExactly(
            Seen.INTACT.code(), Seen.ABSENT.code(), Seen.RIVAL.code(), Seen.CHANGED.code());
  }

  @ParameterizedTest
  @CsvSource({"110, 0", "110, 1", "110, 2", "111, 0", "120, 0"})
  void anythingBeyondWhatWasWantedIsAStray(long event, int subdetector) {
    ReadCheck readCheck = new ReadCheck(log, 1, 1, wanted -> wanted == 0);
    readCheck.add(List.of(new Fragment(110, 0, payloads.value(1, 0))));
    assertThat(readCheck.clean()).isTrue();

    readCheck.add(List.of(new Fragment(event, subdetector, payloads.value(1, 0))));

    assertThat(readCheck.clean()).isFalse();
    assertThat(log.toHistory().strays()).hasSize(1);
  }
}
