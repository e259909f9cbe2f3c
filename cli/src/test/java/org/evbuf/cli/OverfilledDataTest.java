package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A data folder in which an earlier version's checkpoints have used up the reserves. */
class OverfilledDataTest {
  private static final long CAPACITY_BYTES = 128 << 20;

  /** Run 1 has these, each of one fragment. */
  private static final int COMPLETE_EVENTS = 3000;

  /** Run 2 has these, each with one fragment of 4,096. */
  private static final int HALF_BUILT_EVENTS = 821;

  @Test
  void startsAndDrains(@TempDir Path folder) throws IOException, InterruptedException {
    StoredData.unpack("/overfilled-0.6.0/data.gz", folder);
    NodeOptions options =
        NodeOptions.of(folder, CAPACITY_BYTES, "127.0.0.1:" + Ports.freeBlock()).withZone("a");
    try (Node node = Node.start(options);
        EvbufClient client = EvbufClient.connect(node.address())) {
      StoredDataTest.awaitNewAddress(node);
      delete(client, COMPLETE_EVENTS);
      // This changes all of the index that is left.
      client.admin().closeRun(2).join();
    }
    long enlargedBytes = Files.size(DataFolder.fileIn(folder));
    assertThat(enlargedBytes).isBetween(CAPACITY_BYTES + 1, CAPACITY_BYTES * 3 / 2);

    try (Node node = Node.start(options);
        EvbufClient client = EvbufClient.connect(node.address())) {
      assertThat(client.get(2, HALF_BUILT_EVENTS - 1, 0).join().orElseThrow()).hasSize(100);
      delete(client, HALF_BUILT_EVENTS);
    }
    assertThat(Files.size(DataFolder.fileIn(folder))).isEqualTo(enlargedBytes);
  }

  private static void delete(EvbufClient client, int events) {
    for (int deleted = 0; deleted < events; ) {
      List<Claim> claims = client.claim(StoredData.longClaim(Queue.READY).withMax(256)).join();
      assertThat(claims).as("a claim after %d deletes", deleted).isNotEmpty();
      assertThat(claims.stream().map(Claim::delete).toList())
          .map(CompletableFuture::join)
          .allMatch(outcome -> outcome.answer() == Answer.OK);
      deleted += claims.size();
    }
  }
}
