package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Queue;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which claims an owner reports as held without end. */
class OverdueClaimsTest extends GroupFixture {
  private RunSurvey survey = new RunSurvey(machine, 1);

  private List<NodeReport.Overdue> afterRenewingFor(int seconds) {
    for (int half = 0; half < 2 * seconds; half++) {
      pass(500);
      act(3, Action.Kind.RENEW);
    }
    return survey.describe(RUN, 0, 2, Optional.empty()).overdue();
  }

  @Test
  void claimIsOverdueByItsOwnAgeAndNotByItsEvents() {
    fill(3);
    pass(60_000);
    claim(4711, 1);
    assertThat(afterRenewingFor(19)).isEmpty();
    assertThat(afterRenewingFor(2))
        .containsExactly(new NodeReport.Overdue(4711, "", 3, 21_000, true));
    act(3, Action.Kind.GIVE_BACK);
    claim(12, 1);
    assertThat(afterRenewingFor(1)).isEmpty();
  }

  @Test
  void filterWithALongLeaseMayTakeTwo() {
    leaseMs = 60_000;
    fill(3);
    claim(4711, 1);
    assertThat(afterRenewingFor(119)).isEmpty();
    assertThat(afterRenewingFor(2)).hasSize(1);
  }

  @Test
  void claimThatIsNotRenewedIsOverdueUnlessOthersTookHalfAsLong() {
    leaseMs = 600_000;
    fill(3);
    pass(1_000);
    claim(4711, 1);
    pass(21_000);
    assertThat(survey.describe(RUN, 0, 2, Optional.empty()).unusuallyOverdue())
        .containsExactly(new NodeReport.Overdue(4711, "", 3, 21_000, false));
    act(3, Action.Kind.DELETE);
    fill(4);
    claim(4711, 1);
    pass(41_000);
    assertThat(survey.describe(RUN, 0, 2, Optional.empty()).unusuallyOverdue()).isEmpty();
    pass(2_000);
    assertThat(survey.describe(RUN, 0, 2, Optional.empty()).unusuallyOverdue()).hasSize(1);
  }

  @Test
  void claimWhoseAnswerMayHaveDiedWithItsOwnerBlamesNoWorker() {
    leaseMs = 60_000;
    fill(3);
    pass(1_000);
    claim(4711, 1);
    pass(500);
    survey = new RunSurvey(machine, 1);
    pass(21_000);
    assertThat(survey.describe(RUN, 0, 2, Optional.empty()).overdue()).isEmpty();
  }

  @Test
  @ExpectedToFail("journal/bugs/checkpoint-drops-a-workers-name.md")
  void ownerThatGotTheClaimInACheckpointNamesItsWorker() {
    fill(3);
    propose(new Command.Claim(Queue.READY, leaseMs, 4711, List.of(event(3).key()), "farm17"));
    changeOwner(0);
    survey = new RunSurvey(machine, 1);
    assertThat(afterRenewingFor(21)).map(NodeReport.Overdue::name).containsExactly("farm17");
  }

  @Test
  void ownerThatGotTheClaimInACheckpointCountsFromItsOwnStart() {
    fill(3);
    pass(60_000);
    claim(4711, 1);
    changeOwner(0);
    survey = new RunSurvey(machine, 1);
    assertThat(afterRenewingFor(19)).isEmpty();
    assertThat(afterRenewingFor(2)).hasSize(1);
  }
}
