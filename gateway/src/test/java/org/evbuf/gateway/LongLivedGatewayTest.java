package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.evbuf.client.ClientOptions;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A gateway outlives its seed, and a program its gateway and its cluster. */
@Timeout(300)
@Tag("slow")
class LongLivedGatewayTest {
  @TempDir Path folder;

  @Test
  void itServesItsFirstProgramsAfterTheDeathOfItsOnlySeed() throws Exception {
    try (Site site = new Site(LocalCluster.start(folder, 3))) {
      Gateway gateway =
          site.gateway(GatewayOptions.of(ClientOptions.of(List.of(site.cluster.address(0))), 0));
      site.operator.admin().openRun(1, RunSettings.of(1)).join();
      Thread.sleep(5_000); // Any question would itself make the gateway find its cluster.
      site.cluster.stop(0);
      for (int program = 0; program < Gateway.CLIENTS; program++) {
        Wire wire = Wire.to(gateway); // It stays open, so that the next gets another client.
        assertThat(wire.call("CLIENT", "SETNAME", program)).isEqualTo("+OK");
        assertThat(wire.call("EV.PUT", 1, program, 0, "x")).isEqualTo("+SAVED");
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void anOldWriterPutsNothingIntoAClusterThatWasFormedAnew(Language language) throws Exception {
    try (Site site = new Site(LocalCluster.start(folder, 1))) {
      site.operator.admin().openRun(1, RunSettings.of(1)).join();
      Gateway first = site.gateway(Role.READOUT);
      Map<String, String> environment =
          Map.of("EVBUF_GATEWAY", "127.0.0.1:" + first.address().getPort());
      try (Driver writer =
          Driver.start(language, "writer", environment, 1, 1 << 20, 30_000, true)) {
        writer.send("main", "put", 1, 7);
        assertThat(writer.await("outcome 7")).isEqualTo("SAVED");
        first.close();
        site.cluster.formAnew();
        Gateway second = site.gateway(site.options(Role.OPERATOR).withAddress(first.address()));
        try (Wire operator = Wire.to(second)) {
          assertThat(operator.ask("EV.OPEN 1 1")).isEqualTo("+OK");
          // The first may go to the broken connection, and then stays in doubt.
          writer.send("main", "put", 1, 8);
          assertThat(writer.await("outcome 8")).isIn("WRONG_CLUSTER", "UNKNOWN");
          writer.send("main", "put", 1, 9);
          assertThat(writer.await("outcome 9")).isEqualTo("WRONG_CLUSTER");
          assertThat(operator.ask("EV.LEDGER 1")).startsWith("[begun, 0,");
        }
      }
    }
  }
}
