package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evbuf.protocol.Role;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A worker tells its loop of claims that no node has given. */
@Tag("slow")
class MadeUpClaimsTest {
  private static final int LIMIT_BYTES = 16 << 20;
  private static final int AT_ONCE = 1000;

  private Site site;
  private Gateway gateway;
  private Wire faulty;
  private Object loop;

  @BeforeEach
  void openALoop(@TempDir Path folder) throws IOException {
    site = new Site(LocalCluster.start(folder, 1));
    gateway = site.gateway(site.options(Role.OPERATOR).withMemoryBytes(LIMIT_BYTES));
    faulty = Wire.to(gateway);
    assertThat(faulty.ask("EV.OPEN 1 1")).isEqualTo("+OK");
    loop = ((List<?>) faulty.call("EV.WORK", 16_384, "RUN", 9)).get(0);
  }

  @AfterEach
  void stop() throws IOException {
    faulty.close();
    site.close();
  }

  @Test
  void theyLeaveRoomForPutsAndForAnotherWorkersClaims() throws IOException {
    List<Object> answers = new ArrayList<>();
    for (int first = 1; first < 48_000; first += AT_ONCE) {
      faulty.write(
          IntStream.range(first, first + AT_ONCE)
              .mapToObj(token -> Wire.encode("EV.HOLDS", 1, token, token))
              .collect(Collectors.joining()));
      for (int i = 0; i < AT_ONCE; i++) {
        answers.add(faulty.read());
      }
    }
    assertThat(answers.get(0)).isEqualTo("+OK");
    assertThat(answers.get(answers.size() - 1)).asString().startsWith("-FULL OVERLOADED");

    try (Wire other = Wire.to(gateway)) {
      assertThat(other.call("EV.PUT", 1, 1, 0, "x".repeat(1 << 20))).isEqualTo("+SAVED");
      Object token =
          Wire.mapOf(((List<?>) other.call("EV.CLAIM", "WAIT", 20_000)).get(0)).get("token");
      other.call("EV.WORK", 1, "RUN", 9);
      assertThat(other.call("EV.HOLDS", 1, 1, token)).isEqualTo("+OK");
    }
    assertThat(faulty.ask("EV.NEXT")).startsWith("-FULL OVERLOADED");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/stalled-readers-refuse-a-sources-holds.md",
      withExceptions = AssertionError.class)
  void othersRepliesDoNotRefuseThem() throws IOException {
    gateway.memory.take(LIMIT_BYTES + MemoryBudget.RESERVE_BYTES / 2);
    assertThat(faulty.call("EV.HOLDS", 1, 1, 1)).isEqualTo("+OK");
  }

  @Test
  void repeatedVerdictsAndUnheardOutcomesTakeNoMemory() throws IOException {
    String result = "x".repeat(16_000);
    assertThat(faulty.call("EV.HOLDS", 1, 1, 1)).isEqualTo("+OK");
    for (int i = 0; i < 200; i++) {
      assertThat(faulty.call("EV.TELL", loop, "EV.KEEP", 1, 1, 1, "a", result)).isEqualTo("+OK");
    }
    assertThat(gateway.memory.usedBytes()).isLessThan(1 << 20);

    assertThat(faulty.call("EV.TELL", loop, "DONE", 1)).isEqualTo("+OK");
    assertThat((List<?>) ((List<?>) faulty.call("EV.NEXT")).get(1)).isEmpty();
  }
}
