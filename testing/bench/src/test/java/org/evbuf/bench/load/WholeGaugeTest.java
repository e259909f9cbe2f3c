package org.evbuf.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.bench.record.Resolution;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.WorkloadReader;
import org.junit.jupiter.api.Test;

class WholeGaugeTest {
  @Test
  void anEventIsWholeOnceEveryShareHasSentAndSavedItsPart() {
    Plan plan = new Plan(WorkloadReader.parse("{\"name\": \"t\", \"seconds\": 1, \"runs\": [{}]}"));
    Resolution resolution = new Resolution(plan, plan.runs().get(0), 2);
    WholeGauge one = new WholeGauge(resolution);
    WholeGauge other = new WholeGauge(resolution);
    one.sent(3);
    one.sent(3);
    one.saved(3);
    other.sent(3);
    other.sent(5);

    assertThat(one.before(10).and(other.before(8)).events()).isEqualTo(6);

    one.saved(3);
    other.saved(3);
    assertThat(one.before(10).and(other.before(10)).events()).isEqualTo(9);
  }
}
