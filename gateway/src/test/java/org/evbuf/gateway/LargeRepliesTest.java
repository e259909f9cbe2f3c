package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Events larger than the gateway's memory, on a real cluster. */
@Timeout(120)
class LargeRepliesTest {
  private static final int SUBDETECTORS = 24;
  private static final int MEMORY_BYTES = 16 << 20;

  @Test
  void anEventLargerThanTheMemoryIsClaimedAndReadWhole(@TempDir Path folder) throws Exception {
    try (Site site = new Site(LocalCluster.start(folder, 1))) {
      Gateway gateway = site.gateway(site.options(Role.OPERATOR).withMemoryBytes(MEMORY_BYTES));
      site.operator.admin().openRun(1, RunSettings.of(SUBDETECTORS)).join();
      try (Wire wire = Wire.to(gateway)) {
        List<Object> expected = new ArrayList<>();
        for (long subdetector = 1; subdetector < SUBDETECTORS; subdetector++) {
          String value = String.valueOf((char) subdetector).repeat(1 << 20);
          assertThat(wire.call("EV.PUT", 1, 7, subdetector, value)).isEqualTo("+SAVED");
          expected.addAll(List.of(subdetector, value));
        }
        assertThat(wire.ask("EV.CLOSE 1")).isEqualTo("+OK");

        Map<Object, Object> claim =
            Wire.mapOf(((List<?>) wire.call("EV.CLAIM", "WAIT", 30_000)).get(0));
        assertThat(claim.get("missing")).isEqualTo(List.of(0L));
        assertThat(expected.equals(claim.get("fragments"))).isTrue();

        // Together these want far more than there is, and must not wait for each other's memory.
        wire.write(Wire.encode("EV.READ", 1, 7, claim.get("token")).repeat(4));
        for (int i = 0; i < 4; i++) {
          assertThat(expected.equals(wire.read())).isTrue();
        }
      }
      while (gateway.heldBytes() != 0) {
        Thread.sleep(10);
      }
    }
  }
}
