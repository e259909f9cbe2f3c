package org.evbuf.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AssignmentTest {
  private static final Plan PLAN =
      new Plan(WorkloadReader.read(Path.of("../../workloads/halden-60.json")).scaled(0.01));

  private static List<Assignment> deal(Integer... speeds) {
    return IntStream.range(0, speeds.length)
        .mapToObj(index -> new Assignment(PLAN, new Share(index, List.of(speeds))))
        .toList();
  }

  @Test
  void everyClientIsInOneShare() {
    List<Assignment> shares = deal(100, 1, 125, 40);

    assertThat(
            shares.stream()
                .flatMap(share -> share.readouts().stream())
                .map(Assignment.Readout::number)
                .sorted())
        .containsExactlyElementsOf(IntStream.range(0, 400).boxed().toList());
    assertThat(shares.stream().flatMap(share -> share.workers().stream()).sorted())
        .containsExactlyElementsOf(IntStream.range(0, 240).boxed().toList());
  }

  @Test
  void aMachineOfHalfTheSpeedGetsHalfTheLoad() {
    List<Assignment> shares = deal(100, 50);

    assertThat(bytesPerS(shares.get(1)) / bytesPerS(shares.get(0))).isBetween(0.48, 0.52);
    assertThat(shares.get(1).workers()).hasSizeBetween(78, 82);
  }

  private static double bytesPerS(Assignment share) {
    return share.readouts().stream().mapToDouble(Assignment.Readout::bytesPerS).sum();
  }
}
