package org.evbuf.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.gateway.WriterSession.Settings;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.node.Wiring;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a writer promises while two of five nodes are down, and with them some groups. */
@Timeout(300)
@Tag("slow")
class StoppedGroupScenariosTest {
  private static final int RUN = 1;
  private static final int NODES = 5;
  private static final int BUFFER_BYTES = 4_000_000;
  private static final int FRAGMENT_BYTES = 50_000;

  /** The nodes lose clients' requests of about this size, without an answer. */
  private static final int SWALLOWED_BYTES = 20_000;

  private final CountDownLatch swallowed = new CountDownLatch(1);
  private Site site;
  private ClusterMap map;

  /** Two replicas of the group that is to stop. They leave the controller a majority. */
  private List<Long> doomed;

  private PrimitiveIterator.OfLong stoppedEvents;
  private PrimitiveIterator.OfLong healthyEvents;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    site = new Site(LocalCluster.start(folder, NODES));
    for (int i = 0; i < NODES; i++) {
      site.cluster.restart(i, new Swallowing());
    }
    site.cluster.awaitOwners();
    site.operator.admin().openRun(RUN, RunSettings.of(1)).join();
    map = site.operator.admin().map().join();
    assertThat(voters(ClusterMap.CONTROLLER)).hasSize(5);
    ClusterMap.Group stopping = map.groups().get(1);
    doomed = stopping.target().subList(0, 2);
    stoppedEvents = eventsOf(group -> group == stopping.id());
    healthyEvents = eventsOf(group -> !voters(group).containsAll(doomed));
  }

  @AfterEach
  void stop() {
    site.close();
  }

  @ParameterizedTest
  @EnumSource
  void aStoppedGroupCostsOnlyItsOwnFragmentsAndOnlyThoseThatDontFit(Language language)
      throws Exception {
    Settings settings = new Settings(BUFFER_BYTES, 120_000, true);
    try (WriterSession writer =
        new WriterSession(language, site.driverEnvironment(Role.READOUT), RUN, settings)) {
      long inDoubt = stoppedEvents.nextLong();
      writer.put("main", SWALLOWED_BYTES, List.of(inDoubt));
      assertThat(swallowed.await(60, SECONDS)).isTrue();
      stopDoomed();
      List<Long> events = new ArrayList<>(List.of(inDoubt));
      putRounds(writer, 4, events);
      awaitStopped();
      putRounds(writer, 1, events);
      assertThat(writer.outcomes().keySet()).doesNotContainAnyElementsOf(events);

      List<Long> large = take(stoppedEvents, 3);
      events.addAll(large);
      writer.put("main", BUFFER_BYTES, large);
      saveOneBehind(writer, List.of());
      assertThat(writer.awaitOutcome(inDoubt)).isEqualTo("UNKNOWN stopped");
      List<Long> late = new ArrayList<>();
      putRounds(writer, 20, late);
      events.addAll(late);

      for (long node : doomed) {
        site.cluster.restart(indexOf(node));
      }
      for (long event : events) {
        String outcome = writer.awaitOutcome(event);
        assertThat(outcome).isIn("SAVED", "NO_MAJORITY stopped", "UNKNOWN stopped");
        if (!outcome.startsWith("UNKNOWN")) {
          assertThat(site.operator.get(RUN, event, 0).join().isPresent())
              .isEqualTo(outcome.equals("SAVED"));
        }
      }
      Map<Long, String> outcomes = writer.outcomes();
      assertThat(Collections.frequency(late.stream().map(outcomes::get).toList(), "SAVED"))
          .isBetween(BUFFER_BYTES / FRAGMENT_BYTES * 3 / 4, late.size() - 1);
      assertThat(writer.driver.finish()).isZero();
      assertSummaryCounts(outcomes);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void withSeveralGroupsStoppedTheNewestFragmentsAreGivenUp(Language language) throws Exception {
    Settings settings = new Settings(BUFFER_BYTES, 120_000, true);
    try (WriterSession writer =
        new WriterSession(language, site.driverEnvironment(Role.READOUT), RUN, settings)) {
      saveOneBehind(writer, List.of());
      for (int i = 0; i < NODES; i++) {
        site.cluster.stop(i);
      }
      int fitting = BUFFER_BYTES / FRAGMENT_BYTES;
      List<Long> events = new ArrayList<>();
      while (events.size() < 2 * fitting) {
        events.addAll(List.of(stoppedEvents.nextLong(), healthyEvents.nextLong()));
      }
      assertThat(writer.put("main", FRAGMENT_BYTES, events)).isEqualTo("OK");
      assertThat(writer.outcomes().keySet())
          .doesNotContainAnyElementsOf(events.subList(0, fitting / 2));
    }
  }

  @Test
  void plainPutsThatWaitForAStoppedGroupLeaveTheGatewayRoomForOthers() throws Exception {
    GatewayOptions usual = site.options(Role.OPERATOR);
    Gateway gateway =
        site.gateway(
            new GatewayOptions(
                usual.cluster().withDeadline(Duration.ofMinutes(10)),
                usual.address(),
                usual.maxConnections(),
                16 << 20,
                usual.patience(),
                Optional.empty()));
    stopDoomed();
    try (Wire stuck = Wire.to(gateway);
        Wire other = Wire.to(gateway)) {
      String value = "x".repeat(BUFFER_BYTES);
      stuck.send("EV.PUT", RUN, stoppedEvents.nextLong(), 0, value);
      awaitStopped();
      for (long event : take(stoppedEvents, 2)) {
        stuck.send("EV.PUT", RUN, event, 0, value);
      }
      assertThat(stuck.read().toString()).matches("-(NO_MAJORITY|UNKNOWN) STOPPED \\d+ .*");
      assertThat(other.call("EV.PUT", RUN, healthyEvents.nextLong(), 0, value)).isEqualTo("+SAVED");
    }
  }

  /** Each round has ten fragments for the stopped group, and one behind them that must be saved. */
  private void putRounds(WriterSession writer, int rounds, List<Long> stopped) throws Exception {
    for (int i = 0; i < rounds; i++) {
      List<Long> events = take(stoppedEvents, 10);
      stopped.addAll(events);
      saveOneBehind(writer, events);
    }
  }

  private void saveOneBehind(WriterSession writer, List<Long> events) throws Exception {
    long healthy = healthyEvents.nextLong();
    List<Long> round = Stream.concat(events.stream(), Stream.of(healthy)).toList();
    assertThat(writer.put("main", FRAGMENT_BYTES, round)).isEqualTo("OK");
    assertThat(writer.awaitOutcome(healthy)).isEqualTo("SAVED");
  }

  private void assertSummaryCounts(Map<Long, String> outcomes) throws InterruptedException {
    RefusalCounts expected =
        new RefusalCounts(
            0,
            0,
            Collections.frequency(outcomes.values(), "NO_MAJORITY stopped"),
            0,
            Collections.frequency(outcomes.values(), "UNKNOWN stopped"));
    for (int i = 0; i < 600 && !refused().equals(expected); i++) {
      Thread.sleep(50);
    }
    assertThat(refused()).isEqualTo(expected);
  }

  private RefusalCounts refused() {
    return site.operator.admin().summary(RUN).join().refused();
  }

  private void stopDoomed() {
    doomed.forEach(node -> site.cluster.stop(indexOf(node)));
  }

  /** A read fails only at its deadline, by when the group has been without an owner for 5 s. */
  private void awaitStopped() {
    assertThat(site.operator.get(RUN, stoppedEvents.nextLong(), 0))
        .failsWithin(60, SECONDS)
        .withThrowableThat()
        .withMessageContaining("NO_MAJORITY");
  }

  private int indexOf(long node) {
    return site.cluster.addresses().indexOf(map.node(node).orElseThrow().address());
  }

  private List<Long> voters(int group) {
    return map.groups().get(group).members().voters();
  }

  private PrimitiveIterator.OfLong eventsOf(Predicate<Integer> groups) {
    RunRecord run = map.run(RUN).orElseThrow();
    return LongStream.iterate(0, event -> event + 17)
        .filter(event -> groups.test(map.groupListOf(run)[map.placementOf(run).slotOf(event)]))
        .iterator();
  }

  private static List<Long> take(PrimitiveIterator.OfLong events, int count) {
    return Stream.generate(events::next).limit(count).toList();
  }

  private final class Swallowing implements Wiring {
    @Override
    public Link.Listener listener(Link.Listener node) {
      return new Link.Listener() {
        @Override
        public void onFrame(Link link, ByteBuf frame) {
          if (link.role() != Role.NODE && frame.readableBytes() / SWALLOWED_BYTES == 1) {
            swallowed.countDown();
          } else {
            node.onFrame(link, frame);
          }
        }

        @Override
        public void onClosed(Link link, Link.Ending ending, String reason) {
          node.onClosed(link, ending, reason);
        }
      };
    }
  }
}
