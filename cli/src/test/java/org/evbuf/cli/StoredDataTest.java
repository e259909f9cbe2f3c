package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.cli.StoredData.CLAIMED;
import static org.evbuf.cli.StoredData.CLOSED_RUN;
import static org.evbuf.cli.StoredData.DELETED;
import static org.evbuf.cli.StoredData.FILLING;
import static org.evbuf.cli.StoredData.FORGETFUL_RUN;
import static org.evbuf.cli.StoredData.IN_THE_TAIL;
import static org.evbuf.cli.StoredData.KEPT;
import static org.evbuf.cli.StoredData.MARKED;
import static org.evbuf.cli.StoredData.OPEN_RUN;
import static org.evbuf.cli.StoredData.READY;
import static org.evbuf.cli.StoredData.SPARSE_RUN;
import static org.evbuf.cli.StoredData.longClaim;
import static org.evbuf.cli.StoredData.sparseEvents;
import static org.evbuf.cli.StoredData.value;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.store.Superblock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Every later version must open what each format stored. If this fails, migrate; never rewrite a
 * sample.
 */
class StoredDataTest {
  @ParameterizedTest
  @CsvSource({
    "1, 262145",
    "2, 3473409",
    "5, 858003187034",
    "6, 599759118840",
    "7, 507813409013",
    "8, 815056790883",
    "9, 564185848613",
    "10, 886695919618",
    "11, 403985007539",
    "12, 882706901033",
    "13, 536485963460"
  })
  void opensWhole(int format, long liveToken, @TempDir Path folder)
      throws IOException, InterruptedException {
    StoredData.unpack("/format-" + format + "/data.gz", folder);
    assertThat(StoredData.inspect(folder).formatVersion()).isEqualTo(format);
    NodeOptions options =
        NodeOptions.of(folder, NodeOptions.AS_ON_DISK, "127.0.0.1:" + Ports.freeBlock());
    try (Node node = Node.start(options.withZone("a"));
        EvbufClient client = EvbufClient.connect(node.address())) {
      awaitNewAddress(node);
      assertThat(client.admin().ledger(OPEN_RUN).join())
          .isEqualTo(new Ledger(7, 1, 3, 1, 1, 0, 1, 0, 1, 0));
      assertThat(node.map().run(OPEN_RUN).orElseThrow().leftOut())
          .containsExactly(new RunRecord.LeftOut(2, 9000, 9000));
      checkValues(client);
      checkPuts(client);
      checkClaims(client, liveToken);
      if (format >= 2) {
        checkSparseEvents(client);
      }
      if (format >= 10) {
        assertThat(client.admin().blockLedger(StoredData.BLOCKS_RUN, 0).join().fields())
            .containsEntry("state", "final")
            .containsEntry("deleted", 1L)
            .containsEntry("missing_events", "0-9,12-99")
            .containsEntry("streams", Map.of("muons", 1L));
      }
    }
    assertThat(StoredData.inspect(folder).formatVersion())
        .isEqualTo(Math.max(format, Superblock.FORMAT_VERSION));
  }

  /** From 14 on a format is a level, and {@code tools/freeze} writes its sample. */
  @Test
  void eachFrozenLevelOpensWhole(@TempDir Path folder) throws IOException, InterruptedException {
    for (int level = Release.FIRST_LEVEL; level <= Release.OWN.highestLevel(); level++) {
      Path sample = Path.of(StoredData.SAMPLES, "format-" + level);
      if (Boolean.getBoolean("freeze") && !Files.exists(sample)) {
        StoredData.write(sample);
      }
      if (Files.exists(sample) || Files.exists(LayoutLockTest.LOCKS.resolve(level + ".lock"))) {
        long token = Long.parseLong(Files.readString(sample.resolve("token")).strip());
        opensWhole(level, token, folder.resolve(sample.getFileName()));
      }
    }
  }

  private static void checkSparseEvents(EvbufClient client) {
    assertThat(sparseEvents().mapToObj(event -> put(client, SPARSE_RUN, event, 1)))
        .containsOnly(Answer.FINISHED);
    assertThat(sparseEvents().mapToObj(event -> put(client, SPARSE_RUN, event + 1, 1)))
        .containsOnly(Answer.SAVED);
  }

  static void awaitNewAddress(Node node) throws InterruptedException {
    for (int tries = 0; !node.map().nodes().get(0).address().equals(node.address()); tries++) {
      assertThat(tries).as("the map learns the node's new address").isLessThan(600);
      Thread.sleep(50);
    }
  }

  private static void checkValues(EvbufClient client) {
    for (long event : new long[] {KEPT, CLAIMED, MARKED, FILLING, READY, IN_THE_TAIL}) {
      for (int subdetector = 0; subdetector < 3; subdetector++) {
        boolean absent = subdetector == 2 && (event == MARKED || event == FILLING);
        assertThat(client.get(OPEN_RUN, event, subdetector).join().orElse(null))
            .isEqualTo(absent ? null : value(event, subdetector));
      }
    }
    assertThat(client.get(OPEN_RUN, DELETED, 1).join()).isEmpty();
  }

  private static void checkPuts(EvbufClient client) {
    assertThat(put(client, OPEN_RUN, DELETED, 1)).isEqualTo(Answer.SAVED);
    assertThat(client.put(OPEN_RUN, DELETED, 1, new byte[1]).join().answer())
        .isEqualTo(Answer.CONFLICT);
    assertThat(put(client, OPEN_RUN, MARKED, 2)).isEqualTo(Answer.EVENT_CLOSED);
    assertThat(put(client, FORGETFUL_RUN, DELETED, 1)).isEqualTo(Answer.FINISHED);
    assertThat(put(client, CLOSED_RUN, READY, 1)).isEqualTo(Answer.RUN_CLOSED);
    assertThat(put(client, OPEN_RUN, 9000, 0)).isEqualTo(Answer.SAVED);
    assertThat(put(client, OPEN_RUN, 9000, 1)).isEqualTo(Answer.SAVED);
  }

  private static void checkClaims(EvbufClient client, long liveToken) {
    assertThat(
            client
                .act(new Action(Action.Kind.DELETE, OPEN_RUN, CLAIMED, liveToken, ""))
                .join()
                .answer())
        .isEqualTo(Answer.OK);
    Grant kept = client.claim(longClaim(Queue.KEPT)).join().get(0).grant();
    assertThat(kept.event()).isEqualTo(KEPT);
    assertThat(kept.stream()).isEqualTo("muons");
    assertThat(kept.token()).isGreaterThan(liveToken);
    Map<Long, Incomplete> ready = new HashMap<>();
    for (int i = 0; i < 4; i++) {
      Grant grant = client.claim(longClaim(Queue.READY)).join().get(0).grant();
      ready.put(grant.event(), grant.incomplete());
    }
    assertThat(ready)
        .isEqualTo(
            Map.of(
                MARKED,
                Incomplete.MARKED,
                READY,
                Incomplete.NO,
                IN_THE_TAIL,
                Incomplete.NO,
                9000L,
                Incomplete.LEFT_OUT));
  }

  private static Answer put(EvbufClient client, long run, long event, int subdetector) {
    return client.put(run, event, subdetector, value(event, subdetector)).join().answer();
  }
}
