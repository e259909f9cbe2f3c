package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A library's thread needs a lock of the whole process, which the program holds. */
@Timeout(300)
@Tag("slow")
class HeldLocksTest {
  @ParameterizedTest
  @CsvSource({
    "try-close, false",
    "try-close, true",
    "exit, true",
    "own-lock, true",
    "python, true"
  })
  void aSignalHandlerSavesAWriterWhoseThreadIsHeldUp(
      String ending, boolean secured, @TempDir Path folder) throws Exception {
    try (Site site =
        new Site(secured ? LocalCluster.startSecured(folder, 3) : LocalCluster.start(folder, 3))) {
      RunSettings settings =
          ending.equals("python")
              ? RunSettings.of(1)
              : RunSettings.of(TriggerTypes.parse("pulse=0"));
      site.operator.admin().openRun(1, settings).join();
      Map<String, String> environment = site.environment(Role.READOUT);
      environment.putAll(Libraries.INSTALLED);
      if (ending.equals("python")) {
        Libraries.installPython();
        Program.run(environment, Libraries.PYTHON, Libraries.PY.resolve("tests/held_up.py"), 1);
      } else {
        Program.run(environment, Libraries.compile("held_up_test"), ending, 1);
      }
      assertThat(site.operator.admin().ledger(1).join().begun()).isEqualTo(2000);
    }
  }

  @Test
  void handlersWithOneLongNativeCallEachLeaveTheHeartbeatGoing() throws Exception {
    try (ScriptedLoops gateway = new ScriptedLoops();
        Driver worker =
            Driver.start(
                Language.PYTHON, "worker", gateway.environment(), 1, 32, 2_000, 600_000, "")) {
      gateway.grant(Collections.nCopies(32, "stall=300 wait").toArray(String[]::new));
      worker.await("begin");
      assertThat(gateway.hearFor(Duration.ofSeconds(7)))
          .filteredOn("EV.TELL 1 ALIVE"::equals)
          .hasSizeGreaterThan(7);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/python-handlers-starve-renewals.md",
      withExceptions = AssertionError.class)
  void shortNativeCallsOfManyHandlersLeaveTheHeartbeatGoing() throws Exception {
    try (ScriptedLoops gateway = new ScriptedLoops();
        Driver worker =
            Driver.start(
                Language.PYTHON, "worker", gateway.environment(), 1, 16, 2_000, 600_000, "")) {
      gateway.grant(Collections.nCopies(16, "stall=100 ".repeat(100)).toArray(String[]::new));
      worker.await("begin", 4);
      assertThat(gateway.hearFor(Duration.ofSeconds(3)))
          .filteredOn("EV.TELL 1 ALIVE"::equals)
          .hasSizeGreaterThan(10);
    }
  }
}
