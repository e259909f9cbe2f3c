package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a worker tells its next loop, after a restart of the gateway. */
@Timeout(300)
@Tag("slow")
class NextLoopTest {
  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aVerdictWhoseRefusalIsBeingReportedIsNotSentAgain(Language language) throws Exception {
    try (ScriptedLoops gateway = new ScriptedLoops();
        Driver worker = workerOf(gateway, language)) {
      gateway.grant("delete");
      gateway.hearUntil("EV.TELL 1 EV.DELETE 1 1 1");
      gateway.answer(1, "-NO_MAJORITY");
      worker.await("outcome 1 NO_MAJORITY");
      gateway.endLoop();
      assertThat(gateway.hearUntil("EV.TELL 2 ALIVE")).noneMatch(told -> told.contains("DELETE"));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void anEventWithoutASlotIsGivenBackUntilALoopAnswers(Language language) throws Exception {
    try (ScriptedLoops gateway = new ScriptedLoops();
        Driver worker = workerOf(gateway, language)) {
      gateway.grant("wait", "wait");
      worker.await("begin 1");
      gateway.endLoop();
      gateway.hearUntil("EV.TELL 2 EV.GIVEBACK 1 2 2");
      gateway.endLoop();
      assertThat(gateway.hearUntil("EV.TELL 3 ALIVE"))
          .contains("EV.TELL 3 EV.GIVEBACK 1 2 2")
          .anyMatch(told -> told.matches("EV.HOLDS 1 1 1 HELD [1-9]\\d*"))
          .anyMatch(told -> told.matches("EV.HOLDS 1 2 2 DECIDED \\d+"));
      gateway.answer(2, "+OK");
      gateway.hearUntil("EV.TELL 3 DONE 2");
      assertThat(worker.lines("outcome")).isEmpty();
    }
  }

  @Test
  void claimsThatArriveForLongerThanTheTimeoutNeedNoNextLoop() throws Exception {
    try (ScriptedLoops first = new ScriptedLoops();
        ScriptedLoops second = new ScriptedLoops();
        Driver cpp = workerOf(first, Language.CPP);
        Driver python = workerOf(second, Language.PYTHON)) {
      for (ScriptedLoops gateway : List.of(first, second)) {
        gateway.slowDown(Duration.ofSeconds(34));
        gateway.grant("delete");
      }
      first.hearUntil("EV.TELL 1 EV.DELETE 1 1 1");
      second.hearUntil("EV.TELL 1 EV.DELETE 1 1 1");
      assertThat(List.of(cpp.await("begin"), python.await("begin"))).containsOnly("1");
    }
  }

  /** It has one slot, and its callback for outcomes never returns. */
  private static Driver workerOf(ScriptedLoops gateway, Language language) throws Exception {
    return Driver.start(language, "worker", gateway.environment(), 1, 1, 60_000, 600_000, "wait");
  }
}
