package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.nio.file.Path;
import java.time.Duration;
import org.evbuf.client.ClientOptions;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a gateway counts for commands that wait for the cluster, against what its heap holds. */
@Timeout(120)
@Tag("slow")
class CountedMemoryTest {
  /** Beyond this, a full budget doesn't fit into the old generation of the launcher's heap. */
  private static final double MOST_HEAP_PER_COUNTED_BYTE = 1.25;

  /** The gateway knows run 1, and has to ask for run 2. */
  @ParameterizedTest
  @CsvSource({
    "EV.MPUT 1, 4000, 15",
    "EV.MPUT 2, 4000, 15",
    "EV.PUT 1, 1, 16000",
    "EV.PUT 2, 1, 16000",
    "EV.DELETE 1 1 5, 0, 16000",
    "EV.DELETE 2 1 5, 0, 16000",
    "EV.RENEW 1 1 5, 0, 16000",
    "EV.GATHER EV.DELETE 1 1 5, 0, 16000"
  })
  void smallCommandsHoldLittleMoreThanIsCounted(
      String start, int fragments, int commands, @TempDir Path folder) throws Exception {
    String command = Wire.encode((Object[]) (start + " 1 0 x".repeat(fragments)).split(" "));
    try (Site site = new Site(LocalCluster.start(folder, 1))) {
      site.operator.admin().openRun(1, RunSettings.of(1)).join();
      ClientOptions patient =
          ClientOptions.of(site.cluster.addresses()).withDeadline(Duration.ofMinutes(2));
      Gateway gateway = site.gateway(GatewayOptions.of(patient, 0));
      try (Wire wire = Wire.to(gateway)) {
        assertThat(wire.ask("EV.PUT 1 0 0 x")).isEqualTo("+SAVED");
        site.cluster.stop(0);
        long heapBytes = liveHeapBytes();
        long allBytes = gateway.receivedBytes() + (long) commands * command.length();
        for (int i = 0; i < commands; i++) {
          wire.write(command);
        }
        while (gateway.receivedBytes() < allBytes) {
          Thread.sleep(10);
        }
        gateway.loops.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
        assertThat(liveHeapBytes() - heapBytes)
            .isLessThan((long) (MOST_HEAP_PER_COUNTED_BYTE * gateway.heldBytes()));
      }
    }
  }

  private static long liveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .map(MemoryPoolMXBean::getCollectionUsage)
        .mapToLong(MemoryUsage::getUsed)
        .sum();
  }
}
