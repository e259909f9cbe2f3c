package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's commands on runs, against a running cluster. */
@Tag("slow")
class RunControlTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final long NOW_NS = 1_800_000_000_000_000_000L;

  private LocalCluster cluster;
  private EvbufClient client;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = LocalCluster.start(folder, 3);
    client = EvbufClient.connect(String.join(",", cluster.addresses()));
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void theStatusNamesTheSpacingAndTheNextRunTakesIt() {
    evbuf("run open 1 --subdetectors 1 --event-spacing 4000000000");
    put(1, 20_000, 400);
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(output("status", ""))
                    .contains(
                        "ranges of run 1 hold far too many events",
                        "Open the next run with --event-spacing 400."));
    evbuf("run close 1");
    assertThat(evbuf("run summary 1")).containsPattern("event spacing +400");

    assertThat(evbuf("run open 2 --subdetectors 1"))
        .contains("run 2 takes the event spacing 400 from the last long run with 1 subdetector");
    // Events this small get ranges of 512.
    assertThat(evbuf("run open 2 --subdetectors 1 --json"))
        .contains("\"range_width\":204800")
        .doesNotContain("takes");
    put(2, 2_000, 1_000_000);
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(output("status", ""))
                    .contains("ranges of run 2 hold far too few events")
                    .doesNotContain("ranges of run 1"));
  }

  @Test
  void readoutsAreListedByName() {
    evbuf("run open 1 --subdetectors 1");
    assertThat(evbuf("readouts 1")).contains("no node knows of a readout");
    put(1, 300, 1);
    assertThat(evbuf("readouts 1"))
        .containsPattern(":" + ProcessHandle.current().pid() + " +ok +0 .* 1800000000000000299 ");
    assertThat(evbuf("readouts 1 --json"))
        .contains("\"last_event\":\"1800000000000000299\"", "\"saved\":300", "\"unanswered\":[]");
    assertThat(output("readouts 2", "")).contains("has not been opened").endsWith("exit 1");
    cluster.stop(2);
    assertThat(output("readouts 1", ""))
        .contains("didn't answer: " + cluster.address(2))
        .endsWith("exit 0");
  }

  @Test
  void anEventIsPassedToAHeldStageAndKeptByItsSpan(@TempDir Path folder) throws IOException {
    evbuf("run open 1 --subdetectors 1 --stages hlt1,hlt2 --held");
    assertThat(client.put(1, 7, 0, new byte[1]).join().saved()).isTrue();
    assertThat(output("claim --wait 200ms", "")).endsWith("exit 3");
    evbuf("run resume 1");
    evbuf("run hold 1 --stage hlt2");
    assertThat(output("run hold 1 --stage hlt3", ""))
        .contains("no stage 'hlt3'")
        .doesNotEndWith("exit 0");

    String first = tokenIn(evbuf("claim --wait 1m"));
    evbuf("pass 1 7 " + first + " --result " + Files.writeString(folder.resolve("result"), "ab"));
    assertThat(output("claim --stage hlt2 --wait 200ms", "")).endsWith("exit 3");
    assertThat(evbuf("run show 1"))
        .contains("stage hlt2 is held", "stage hlt2: 1 ready, 0 claimed");

    evbuf("run resume 1 --stage hlt2");
    String second = evbuf("claim --stage hlt2 --wait 1m");
    assertThat(second).contains("result 6162");
    assertThat(output("delete 1 7 " + first, "")).contains("STALE_TOKEN");
    assertThat(output("pass 1 7 " + tokenIn(second), "")).contains("INVALID");

    assertThat(output("run keep 1 --from 9 --to 0 --stream nova", "")).endsWith("exit 2");
    evbuf("run keep 1 --from 0 --to 9 --stream nova");
    evbuf("delete 1 7 " + tokenIn(second));
    assertThat(evbuf("run show 1")).contains("it keeps events 0").containsPattern("kept +1");
    assertThat(evbuf("claim --kept --wait 1m")).contains("event 7", "stream nova");
  }

  private static String tokenIn(String claim) {
    return claim.replaceFirst("(?s).* token (\\S+) .*", "$1");
  }

  @Test
  void aRunIsChangedWhileOpenAndDiscardedOnceClosed() {
    evbuf("run open 1 --subdetectors 2");
    put(1, 300, 1);
    assertThat(output("run change 1", "")).contains("--incomplete-after").endsWith("exit 2");
    assertThat(evbuf("run change 1 --incomplete-after 1ms --max-stopped 25%"))
        .contains("--incomplete-after 1ms --quarantine-after 10 --max-stopped 25%");
    Claim kept = claim(Queue.READY);
    assertThat(kept.grant().incomplete()).isEqualTo(Incomplete.TIMED_OUT);
    assertThat(kept.keep("muons").join().answer()).isEqualTo(Answer.OK);
    Claim held = claim(Queue.READY);
    assertThat(output("run discard 1 --yes", "")).contains("is not closed").endsWith("exit 1");

    evbuf("run close 1");
    assertThat(output("run change 1 --quarantine-after 5", "")).contains("RUN_CLOSED");
    assertThat(output("run discard 1", "y\n"))
        .contains("299 events of run 1 will be LOST", "nothing was done");
    assertThat(output("run discard 1", "discard\r\n"))
        .contains("299 events discarded, and 1 left")
        .endsWith("exit 0");

    assertThat(held.delete().join().answer()).isEqualTo(Answer.STALE_TOKEN);
    assertThat(client.get(1, held.event(), 0).join()).isEmpty();
    assertThat(claim(Queue.KEPT).event()).isEqualTo(kept.event());
    assertThat(evbuf("run show 1")).containsPattern("discarded +299");
  }

  @Test
  void aLeaveOutWithOneWrongNumberLeavesNothingOut() {
    evbuf("run open 1 --subdetectors 4");
    assertThat(output("run leave-out 1 2-4 --from 0", ""))
        .contains("no subdetector 4", "Nothing was done")
        .endsWith("exit 1");
    assertThat(evbuf("run show 1")).doesNotContain("left out");
  }

  @Test
  void aLeaveOutAndAPutBackMayHaveAnEnd() {
    evbuf("run open 1 --subdetectors 4");
    evbuf("run leave-out 1 2 --from 10 --through 99");
    assertThat(evbuf("run put-back 1 2 --from 20 --through 29"))
        .contains("2 is left out from event 10 to 19", "2 is left out from event 30 to 99");
  }

  @Test
  void aLostMajorityRaisesTheBusySignalUntilItIsBack() throws IOException {
    evbuf("run open 1 --subdetectors 1");
    cluster.stop(0);
    cluster.stop(1);
    assertThat(evbuf("busy --until busy --wait 1m")).contains("busy (stopped)");
    cluster.restart(0);
    cluster.restart(1);
    evbuf("busy --until clear --wait 1m");
    await().atMost(PATIENCE).until(() -> client.admin().summary(1).join().busy().stoppedMs() > 0);
  }

  @Test
  void theStatusNamesANodeWithOtherCredentialsAndWhy(@TempDir Path set) throws IOException {
    Credentials.generate(set, false, List.of());
    cluster.stop(2);
    NodeOptions options =
        NodeOptions.of(cluster.dataFolder(2), NodeOptions.AS_ON_DISK, cluster.address(2))
            .withCredentials(Credentials.load(Credentials.fileOf(set, Role.NODE)));
    try (Node node = Node.start(options)) {
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(output("status", ""))
                      .containsPattern(
                          "node " + node.address() + " is refusing links \\([^)]*credentials")
                      .doesNotContain(node.address() + " is down"));
    }
  }

  @Test
  void aStatusThatNoNodeAnswersIsStillJson() {
    IntStream.range(0, 3).forEach(cluster::stop);
    assertThat(output("status --json --timeout 300ms", ""))
        .contains("\"answer\":\"NO_MAJORITY\"")
        .endsWith("exit 1");
  }

  @Test
  void aListOfNoStreamsIsNotAllOfThem(@TempDir Path out) {
    assertTimeoutPreemptively(
        PATIENCE,
        () ->
            assertThat(output("archive --stream , --out " + out, ""))
                .contains("stream")
                .endsWith("exit 2"));
  }

  @Test
  void slowSaysThatARoleIsDenied(@TempDir Path folder) throws IOException {
    cluster.close();
    cluster = LocalCluster.startSecured(folder, 1);
    Path worker = Credentials.fileOf(cluster.credentialsFolder(), Role.WORKER);
    assertThat(output("slow --credentials " + worker, "")).contains("DENIED").endsWith("exit 1");
  }

  private Claim claim(Queue queue) {
    return client.claim(ClaimOptions.of(queue).withWait(PATIENCE)).join().get(0);
  }

  private void put(long run, int events, long spacing) {
    for (int from = 0; from < events; from += 1000) {
      List<CompletableFuture<PutResult>> puts =
          LongStream.range(from, Math.min(events, from + 1000))
              .mapToObj(nth -> client.put(run, NOW_NS + nth * spacing, 0, new byte[1]))
              .toList();
      assertThat(puts).allMatch(put -> put.join().answer() == Answer.SAVED);
    }
  }

  private String evbuf(String line) {
    String printed = output(line, "");
    assertThat(printed).endsWith("exit 0");
    return printed;
  }

  /** Both streams, and then the exit code. */
  private String output(String line, String typed) {
    return Printed.by(line + " --connect " + String.join(",", cluster.addresses()), typed);
  }
}
