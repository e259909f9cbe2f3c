package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class GiantEventTest {
  @Test
  @Timeout(120)
  void anEventLargerThanTheHeapIsArchived(@TempDir Path folder) throws Exception {
    H5py.require();
    int subdetectors = ArchiverProcess.HEAP_MIB + 16;
    Path out = Events.marked(folder.resolve("out"));
    try (LocalCluster cluster =
            LocalCluster.start(folder, new ClusterMap.Shape(1, 1, 2), 256 << 20, false);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()))) {
      client.admin().openRun(1, RunSettings.of(subdetectors)).join();
      for (int subdetector = 0; subdetector < subdetectors; subdetector++) {
        byte[] value = new byte[1 << 20];
        Arrays.fill(value, (byte) subdetector);
        assertThat(client.put(1, 0, subdetector, value).join().answer()).isEqualTo(Answer.SAVED);
      }
      ClaimOptions bare = ClaimOptions.of(Queue.READY).withSelection(Selection.NONE);
      client.claim(bare).join().get(0).keep("one,other").join();
      client.admin().openRun(2, RunSettings.of(1)).join();
      client.put(2, 0, 0, new byte[1]).join();
      client.claim(bare).join().get(0).keep().join();
      Process archiver =
          ArchiverProcess.start(cluster.addresses().get(0), out, "unlimited", 1 << 20);
      try {
        while (archiver.isAlive() && client.admin().ledger(1).join().archived() == 0) {
          Thread.sleep(50);
        }
        assertThat(out.resolve("run-2")).as("a small event goes first").isDirectory();
      } finally {
        archiver.destroyForcibly();
      }
    }
    String script =
        """
        for *_, fragments in read_events(folder):
            print(sum(value == bytes([n]) * 2**20 for n, value in fragments.items()))
        """;
    assertThat(H5py.run(out.resolve("run-1"), script))
        .containsExactly(Integer.toString(subdetectors), Integer.toString(subdetectors));
  }
}
