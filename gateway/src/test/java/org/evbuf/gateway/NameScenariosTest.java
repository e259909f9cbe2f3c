package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.evbuf.protocol.ReadoutReport;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The names under which the nodes know a gateway's clients, and each library's. */
@Timeout(300)
@Tag("slow")
class NameScenariosTest {
  private static Site site;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    site = new Site(LocalCluster.start(folder, 3));
  }

  @AfterAll
  static void stop() {
    site.close();
  }

  private static Map<String, Long> savedByName(long run) {
    return site.operator.admin().map().join().nodes().stream()
        .flatMap(
            node -> site.operator.admin().readouts(node.address(), List.of(run)).join().stream())
        .collect(Collectors.toMap(ReadoutReport::name, each -> each.total().saved(), Long::sum));
  }

  @Test
  void eachOfAGatewaysConnectionsHasItsOwnName() throws Exception {
    Gateway gateway = site.gateway(Role.OPERATOR);
    try (Wire named = Wire.to(gateway);
        Wire greeting = Wire.to(gateway);
        Wire nameless = Wire.to(gateway)) {
      assertThat(named.ask("EV.OPEN 1 3")).isEqualTo("+OK");
      assertThat(named.call("client", "setname", "muon \033[2J")).isEqualTo("+OK");
      greeting.ask("HELLO 2 SETNAME calo");
      assertThat(greeting.ask("CLIENT GETNAME")).isEqualTo("calo");
      assertThat(nameless.call("CLIENT", "GETNAME")).isNull();
      List<Wire> wires = List.of(named, greeting, nameless);
      for (int event = 0; event < 30; event++) {
        for (int subdetector = event / 10; subdetector < 3; subdetector++) {
          wires.get(subdetector).send("EV.PUT", 1, event, subdetector, "x");
        }
      }
      for (int subdetector = 0; subdetector < 3; subdetector++) {
        for (int put = 0; put < 10 * (subdetector + 1); put++) {
          assertThat(wires.get(subdetector).read()).isEqualTo("+SAVED");
        }
      }
      assertThat(savedByName(1))
          .isEqualTo(Map.of("muon <1B>[2J", 10L, "calo", 20L, "127.0.0.1", 30L));

      greeting.ask("EV.CLAIM RUN 1 WAIT 20000");
      assertThat(named.ask("EV.OLDEST 1 CLAIMED")).contains("name, calo");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aWriterIsNamedAfterItsHostAndProcess(Language language) throws Exception {
    assertThat(nameOfWriter(language, 10 + language.ordinal(), Map.of()))
        .matches(".+:[0-9]+")
        .doesNotEndWith(":" + ProcessHandle.current().pid());
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aWriterTakesTheNameThatItIsGiven(Language language) throws Exception {
    assertThat(nameOfWriter(language, 20 + language.ordinal(), Map.of("EVBUF_NAME", "crate 7")))
        .isEqualTo("crate 7");
  }

  private static String nameOfWriter(Language language, long run, Map<String, String> more)
      throws Exception {
    site.operator.admin().openRun(run, RunSettings.of(1)).join();
    Map<String, String> environment = new HashMap<>(site.driverEnvironment(Role.READOUT));
    environment.putAll(more);
    try (WriterSession writer =
        new WriterSession(language, environment, run, WriterSession.Settings.USUAL)) {
      writer.put("main", 10, List.of(1L));
      assertThat(writer.awaitOutcome(1)).isEqualTo("SAVED");
    }
    return String.join(" and ", savedByName(run).keySet());
  }
}
