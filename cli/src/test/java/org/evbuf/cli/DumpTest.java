package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.cli.StoredData.CLAIMED;
import static org.evbuf.cli.StoredData.FILLING;
import static org.evbuf.cli.StoredData.IN_THE_TAIL;
import static org.evbuf.cli.StoredData.KEPT;
import static org.evbuf.cli.StoredData.MARKED;
import static org.evbuf.cli.StoredData.READY;
import static org.evbuf.cli.StoredData.value;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dumps the samples of stored data, and replays them into a cluster. */
@Tag("slow")
class DumpTest {
  private static LocalCluster cluster;
  private static EvbufClient client;
  private static long run = 100;

  @TempDir Path data;
  @TempDir Path out;

  @BeforeAll
  static void startCluster(@TempDir Path folder) throws IOException {
    cluster = LocalCluster.start(folder, 1);
    client = EvbufClient.connect(cluster.address(0));
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 6, 7, 8, 9})
  void everyFormatComesBackWhole(int format, @TempDir Path untouched) throws IOException {
    StoredData.unpack("/format-" + format + "/data.gz", data);
    StoredData.unpack("/format-" + format + "/data.gz", untouched);
    assertThat(dump(data, "")).contains("INTACT").endsWith("exit 0");
    assertThat(Files.mismatch(data.resolve("data"), untouched.resolve("data"))).isNegative();
    assertThat(data.resolve("dumped")).doesNotExist();
    assertThat(out.resolve("run-1").toFile().list())
        .containsOnly("muons", "_filling", "_unfiltered");
    assertThat(account()).contains("1,10,10,,finished", "3,10,10,,finished");
    assertThat(replay()).contains("replayed 6 events", "2 incomplete").endsWith("exit 0");
    expectValues(LongStream.of(KEPT, CLAIMED, MARKED, FILLING, READY, IN_THE_TAIL));
  }

  @Test
  void aReplayJoinsTheDumpsOfNodesThatEachLackSome() throws IOException {
    assertThat(dumpOfThree(0))
        .contains("LACKING: it had yet to fetch 12 fragments")
        .endsWith("exit 0");
    assertThat(account()).filteredOn(line -> line.endsWith(",lacking")).hasSize(12);
    assertThat(replay()).contains("lacking or damaged in these dumps").endsWith("exit 1");
    assertThat(dumpOfThree(2)).endsWith("exit 0");
    assertThat(replay()).contains("replayed 38 events", "1 incomplete").endsWith("exit 0");
    expectValues(LongStream.range(0, 30).map(range -> 1000 + 64 * range));
    assertThat(out.resolve("run-1").toFile().list())
        .contains("muons", "jets", "taus", "_quarantined");
  }

  @Test
  void aReplayRefusesTwoRunsOfOneNumber() throws IOException {
    String first = dumpNewClusterWith(0, 1);
    String second = dumpNewClusterWith(2);

    assertThat(replay()).contains("2 different runs", first, second).doesNotEndWith("exit 0");
    assertThat(replayAgain(" --identity " + first.toUpperCase(Locale.ROOT)))
        .contains("1 incomplete")
        .endsWith("exit 0");
    assertThat(replayAgain(" --identity " + second))
        .contains("is a replay of run 1")
        .doesNotEndWith("exit 0");
    assertThat(replayAgain(" --identity 12")).contains("16 hexadecimal digits").endsWith("exit 2");
    assertThat(client.get(run, 0, 2).join()).isEmpty();
    assertThat(Printed.by("run show %d --json --connect %s".formatted(run, cluster.address(0)), ""))
        .contains("\"replay_of\":{\"run\":1,\"identity\":\"" + first);
  }

  /** Its run 1 has these fragments of event 0. Returns that run's identity. */
  private String dumpNewClusterWith(int... subdetectors) throws IOException {
    Path node;
    RunRecord opened;
    try (LocalCluster other = LocalCluster.start(Files.createTempDirectory(data, "cluster"), 1);
        EvbufClient readout = EvbufClient.connect(other.address(0))) {
      opened = readout.admin().openRun(1, RunSettings.of(3)).join();
      for (int subdetector : subdetectors) {
        assertThat(readout.put(1, 0, subdetector, value(0, subdetector)).join().saved()).isTrue();
      }
      node = other.dataFolder(0);
    }
    assertThat(dump(node, "")).endsWith("exit 0");
    return Provenance.nameOf(opened.provenance().identity());
  }

  @Test
  void twoDamagedCopiesOfAnEventMakeAWholeOne() throws IOException {
    for (int subdetector = 1; subdetector <= 2; subdetector++) {
      Path node = damaged(data.resolve("node" + subdetector), value(READY, subdetector));
      assertThat(dump(node, "")).contains("DAMAGED: wrong bytes in 1 fragment").endsWith("exit 1");
      assertThat(account())
          .contains(
              "1,%1$s,%1$s,%2$d,damaged".formatted(Long.toUnsignedString(READY), subdetector));
    }
    assertThat(replay()).endsWith("exit 0");
    expectValues(LongStream.of(READY));
  }

  @Test
  void aDamagedFragmentIsReleasedOnlyOnRequest() throws IOException {
    damaged(data, value(READY, 2));
    assertThat(dump(data, " --release")).contains("NOT RELEASED").endsWith("exit 1");
    assertThat(data.resolve("dumped")).doesNotExist();
    assertThat(dump(data, " --release --accept-damage --json"))
        .contains("\"released\":true")
        .endsWith("exit 0");
    assertThat(data.resolve("dumped")).isNotEmptyFile();
  }

  /** Only the index of the kept event's group has the name of its stream. */
  @Test
  void aDamagedIndexCostsNoWholeGroupAndReleasesNone() throws IOException {
    damaged(data, "muons".getBytes(ISO_8859_1));
    assertThat(dump(data, " --release --accept-damage"))
        .contains("INCOMPLETE: group", "NOT RELEASED")
        .endsWith("exit 1");
    assertThat(data.resolve("dumped")).doesNotExist();
    assertThat(out.resolve("account").toFile().list()).hasSize(2);
  }

  /** Only the head of the last entry has the hash of its fragment. */
  @Test
  void aDamagedLogCostsOnlyTheDamagedEntry() throws IOException {
    byte[] last = value(IN_THE_TAIL, 2);
    damaged(
        data,
        ByteBuffer.allocate(Long.BYTES).putLong(FragmentHasher.hash(last, 0, last.length)).array());
    assertThat(dump(data, " --release"))
        .contains("INCOMPLETE: the log is damaged", "NOT RELEASED")
        .endsWith("exit 1");
    assertThat(replay()).endsWith("exit 0");
    expectValues(LongStream.of(KEPT, CLAIMED, MARKED, FILLING, READY));
  }

  @Test
  void aDumpThatCannotBeWrittenReleasesNothing() throws IOException {
    StoredData.unpack("/format-6/data.gz", data);
    Files.createFile(out.resolve("run-1"));
    assertThat(dump(data, " --release")).contains("is unfinished").endsWith("exit 1");
    assertThat(Printed.by("dump %s --release --out %s/dump".formatted(data, data), ""))
        .contains("outside the data folder")
        .endsWith("exit 2");
    assertThat(data.resolve("dumped")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dump . --out",
        "archive --out",
        "archive --out . --move-to",
        "scan 1 --out",
        "credentials --out"
      })
  void noCommandTakesAnAddressForAFolder(String line) {
    assertThat(Printed.by(line + " s3://bucket/kept", ""))
        .contains("s3://bucket/kept is an address")
        .endsWith("exit 2");
  }

  private static Path damaged(Path folder, byte[] bytes) throws IOException {
    Path file = StoredData.unpack("/format-6/data.gz", folder).resolve("data");
    String right = new String(bytes, ISO_8859_1);
    String wrong = (char) (right.charAt(0) ^ 1) + right.substring(1);
    Files.writeString(file, Files.readString(file, ISO_8859_1).replace(right, wrong), ISO_8859_1);
    return folder;
  }

  private String dumpOfThree(int node) throws IOException {
    return dump(
        StoredData.unpack("/cluster-0.5.0/node" + node + ".gz", data.resolve("node" + node)), "");
  }

  private String dump(Path folder, String flags) {
    return Printed.by("dump " + folder + " --out " + Printed.marked(out) + flags, "");
  }

  private String replay() {
    client.admin().openRun(++run, RunSettings.of(3)).join();
    return replayAgain("");
  }

  private String replayAgain(String flags) {
    return Printed.by(
        "replay %d %s/run-1 --connect %s%s".formatted(run, out, cluster.address(0), flags), "");
  }

  private static void expectValues(LongStream events) {
    for (long event : events.toArray()) {
      for (int subdetector = 0; subdetector < 3; subdetector++) {
        boolean absent = subdetector == 2 && (event == MARKED || event == FILLING);
        assertThat(client.get(run, event, subdetector).join().orElse(null))
            .isEqualTo(absent ? null : value(event, subdetector));
      }
    }
  }

  private List<String> account() throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(out.resolve("account"))) {
      for (Path file : files.toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }
}
