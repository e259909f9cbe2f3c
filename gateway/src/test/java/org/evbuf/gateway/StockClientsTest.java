package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.evbuf.protocol.Role;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replies that some Redis clients misread. */
class StockClientsTest {
  @Test
  void lettuceGetsNoErrorInsideAnArray(@TempDir Path folder) throws IOException {
    try (Site site = new Site(LocalCluster.start(folder, 1));
        Wire wire = Wire.to(site.gateway(Role.OPERATOR))) {
      wire.ask("CLIENT SETINFO lib-name Lettuce");
      wire.ask("EV.OPEN 1 1");
      wire.ask("EV.PUT 1 2 0 other");
      assertThat(wire.ask("EV.MPUT 1 1 0 hits 2 0 hits"))
          .contains("CONFLICT")
          .doesNotContain("-CONFLICT");
      assertThat(wire.ask("EV.PUT 1 2 0 hits")).startsWith("-CONFLICT");

      wire.ask("CLIENT SETINFO lib-name jedis");
      assertThat(wire.ask("EV.MPUT 1 1 0 hits 2 0 hits"))
          .startsWith("[+SAVED, -CONFLICT")
          .contains("this fragment of the batch alone");
    }
  }
}
