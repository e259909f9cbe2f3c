package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.evbuf.protocol.Role;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replies that some Redis clients misread. */
class StockClientsTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/lettuce-sees-one-error-for-a-batch.md",
      withExceptions = AssertionError.class)
  void lettuceGetsNoErrorInsideAnArray(@TempDir Path folder) throws IOException {
    try (Site site = new Site(LocalCluster.start(folder, 1));
        Wire wire = Wire.to(site.gateway(Role.OPERATOR))) {
      wire.ask("CLIENT SETINFO lib-name Lettuce");
      wire.ask("EV.OPEN 1 1");
      wire.ask("EV.PUT 1 2 0 other");
      assertThat(wire.ask("EV.MPUT 1 1 0 hits 2 0 hits"))
          .contains("CONFLICT")
          .doesNotContain("-CONFLICT");
    }
  }
}
