package org.evbuf.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.bench.workload.Workload;
import org.evbuf.bench.workload.WorkloadReader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSetupTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      30 | {'at_s': 1, 'do': 'kill', 'target': 'busiest'}, {'at_s': 0, 'do': 'slow_cpu'}
      28 | {'at_s': 1, 'do': 'isolate', 'count': 2}
      28 | {'at_s': 1, 'do': 'kill'}, {'at_s': 5, 'do': 'slow_disk'}
      0  | {'at_s': 1, 'do': 'slow_disk', 'target': 'busiest'}
      """)
  void onlyANodeThatMayNeedTheMeansForAFaultHasThem(int ordinary, String faults) {
    String json =
        "{'name': 'w', 'seconds': 9, 'cluster': {'nodes': 30}, 'runs': [{}], 'faults': ["
            + faults
            + "]}";
    Workload workload = WorkloadReader.parse(json.replace('\'', '"'));
    Path any = Path.of("any");
    NodeSetup setup =
        new NodeSetup(workload, any, any, 1, List.of(), new NodeSetup.OwnMachine(any, any));

    assertThat(IntStream.range(0, 30).filter(setup::ordinary)).hasSize(ordinary);
  }
}
