package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.gateway.WriterSession.Settings;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a writer promises while a slot's home is stopped, and its stand-in serves. */
@Timeout(300)
@Tag("slow")
class StoppedHomeScenarioTest {
  private static final int RUN = 1;
  private static final int BUFFER_BYTES = 4_000_000;
  private static final int FRAGMENT_BYTES = 50_000;

  @ParameterizedTest
  @EnumSource
  void newRangesAreSavedBehindAStrandedOne(Language language, @TempDir Path folder)
      throws Exception {
    try (Site site = new Site(LocalCluster.start(folder, 7))) {
      site.cluster.awaitOwners();
      RunSettings settings = RunSettings.of(1).withRangeWidth(4).withStandIns(true);
      RunRecord run = site.operator.admin().openRun(RUN, settings).join();
      ClusterMap map = site.operator.admin().map().join();
      Placement placement = map.placementOf(run);
      int slot = placement.slotOf(0);
      List<Integer> doomed =
          map.groups().get(map.groupListOf(run)[slot]).target().stream()
              .limit(2)
              .map(node -> site.cluster.addresses().indexOf(map.node(node).orElseThrow().address()))
              .toList();
      List<Long> fresh =
          LongStream.iterate(1L << 30, event -> event + 1)
              .filter(event -> placement.slotOf(event) == slot)
              .limit(2 * BUFFER_BYTES / FRAGMENT_BYTES)
              .boxed()
              .toList();

      try (WriterSession writer =
          new WriterSession(
              language,
              site.driverEnvironment(Role.READOUT),
              RUN,
              new Settings(BUFFER_BYTES, 120_000, true))) {
        writer.put("main", FRAGMENT_BYTES, List.of(0L));
        assertThat(writer.awaitOutcome(0)).isEqualTo("SAVED");
        doomed.forEach(site.cluster::stop);

        writer.put("main", FRAGMENT_BYTES, List.of(1L));
        for (int from = 0; from < fresh.size(); from += 20) {
          List<Long> events = fresh.subList(from, from + 20);
          assertThat(writer.put("main", FRAGMENT_BYTES, events)).isEqualTo("OK");
          for (long event : events) {
            assertThat(writer.awaitOutcome(event)).isEqualTo("SAVED");
          }
        }

        for (int node : doomed) {
          site.cluster.restart(node);
        }
        assertThat(writer.awaitOutcome(1)).isEqualTo("SAVED");
      }
    }
  }
}
