package org.evbuf.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Bursts at the stated limits, which the simulator's tiny data can't make. No node may stop. */
@Timeout(120)
@Tag("slow")
class RealSizesTest {
  private static final long RUN = 1;
  private static final ClaimOptions CLAIM =
      ClaimOptions.of(Queue.READY).withWait(Duration.ofSeconds(60));

  private final ClientThreads threads = new ClientThreads(2);

  @TempDir Path folder;
  private LocalCluster cluster;
  private EvbufClient client;

  private void start(int subdetectors) throws IOException {
    cluster = LocalCluster.start(folder, 3);
    client = connect(Duration.ofSeconds(30));
    client.admin().openRun(RUN, RunSettings.of(subdetectors)).join();
  }

  @AfterEach
  void stop() {
    threads.close();
    cluster.close();
  }

  private EvbufClient connect(Duration deadline) {
    return threads.connect(
        ClientOptions.of(cluster.addresses())
            .withCredentials(cluster.credentials(Role.OPERATOR))
            .withDeadline(deadline));
  }

  @Test
  void oneClientReadsManyLargeFragmentsAtOnce() throws IOException {
    start(1);
    byte[] largest = new byte[Limits.MAX_FRAGMENT_BYTES];
    new Random(1).nextBytes(largest);
    assertThat(client.put(RUN, 0, 0, largest).join().saved()).isTrue();
    List<CompletableFuture<Boolean>> reads =
        Stream.generate(() -> client.get(RUN, 0, 0))
            .map(read -> read.thenApply(value -> Arrays.equals(value.orElseThrow(), largest)))
            .limit(100)
            .toList();
    assertThat(reads).allMatch(CompletableFuture::join);
  }

  /** Each of these one-byte puts costs every replica 80 KB of index, and as much of checkpoint. */
  @Test
  void aLoneReadoutOfTheWidestRunFillsTheBufferWhichThenDrains() throws IOException {
    start(Limits.MAX_SUBDETECTORS);
    EvbufClient readout = connect(Duration.ofSeconds(10));
    List<CompletableFuture<PutResult>> puts =
        LongStream.range(0, 4096).mapToObj(i -> readout.put(RUN, i, 0, new byte[1])).toList();
    List<Answer> answers = puts.stream().map(put -> put.join().answer()).toList();
    assertThat(answers.stream().distinct()).containsOnly(Answer.SAVED, Answer.FULL);

    client.admin().closeRun(RUN).join();
    for (long left = answers.stream().filter(Answer.SAVED::equals).count(); left > 0; ) {
      List<Claim> claims = client.claim(CLAIM.withMax(64)).join();
      assertThat(claims.stream().map(Claim::delete).toList())
          .isNotEmpty()
          .allMatch(deleted -> deleted.join().answer() == Answer.OK);
      left -= claims.size();
    }
    assertThat(client.admin().ledger(RUN).join().held()).isZero();
  }
}
