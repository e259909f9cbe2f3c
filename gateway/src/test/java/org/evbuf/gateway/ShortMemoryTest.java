package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.protocol.Role;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What would free a gateway's memory never waits for it, and no short command takes much. */
@Tag("slow")
class ShortMemoryTest {
  private static final int LIMIT_BYTES = 64 << 20;
  private static final String VALUE = "x".repeat(16_000);

  private Site site;
  private Gateway gateway;
  private Wire wire;
  private Object token;

  @BeforeEach
  void claim(@TempDir Path folder) throws IOException {
    site = new Site(LocalCluster.start(folder, 1));
    gateway = site.gateway(site.options(Role.OPERATOR).withMemoryBytes(LIMIT_BYTES));
    wire = Wire.to(gateway);
    assertThat(wire.ask("EV.OPEN 1 1")).isEqualTo("+OK");
    assertThat(wire.call("EV.PUT", 1, 1, 0, VALUE)).isEqualTo("+SAVED");
    token = Wire.mapOf(((List<?>) wire.call("EV.CLAIM", "WAIT", 20_000)).get(0)).get("token");
  }

  @AfterEach
  void stop() throws IOException {
    wire.close();
    site.close();
  }

  @Test
  void aReplyGetsItsPagesAlthoughCommandsBehindSuchRepliesHoldTheReserve() throws IOException {
    gateway.memory.take(LIMIT_BYTES + MemoryBudget.RESERVE_BYTES / 2);
    assertThat(wire.call("EV.READ", 1, 1, token)).isEqualTo(List.of(0L, VALUE));
    try (Wire other = Wire.to(gateway)) {
      assertThat(other.call("EV.READ", 1, 1, token)).isEqualTo(List.of(0L, VALUE));
    }
  }

  @Test
  void aVerdictsResultIsTakenAlthoughClaimsHoldAllMemory() throws IOException {
    gateway.memory.take(LIMIT_BYTES);
    assertThat(wire.call("EV.KEEP", 1, 1, token, "physics", VALUE)).isEqualTo("+OK");
  }

  @Test
  void aBatchDoesNotWaitForTheMemoryOfBatchesThatWait() {
    MemoryBudget memory = new MemoryBudget(LIMIT_BYTES);
    memory.addUnparsed(2L * LIMIT_BYTES);
    assertThat(memory.takeForKeys(1 << 20, false, () -> {})).isNull();
  }

  @Test
  void aWideSelectionNeedsRoom() throws IOException {
    gateway.memory.take(LIMIT_BYTES);
    assertThat(wire.ask("EV.READ 1 1 " + token + " WITH 1-3999")).startsWith("-FULL OVERLOADED");
  }

  @Test
  void aFragmentInThePlaceOfANameIsRefusedUnread() throws IOException {
    assertThat(wire.call("ß".repeat(4 << 20))).asString().startsWith("-ERR unknown command");
    assertThat(wire.call("EV.CLAIM", VALUE)).asString().contains("at most 64 bytes");
    assertThat(wire.call("EV.OPEN", 2, 1, "STAGES", "a,".repeat(1 << 20)))
        .asString()
        .contains("at most 32768 bytes");
  }
}
