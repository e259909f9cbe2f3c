package org.evbuf.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadReaderTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "curve-9",
        "deep",
        "faults",
        "full",
        "halden",
        "main",
        "majority",
        "starved-15",
        "starved-30",
        "starved-only-30",
        "steady",
        "storm"
      })
  void standardWorkloadsCanBePlanned(String name) {
    Workload workload = WorkloadReader.read(Path.of("../../workloads", name + ".json"));

    assertThat(workload.name()).isEqualTo(name);
    double atMeanRate = workload.runs().get(0).rateHz() * workload.seconds();
    assertThat((double) new Plan(workload).events())
        .isCloseTo(atMeanRate, within(0.05 * atMeanRate));
  }

  @Test
  void aRunIsOpenedWithItsEventSpacing() {
    Workload sparse = WorkloadReader.read(Path.of("../../workloads/sparse-30.json"));

    assertThat(new Plan(sparse).runs().get(0).settings().eventSpacing()).isEqualTo(400);
  }

  @Test
  void aRunIsOpenedWithItsRangeWidth() {
    Workload density = WorkloadReader.read(Path.of("../../workloads/density-3.json"));

    assertThat(new Plan(density).runs().get(0).settings().rangeWidth()).isEqualTo(128);
  }

  @Test
  void theDocumentedDefaultsAreTheRealOnes() throws IOException {
    String manual = Files.readString(Path.of("../benchmark.md"));
    int start = manual.indexOf("```jsonc") + "```jsonc".length();

    assertThat(WorkloadReader.parse(manual.substring(start, manual.indexOf("```", start))))
        .isEqualTo(
            WorkloadReader.parse("{\"name\": \"example\", \"seconds\": 30, \"runs\": [{}]}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      'runs': [{}], 'sead': 1                             | unknown field sead
      'runs': [{'size': {'means': 1}}]                    | unknown field runs[0].size.means
      'runs': [{'types': [{'name': 'a', 'subdetectors': '40'}]}] | a run's types are wrong: a type has subdetector 40
      'run': [{}]                                         | unknown field run;
      'seed': 1                                           | runs is required
      'runs': []                                          | runs must hold a run
      'runs': [{}, {}]                                    | runs[1].run must differ
      'runs': [{'rate_hz': '5'}]                          | runs[0].rate_hz must be a number
      'runs': [{'missing_fraction': 1.5}]                 | missing_fraction must be a number from 0 to 1, not 1.5
      'runs': [{'subdetectors': 2.5}]                     | runs[0].subdetectors must be a whole number
      'runs': [{'readouts': 50}]                          | runs[0].readouts must be a multiple of the 40
      'runs': [{'stop_s': 11}]                            | runs[0].stop_s must be a number from 0 to 10
      'runs': [{'burst': {'factor': 5}}]                  | runs[0].burst.factor must be at most
      'runs': [{'numbering': {'first': -1}}]              | from 0 to 18446744073709551615, not -1
      'runs': [{}], 'workers': 3                          | workers must be a JSON object
      'runs': [{}], 'workers': {'lease_ms': null}         | workers.lease_ms must be a whole number
      'runs': [{}], 'faults': [{'at_s': 1, 'do': 'melt'}] | faults[0].do must be one of kill, pause
      'runs': [{}], 'faults': [{'at_s': 1, 'do': 'wipe'}] | faults[0].for_s is required
      'runs': [{}], 'cluster': {'nodes_per_server': 2}    | nodes_per_server must divide the 3 nodes
      'runs': [{}], 'faults': [{'at_s': 1, 'do': 'steal'}] | faults[0].nodes is required
      'runs': [{}], 'faults': [{'at_s': 1, 'do': 'steal', 'nodes': [3]}] | different whole numbers from 0 to 2, not [3]
      'runs': [{}], 'faults': [{'at_s': 1, 'do': 'kill', 'share': 0.5}] | unknown field faults[0].share
      'runs': [{}], 'cluster': {'replicas': 2}            | cluster.replicas must be 1, 3 or 5
      'runs': [{}], 'cluster': {'replicas': 5}            | cluster.replicas must be at most the 3 nodes
      'runs': [{}], 'seconds': 5                          | Duplicate field
      'runs': [{}                                         | bad JSON on line 1
      """)
  void aBadFieldIsNamed(String fields, String message) {
    String json = ("{'name': 'bad', 'seconds': 10, " + fields + "}").replace('\'', '"');

    assertThatThrownBy(() -> WorkloadReader.parse(json))
        .isInstanceOf(BenchException.class)
        .hasMessageContaining(message);
  }

  @Test
  void scalingMultipliesRatesSlotsAndCapacity() {
    Workload scaled = WorkloadReader.read(Path.of("../../workloads/main.json")).scaled(1.1);

    assertThat(scaled.runs().get(0).rateHz()).isCloseTo(1100, within(1e-6));
    assertThat(scaled.workers().slots()).isEqualTo(27);
    assertThat(scaled.workers().count()).isEqualTo(24);
    assertThat(scaled.cluster().capacityMb()).isEqualTo(1540);
  }
}
