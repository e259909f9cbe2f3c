package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.jhdf.HdfFile;
import io.jhdf.dataset.DatasetBase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.evbuf.archive.ArchiveOptions;
import org.evbuf.archive.Archiver;
import org.evbuf.client.EvbufClient;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run with names and labels, from the command line to the status and its files. */
@Tag("slow")
class DescribedRunTest {
  @TempDir Path out;
  private LocalCluster cluster;
  private String open;

  @BeforeEach
  void start(@TempDir Path folder, @TempDir Path other) throws IOException {
    cluster = LocalCluster.start(folder, 1);
    Path names = Files.writeString(other.resolve("names.csv"), "0,ecal\n1,µ%s\n");
    open = "run open 7 --block-size 10 --subdetectors-from " + names + " --label key=007";
    assertThat(evbuf(open)).contains("2 subdetectors", "label key=007");
    evbuf("put 7 1 0 -");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theStatusNamesASubdetector() {
    evbuf("run leave-out 7 1 --from 0");

    assertThat(evbuf("status")).contains("without subdetector 1 (µ%s)", "key=007");
    assertThat(evbuf("run show 7 --names")).containsPattern("1 +µ%s");
    assertThat(evbuf("run show 7 --json")).contains("\"labels\":{\"key\":\"007\"}");
  }

  @Test
  void aRunKeepsWhatItWasOpenedWith() {
    evbuf(open);
    assertThat(output(open + "8")).contains("other names or labels");
    assertThat(output(open + " --subdetectors 3")).contains("2 names for 3 subdetectors");
    assertThat(evbuf("run close 7")).contains("label key=007");
  }

  @Test
  void filesAndManifestsHaveThem() throws Exception {
    evbuf("run keep 7 --from 0 --to 9 --stream all");
    evbuf("run close 7");
    try (EvbufClient client = EvbufClient.connect(cluster.address(0))) {
      Archiver archiver =
          new Archiver(client, ArchiveOptions.of(Printed.marked(out)).withFileMs(100));
      FutureTask<Archiver.Totals> running = new FutureTask<>(archiver::run);
      new Thread(running).start();
      await().atMost(Duration.ofMinutes(1)).until(() -> archiver.totals().events() == 1);
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> !files(".json").isEmpty());
      archiver.stop();
      running.get();
    }

    assertThatTheFileIsDescribed();
    assertThat(Files.readString(files(".json").get(0)).replaceAll("\\s", ""))
        .contains("\"labels\":{\"key\":\"007\"}", "\"subdetector_names\":[\"ecal\",\"µ%s\"]");
    evbuf("run open 8 --subdetectors 2");
    assertThat(evbuf("replay 8 " + out.resolve("run-7"))).contains("replayed 1 event");
  }

  private void assertThatTheFileIsDescribed() throws IOException {
    try (HdfFile file = new HdfFile(files(".h5").get(0))) {
      DatasetBase names = (DatasetBase) file.getDatasetByPath("subdetector_names");
      assertThat(UTF_8.decode(names.getDataBuffer()).toString()).isEqualTo("ecalµ%s");
      assertThat(names.getDimensions()).containsExactly(2, 4);
      assertThat(file.getAttribute("labels").getData()).isEqualTo("{\"key\":\"007\"}");
    }
  }

  private List<Path> files(String ending) throws IOException {
    try (Stream<Path> all = Files.walk(out.resolve("run-7"))) {
      return all.filter(path -> path.toString().endsWith(ending)).toList();
    }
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
