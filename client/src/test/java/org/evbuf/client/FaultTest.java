package org.evbuf.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client against a real cluster that loses nodes or fills up. */
@Timeout(120)
@Tag("slow")
class FaultTest {
  private static final long RUN = 1;
  private static final ClaimOptions ONE =
      ClaimOptions.of(Queue.READY).withWait(Duration.ofSeconds(60));

  private LocalCluster cluster;
  private EvbufClient client;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = LocalCluster.start(folder, 3);
    client = connect(Duration.ofSeconds(30));
    client.admin().openRun(RUN, RunSettings.of(1).withRangeWidth(4)).join();
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  private EvbufClient connect(Duration deadline) {
    return EvbufClient.connect(ClientOptions.of(cluster.addresses()).withDeadline(deadline));
  }

  private int ownerOf(long event) throws IOException {
    cluster.awaitOwners();
    ClusterMap map = client.admin().map().join();
    RunRecord run = map.run(RUN).orElseThrow();
    int group = map.groupListOf(run)[map.placementOf(run).slotOf(event)];
    return IntStream.range(0, 3)
        .filter(
            i ->
                cluster.node(i).report().replicas().stream()
                    .anyMatch(replica -> replica.group() == group && replica.owner()))
        .findAny()
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerPausedPastItsLeaseIsRejectedInEverything(boolean ownerChanges) throws IOException {
    assertThat(client.put(RUN, 1, 0, new byte[1]).join().saved()).isTrue();
    Claim paused =
        client.claim(ONE.withLease(Duration.ofSeconds(1)).withManualRenewal()).join().get(0);
    if (ownerChanges) {
      cluster.stop(ownerOf(1));
    }
    Claim current = client.claim(ONE).join().get(0);
    assertThat(current.token()).isGreaterThan(paused.token());

    assertThatThrownBy(paused.read(Selection.ALL)::join).hasMessageContaining("STALE_TOKEN");
    assertThat(Stream.of(paused.renew(), paused.release(), paused.delete(), paused.keep()))
        .extracting(outcome -> outcome.join().answer())
        .containsOnly(Answer.STALE_TOKEN);
    assertThat(current.read(Selection.ALL).join()).hasSize(1);
    assertThat(current.delete().join().ok()).isTrue();
  }

  @Test
  void putsAndLeasesCarryOnThroughTheLossOfAnOwner() throws IOException {
    assertThat(client.put(RUN, 0, 0, new byte[1]).join().saved()).isTrue();
    Claim held = client.claim(ONE).join().get(0);
    int victim = ownerOf(0);
    List<CompletableFuture<PutResult>> puts = new ArrayList<>();
    for (int event = 1; event <= 2_000; event++) {
      puts.add(client.put(RUN, event, 0, new byte[2_048]));
      if (event == 1_000) {
        cluster.stop(victim);
      }
    }
    assertThat(puts).extracting(put -> put.join().answer()).containsOnly(Answer.SAVED);
    assertThat(held.delete().join().ok()).isTrue();
    assertThat(client.admin().ledger(RUN).join().ready()).isEqualTo(2_000);
  }

  @Test
  void withoutAMajorityCallsAreRefusedAndTheStatusComesFromTheSurvivor() throws Exception {
    client.prepare(RUN).join();
    while (cluster.node(0).map().run(RUN).isEmpty()) {
      Thread.sleep(20);
    }
    cluster.stop(1);
    cluster.stop(2);
    while (cluster.node(0).report().replicas().stream().anyMatch(replica -> replica.owner())) {
      Thread.sleep(20);
    }
    try (EvbufClient hasty = connect(Duration.ofSeconds(2))) {
      CompletableFuture<PutResult> put = hasty.put(RUN, 1, 0, new byte[1]);
      CompletableFuture<List<Fragment>> page = hasty.scan(RUN, 0, 100).next();
      ClusterStatus status = hasty.admin().status().join();
      assertThat(status.controller()).isZero();
      assertThat(status.nodes())
          .extracting(heard -> heard.report().address())
          .containsExactly(cluster.address(0));
      assertThat(put.join().answer()).isEqualTo(Answer.NO_MAJORITY);
      assertThatThrownBy(page::join).hasMessageContaining("NO_MAJORITY");
    }
    cluster.restart(1);
    cluster.restart(2);
    assertThat(client.get(RUN, 1, 0).join()).isEmpty();
  }

  @Test
  void aFullBufferRefusesPutsUntilWorkersMakeRoom() throws InterruptedException {
    byte[] value = new byte[1 << 20];
    long event = 0;
    PutResult result = client.put(RUN, event, 0, value).join();
    try (EvbufClient readout = connect(Duration.ofSeconds(5))) {
      while (result.saved()) {
        event++;
        result = readout.put(RUN, event, 0, value).join();
      }
    }
    assertThat(result.answer()).isEqualTo(Answer.FULL);
    assertThat(result.fillPermille()).isGreaterThan(500);
    assertThat(client.get(RUN, event, 0).join()).isEmpty();
    for (long left = event; left > 0; ) {
      for (Claim claim : client.claim(ONE.withMax(64).withSelection(Selection.NONE)).join()) {
        assertThat(claim.delete().join().ok()).isTrue();
        left--;
      }
    }
    while (result.answer() == Answer.FULL) {
      Thread.sleep(50);
      result = client.put(RUN, event, 0, value).join();
    }
    assertThat(result.answer()).isEqualTo(Answer.SAVED);
  }
}
