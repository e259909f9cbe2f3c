package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A library's thread needs a lock of the whole process, which the program holds. */
@Timeout(300)
@Tag("slow")
class HeldLocksTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/try-close-needs-the-allocator.md",
      withExceptions = AssertionError.class)
  void aSignalHandlerSavesItsWriterFromInsideMalloc() throws Exception {
    assertThat(Program.run(Map.of(), Libraries.compile("one_arena_test"))).isEmpty();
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
