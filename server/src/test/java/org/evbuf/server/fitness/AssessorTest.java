package org.evbuf.server.fitness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.evbuf.protocol.Fitness.Reason;
import org.junit.jupiter.api.Test;

class AssessorTest {
  private final Assessor assessor = new Assessor();

  /**
   * Background jobs take nothing from the neighbours' figure, as {@code KernelProcessorsTest}
   * shows.
   */
  @Test
  void aFifthOfACoreIsStarvationBesideMachinesThatCanGetAWholeOne() {
    assertThat(verdictAfter(5000, 20, 0)).isEqualTo(Reason.STARVED);
  }

  @Test
  void aDipDoesNotCostANodeOfHalfSpeedItsGroups() {
    assertThat(verdictAfter(300, 20, 0)).isEqualTo(Reason.SQUEEZED);
    assertThat(verdictAfter(3000, 50, 0)).isEqualTo(Reason.NONE);
  }

  @Test
  void starvationLeavesNoVerdictOnTheDiskBehind() {
    verdictAfter(9000, 10, 600);
    assertThat(verdictAfter(1500, 100, 600)).isEqualTo(Reason.NONE);
  }

  @Test
  void aStarvedNodeStaysSoThoughItsSyncsSeemSlowOrItHearsNobody() {
    List<Supply> others = Collections.nCopies(8, new Supply(100, 0, 0, 0));
    Supply own = new Supply(5, 600, 0, 0);
    for (List<Supply> heard : List.of(others, List.<Supply>of())) {
      Observation seen = new Observation(own, heard, heard, 0, OptionalLong.empty(), Reason.NONE);
      for (int ms = 0; ms < 5000; ms += Assessor.PERIOD_MS) {
        assessor.assess(seen, Assessor.PERIOD_MS);
      }
      assertThat(assessor.assess(seen, Assessor.PERIOD_MS).reason()).isEqualTo(Reason.STARVED);
    }
  }

  private Reason verdictAfter(int forMs, int corePercent, int syncMs) {
    List<Supply> others = Collections.nCopies(8, new Supply(100, 0, 0, 0));
    Supply own = new Supply(corePercent, syncMs, 0, 0);
    Observation seen = new Observation(own, others, others, 0, OptionalLong.empty(), Reason.NONE);
    for (int ms = 0; ms < forMs; ms += Assessor.PERIOD_MS) {
      assessor.assess(seen, Assessor.PERIOD_MS);
    }
    return assessor.assess(seen, Assessor.PERIOD_MS).reason();
  }
}
