package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.evbuf.archive.ArchiveOptions;
import org.evbuf.archive.Archiver;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run with trigger types, from the command line to its files and back. */
@Tag("slow")
class TriggerTypesTest {
  private static final String TYPES = " --type physics=0-2 --type calib=1,70";

  private LocalCluster cluster;
  private EvbufClient client;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = LocalCluster.start(folder, 1);
    client = EvbufClient.connect(cluster.address(0));
    assertThat(evbuf("run open 7" + TYPES))
        .contains("71 subdetectors", "type calib has the subdetectors: 1,70");
    for (String key : List.of("1 0", "1 1", "1 2", "3 0")) {
      evbuf("put 7 " + key + " - --type physics");
    }
    evbuf("put 7 2 1 - --type calib");
    evbuf("put 7 2 70 - --type calib");
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void eventsAreClaimedSampledAndCountedByType() {
    assertThat(evbuf("sample 7 --count 9 --type physics"))
        .contains("event 1 subdetector 2 bytes 4 type physics")
        .doesNotContain("calib");
    assertThat(evbuf("claim --type calib,cosmic")).contains("event 2 ", "type calib");
    assertThat(evbuf("run oldest 7")).containsPattern("3 \\(physics\\) .* 1,2\\s");
    assertThat(evbuf("run show 7"))
        .containsPattern("physics +2 +1 +1 +0 +0 +0\\s+calib +1 +0 +0 +1");
    assertThat(evbuf("run show 7 --json"))
        .contains("\"types\":[{\"name\":\"physics\",\"subdetectors\":\"0-2\"}")
        .doesNotContain("words");
  }

  @Test
  void aChosenEventIsClaimedOnlyIfItHasAChosenType() {
    ClaimOptions physics = ClaimOptions.of(Queue.READY).withTypes(List.of("physics"));
    assertThat(client.claim(7, 2, physics).join()).isEmpty();
    assertThat(client.claim(7, 1, physics).join()).isPresent();
    assertThat(client.claim(7, 2, ClaimOptions.of(Queue.READY)).join()).isPresent();
  }

  @Test
  void mistakesAreNamed() {
    assertThat(output("put 7 2 0 - --type physics")).contains("WRONG_TYPE").endsWith("exit 1");
    assertThat(output("put 7 4 0 -")).contains("must name one of physics, calib");
    assertThat(output("claim --run 7 --type calb")).contains("no type 'calb', only physics, calib");
    assertThat(output("sample 7 --type calb")).contains("no type 'calb', only physics, calib");
    assertThat(output("run open 8")).contains("give --subdetectors").endsWith("exit 2");
    assertThat(output("run open 7 --type physics=0-70")).contains("already open", "calib=1,70");
    evbuf("run open 7 --type physics=2,1,0 --type calib=70,1");
  }

  @Test
  void archivedEventsAreReplayedWithTheirTypes(@TempDir Path out) throws Exception {
    evbuf("run keep 7 --from 0 --to 9 --stream all");
    evbuf("run close 7");
    Archiver archiver =
        new Archiver(client, ArchiveOptions.of(Printed.marked(out)).withFileMs(100));
    FutureTask<Archiver.Totals> running = new FutureTask<>(archiver::run);
    new Thread(running).start();
    await().atMost(Duration.ofMinutes(1)).until(() -> archiver.totals().events() == 3);
    archiver.stop();
    running.get();

    assertThatAReplayIsWhole(out.resolve("run-7"));
  }

  @Test
  void soAreThoseOfADump(@TempDir Path out, @TempDir Path other) throws IOException {
    Path node = cluster.dataFolder(0);
    stop();
    assertThat(Printed.by("dump " + node + " --out " + Printed.marked(out), "")).endsWith("exit 0");
    cluster = LocalCluster.start(other, 1);
    client = EvbufClient.connect(cluster.address(0));

    assertThatAReplayIsWhole(out.resolve("run-7"));
  }

  private void assertThatAReplayIsWhole(Path files) {
    evbuf("run open 8 --subdetectors 71");
    assertThat(output("replay 8 " + files))
        .contains("run 8 lacks types", "--type physics=0-2", "--type calib=1,70");

    evbuf("run open 9" + TYPES);
    assertThat(evbuf("replay 9 " + files)).contains("replayed 3 events", "1 incomplete");
    assertThat(client.admin().ledger(9).join().types())
        .containsExactly(
            new Ledger.OfType("physics", 2, 0, 2, 0, 0), new Ledger.OfType("calib", 1, 0, 1, 0, 0));
  }

  private String evbuf(String line) {
    String printed = output(line);
    assertThat(printed).endsWith("exit 0");
    return printed;
  }

  private String output(String line) {
    return Printed.by(line + " --connect " + cluster.address(0), "hits");
  }
}
