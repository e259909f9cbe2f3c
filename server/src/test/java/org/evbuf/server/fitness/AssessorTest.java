package org.evbuf.server.fitness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.evbuf.protocol.Fitness.Reason;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AssessorTest {
  @Test
  void aFifthOfACoreIsStarvationBesideIdleMachines() {
    assertThat(verdictOnAFifthOfACoreBeside(new Supply(100, 100, 0, 0, 0)))
        .isEqualTo(Reason.STARVED);
  }

  @Test
  @ExpectedToFail(
      value = "A neighbour without idle time counts as getting only what it uses",
      withExceptions = AssertionError.class)
  void soItIsBesideMachinesWhoseSpareTimeGoesToBackgroundJobs() {
    assertThat(verdictOnAFifthOfACoreBeside(new Supply(30, 100, 0, 0, 0)))
        .isEqualTo(Reason.STARVED);
  }

  @Test
  void aStarvedNodeStaysSoThoughItsSyncsSeemSlowOrItHearsNobody() {
    List<Supply> others = Collections.nCopies(8, new Supply(100, 100, 0, 0, 0));
    Supply own = new Supply(5, 5, 600, 0, 0);
    Assessor assessor = new Assessor();
    for (List<Supply> heard : List.of(others, List.<Supply>of())) {
      Observation seen = new Observation(own, heard, heard, 0, OptionalLong.empty(), Reason.NONE);
      for (int ms = 0; ms < 5000; ms += Assessor.PERIOD_MS) {
        assessor.assess(seen, Assessor.PERIOD_MS);
      }
      assertThat(assessor.assess(seen, Assessor.PERIOD_MS).reason()).isEqualTo(Reason.STARVED);
    }
  }

  private static Reason verdictOnAFifthOfACoreBeside(Supply neighbour) {
    List<Supply> others = Collections.nCopies(8, neighbour);
    Supply own = new Supply(20, 20, 0, 0, 0);
    Observation seen = new Observation(own, others, others, 0, OptionalLong.empty(), Reason.NONE);
    Assessor assessor = new Assessor();
    for (int ms = 0; ms < 5000; ms += Assessor.PERIOD_MS) {
      assessor.assess(seen, Assessor.PERIOD_MS);
    }
    return assessor.assess(seen, Assessor.PERIOD_MS).reason();
  }
}
