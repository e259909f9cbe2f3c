package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.DroppedPuts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of the puts that a node has synced and then drops, with real processes. */
class DroppedPutsIT {
  /** One for each group. */
  private static final int EVENTS = 24;

  @TempDir Path folder;

  @Test
  void killsUnderLoadLeaveNothingKept() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 3");
        Load load = Load.obeyingBusy(cluster);
        EvbufClient client = cluster.connect()) {
      for (int node = 0; node < 3; node++) {
        load.awaitProgress();
        cluster.kill(node);
        load.awaitProgress();
        cluster.start();
      }
      load.awaitProgress();

      for (int node = 0; node < 3; node++) {
        String address = cluster.address(node);
        await()
            .atMost(Shell.PATIENCE)
            .until(() -> dropped(client, address), DroppedPuts.NONE::equals);
      }
      load.finishAndCheck();
    }
  }

  @Test
  void aDumpHasWhatOnlyACrashedOwnerHadSynced() throws Exception {
    int port = Ports.freeBlock();
    List<String> seeds =
        IntStream.range(0, 3).mapToObj(node -> "127.0.0.1:" + (port + node)).toList();
    try (Shell shell = new Shell(folder)) {
      shell.environment.put("EVBUF_CONNECT", String.join(",", seeds));
      List<Process> nodes =
          List.of(start(shell, seeds, 0), start(shell, seeds, 1), start(shell, seeds, 2));
      shell.evbuf("cluster init").ok();
      shell.evbuf("run open 1 --subdetectors 3 --range-width 1").ok();
      shell.evbuf("cluster wait").ok();
      try (EvbufClient readout =
          EvbufClient.connect(ClientOptions.of(seeds).withDeadline(Duration.ofSeconds(5)))) {
        await().atMost(Shell.PATIENCE).until(() -> savesAll(readout, 0));
        shell.run("kill", "-STOP", "" + nodes.get(1).pid(), "" + nodes.get(2).pid()).ok();
        assertThat(put(readout, 1)).noneMatch(PutResult::saved);
      }
      nodes.forEach(DroppedPutsIT::kill);

      start(shell, seeds, 1);
      start(shell, seeds, 2);
      try (EvbufClient client = EvbufClient.connect(ClientOptions.of(seeds))) {
        await().atMost(Shell.PATIENCE).until(() -> savesAll(client, 0));
        Process returned = start(shell, seeds, 0);
        await()
            .atMost(Shell.PATIENCE)
            .until(() -> shell.evbuf("status").out().contains("dropped at failovers"));
        long kept = dropped(client, seeds.get(0)).kept();
        kill(returned);

        shell.mark("dump");
        assertThat(shell.evbuf("dump n0 --out dump --release").ok().out())
            .contains("DROPPED", "RELEASED");
        start(shell, seeds, 0);
        shell.evbuf("cluster wait").ok();
        assertThat(dropped(client, seeds.get(0))).isEqualTo(DroppedPuts.NONE);
        shell.evbuf("run open 2 --subdetectors 3").ok();
        shell.evbuf("replay 2 dump/dropped/run-1").ok();
        shell.evbuf("run open 3 --subdetectors 3").ok();
        shell.evbuf("replay 3 dump/dropped/run-1 dump/run-1");
        assertThat(client.admin().ledger(3).join().begun()).isEqualTo(EVENTS);
        List<Fragment> replayed = client.scan(2, 0, -1).next().join();
        assertThat(replayed)
            .isNotEmpty()
            .allSatisfy(each -> assertThat(each.value()).isEqualTo(valueOf(each.event(), 1)));
        assertThat(client.admin().ledger(2).join().begun()).isEqualTo(kept);
      }
    }
  }

  private static Process start(Shell shell, List<String> seeds, int node) throws Exception {
    return shell
        .background(
            "node --dir n%1$d --capacity 128M --zone z%1$d --listen %2$s --seeds %3$s"
                .formatted(node, seeds.get(node), String.join(",", seeds)))
        .process();
  }

  private static void kill(Process node) {
    node.destroyForcibly().onExit().join();
  }

  private static boolean savesAll(EvbufClient client, int subdetector) {
    return put(client, subdetector).stream().allMatch(PutResult::saved);
  }

  private static List<PutResult> put(EvbufClient client, int subdetector) {
    List<CompletableFuture<PutResult>> puts =
        LongStream.range(0, EVENTS)
            .mapToObj(event -> client.put(1, event, subdetector, valueOf(event, subdetector)))
            .toList();
    return puts.stream().map(CompletableFuture::join).toList();
  }

  private static byte[] valueOf(long event, int subdetector) {
    return "fragment %d of event %d".formatted(subdetector, event).getBytes(UTF_8);
  }

  private static DroppedPuts dropped(EvbufClient client, String address) {
    return client.admin().describe(address).join().dropped();
  }
}
