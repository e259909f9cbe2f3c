package org.evbuf.monitor;

import java.util.List;

/** Says why a run or block that was told to end is still open. */
final class EndingFindings {
  private EndingFindings() {}

  static void heldUp(Sample sample, List<Finding> found) {
    sample.up().stream()
        .flatMap(node -> node.flow().heldEndings().stream())
        .distinct()
        .forEach(
            run ->
                found.add(
                    Finding.standing(
                            "held ending " + run,
                            1,
                            "the close in run %d waits, as readouts may have puts that the cluster has held up"
                                .formatted(run),
                            "It goes on 15 s after the last such put. To close the run now, and lose those puts: evbuf run close "
                                + run)
                        .at(List.of(run), "")));
  }
}
