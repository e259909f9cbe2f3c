package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Role;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster behind a running gateway is emptied and formed anew. */
class NewClusterTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLibraryThatConnectedWhileNoNodeRanGetsTheNewCluster(
      boolean emptyNodeRuns, @TempDir Path folder) throws IOException {
    try (Site site = new Site(LocalCluster.start(folder, 1))) {
      Gateway gateway = site.gateway(Role.OPERATOR);
      try (Wire old = Wire.to(gateway)) {
        putAndClaim(old, "old");
      }
      site.cluster.wipe(0);
      if (emptyNodeRuns) {
        site.cluster.restart(0);
      }
      try (Wire early = Wire.to(gateway)) {
        assertThat(early.ask("EV.CLUSTER")).startsWith("-NO_MAJORITY ");
        site.cluster.formAnew();

        assertThat(early.ask("EV.OPEN 2 1")).isEqualTo("+OK");
      }
    }
  }

  /** Or it could not ask for the busy signal. */
  @Test
  void oneNodeOfThreeIsEnoughToGreetALibrary(@TempDir Path folder) throws IOException {
    try (Site site = new Site(LocalCluster.start(folder, 3))) {
      site.cluster.stop(1);
      site.cluster.stop(2);
      try (Wire wire = Wire.to(site.gateway(Role.OPERATOR))) {
        assertThat(wire.ask("EV.CLUSTER")).isEqualTo(nameOf(site.cluster));
      }
    }
  }

  @Test
  void newConnectionsGetTheNewClusterAndOldOnesAreRefused(@TempDir Path folder) throws IOException {
    try (Site site = new Site(LocalCluster.start(folder, 3))) {
      Gateway gateway = site.gateway(Role.OPERATOR);
      try (Wire old = Wire.to(gateway)) {
        Object oldToken = putAndClaim(old, "old");
        String former = nameOf(site.cluster);
        site.cluster.formAnew();
        String current = nameOf(site.cluster);

        try (Wire fresh = Wire.to(gateway)) {
          assertThat(fresh.ask("PING")).isEqualTo("+PONG");
          Object token = putAndClaim(fresh, "new");
          for (String command :
              List.of("EV.GET 1 42 0", "EV.PUT 1 43 0 x", "EV.MPUT 1 43 0 x 44 0 y", "EV.CLAIM")) {
            assertThat(old.ask(command)).startsWith("-WRONG_CLUSTER ").contains(former, current);
          }
          for (String verb : List.of("EV.READ", "EV.DELETE")) {
            assertThat(fresh.ask(verb + " 1 42 " + oldToken))
                .startsWith("-STALE_TOKEN ")
                .contains(current, "another cluster");
          }
          assertThat(fresh.ask("EV.GET 1 42 0")).isEqualTo("new");
          assertThat(fresh.ask("EV.DELETE 1 42 " + token)).isEqualTo("+OK");
        }
      }
    }
  }

  private static String nameOf(LocalCluster cluster) {
    return ClusterMap.nameOf(cluster.node(0).map().clusterId());
  }

  private static Object putAndClaim(Wire wire, String value) throws IOException {
    assertThat(wire.ask("EV.OPEN 1 1")).isEqualTo("+OK");
    assertThat(wire.ask("EV.PUT 1 42 0 " + value)).isEqualTo("+SAVED");
    List<?> claims = (List<?>) wire.call("EV.CLAIM", "WAIT", 10_000, "LEASE", 60_000);
    return Wire.mapOf(claims.get(0)).get("token");
  }
}
