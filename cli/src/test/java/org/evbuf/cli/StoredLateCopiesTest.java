package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.evbuf.cli.StoredData.CLAIMED;
import static org.evbuf.cli.StoredData.CLOSED_RUN;
import static org.evbuf.cli.StoredData.DELETED;
import static org.evbuf.cli.StoredData.FILLING;
import static org.evbuf.cli.StoredData.KEPT;
import static org.evbuf.cli.StoredData.MARKED;
import static org.evbuf.cli.StoredData.OPEN_RUN;
import static org.evbuf.cli.StoredData.READY;
import static org.evbuf.cli.StoredData.longClaim;
import static org.evbuf.cli.StoredData.value;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.RunSummary;
import org.evbuf.server.inspect.DiskInspection;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens three nodes that 0.5.0 left with late copies pending. See the sample's README. */
@Tag("slow")
class StoredLateCopiesTest {
  private static final long QUARANTINED = 15;
  private static final long ARCHIVING = 16;
  private static final long KEPT_IN_THE_TAIL = 5000;
  private static final long CLAIMED_IN_THE_TAIL = 5001;
  private static final List<Long> ARRIVING =
      LongStream.range(0, 30).map(range -> 1000 + 64 * range).boxed().toList();

  private static final long DELETERS_TOKEN = 732_790_119_540L;
  private static final long FILTERS_TOKEN = 732_789_988_468L;
  private static final long TAIL_FILTERS_TOKEN = 732_790_054_005L;
  private static final long ARCHIVERS_TOKEN = 732_790_447_220L;
  private static final List<Long> IDS =
      List.of(3342505516624980828L, 6174261204080496174L, 6983450535961743701L);

  @TempDir Path folder;
  private final List<Node> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(Node::close);
  }

  @Test
  void opensWholeAndFetchesItsLateCopies() throws IOException {
    for (int i = 0; i < IDS.size(); i++) {
      StoredData.unpack("/cluster-0.5.0/node" + i + ".gz", folderOf(i));
    }
    List<DiskInspection> stored = inspect();
    assertThat(stored).extracting(DiskInspection::formatVersion).containsOnly(3);
    assertThat(stored)
        .extracting(disk -> sum(disk, DiskInspection.Replica::lackingBytes))
        .containsExactly(5400L, 0L, 6300L);

    List<String> addresses = start();
    try (EvbufClient client =
        EvbufClient.connect(ClientOptions.of(addresses).withDeadline(Duration.ofMinutes(1)))) {
      checkRuns(client);
      checkValues(client);
      awaitFullCopies(33_900);
      checkRetries(client);
      checkLiveClaims(client);
      checkKept(client);
      checkReady(client);
      // The fragment that was put last has a late copy of its own.
      awaitFullCopies(31_800);
    }
    stop();
    assertThat(inspect())
        .allSatisfy(
            disk -> {
              assertThat(disk.damage()).isEmpty();
              assertThat(sum(disk, DiskInspection.Replica::lackingBytes)).isZero();
              assertThat(sum(disk, DiskInspection.Replica::damagedFragments)).isZero();
            });
  }

  private Path folderOf(int node) {
    return folder.resolve("node" + node);
  }

  private List<DiskInspection> inspect() throws IOException {
    List<DiskInspection> disks = new ArrayList<>();
    for (int i = 0; i < IDS.size(); i++) {
      disks.add(StoredData.inspect(folderOf(i)));
    }
    return disks;
  }

  private static long sum(DiskInspection disk, ToLongFunction<DiskInspection.Replica> figure) {
    return disk.replicas().stream().mapToLong(figure).sum();
  }

  private List<String> start() throws IOException {
    int port = Ports.freeBlock();
    List<String> addresses =
        IntStream.range(0, IDS.size()).mapToObj(i -> "127.0.0.1:" + (port + i)).toList();
    for (int i = 0; i < IDS.size(); i++) {
      nodes.add(
          Node.start(
              NodeOptions.of(folderOf(i), NodeOptions.AS_ON_DISK, addresses.get(i))
                  .withZone("zone" + i)
                  .withSeeds(addresses)));
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(nodes.stream().flatMap(node -> node.map().nodes().stream()))
                    .allMatch(node -> addresses.contains(node.address())));
    return addresses;
  }

  private static void checkRuns(EvbufClient client) {
    assertThat(client.admin().ledger(OPEN_RUN).join())
        .isEqualTo(new Ledger(39, 1, 31, 2, 3, 1, 1, 0, 0, 0));
    assertThat(client.admin().ledger(CLOSED_RUN).join())
        .isEqualTo(new Ledger(2, 0, 1, 0, 0, 0, 1, 0, 1, 0));
    RunSettings settings = client.admin().runs().join().get(0).settings();
    assertThat(settings).isEqualTo(new RunSettings(3, 64, 0, 0, 3_600_000, 3, 0, 10));
    RunSummary closed = client.admin().summary(CLOSED_RUN).join();
    assertThat(closed.startedMs()).isEqualTo(1_799_250_512_587L);
    assertThat(closed.stoppedMs()).isEqualTo(1_799_250_512_665L);
  }

  private static void checkValues(EvbufClient client) {
    List<Long> events = new ArrayList<>(ARRIVING);
    events.addAll(List.of(KEPT, CLAIMED, FILLING, QUARANTINED, ARCHIVING, READY));
    events.addAll(List.of(KEPT_IN_THE_TAIL, CLAIMED_IN_THE_TAIL));
    for (long event : events) {
      for (int subdetector = 0; subdetector < 3; subdetector++) {
        assertThat(client.get(OPEN_RUN, event, subdetector).join().orElse(null))
            .isEqualTo(event == FILLING && subdetector == 2 ? null : value(event, subdetector));
      }
    }
    assertThat(client.get(CLOSED_RUN, MARKED, 1).join()).contains(value(MARKED, 1));
    assertThat(client.get(OPEN_RUN, DELETED, 1).join()).isEmpty();
  }

  private void awaitFullCopies(long storedBytes) {
    await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> checkFullCopies(storedBytes));
  }

  /** The nodes have kept their identities, and each holds every payload. */
  private void checkFullCopies(long storedBytes) {
    List<NodeReport> reports = nodes.stream().map(Node::report).toList();
    assertThat(reports).extracting(NodeReport::id).isEqualTo(IDS);
    assertThat(reports)
        .flatMap(NodeReport::replicas)
        .allMatch(copy -> copy.whole() && copy.completeThrough() == copy.lastIndex());
    assertThat(reports)
        .extracting(report -> report.gauges().storedBytes())
        .containsOnly(storedBytes);
  }

  private static void checkRetries(EvbufClient client) {
    assertThat(put(client, OPEN_RUN, DELETED, value(DELETED, 1))).isEqualTo(Answer.SAVED);
    assertThat(put(client, OPEN_RUN, DELETED, new byte[1])).isEqualTo(Answer.CONFLICT);
    assertThat(put(client, OPEN_RUN, KEPT, new byte[1])).isEqualTo(Answer.CONFLICT);
    assertThat(put(client, CLOSED_RUN, READY, new byte[1])).isEqualTo(Answer.RUN_CLOSED);
    assertThat(delete(client, DELETED, DELETERS_TOKEN)).isEqualTo(Answer.OK);
  }

  private static void checkLiveClaims(EvbufClient client) {
    assertThat(delete(client, CLAIMED, DELETERS_TOKEN)).isEqualTo(Answer.STALE_TOKEN);
    assertThat(delete(client, CLAIMED, FILTERS_TOKEN)).isEqualTo(Answer.OK);
    assertThat(delete(client, CLAIMED_IN_THE_TAIL, TAIL_FILTERS_TOKEN)).isEqualTo(Answer.OK);
    assertThat(delete(client, ARCHIVING, ARCHIVERS_TOKEN)).isEqualTo(Answer.OK);
  }

  private static void checkKept(EvbufClient client) {
    Map<Long, Grant> kept = claim(client, Queue.KEPT, 3);
    assertThat(kept).containsOnlyKeys(KEPT, KEPT_IN_THE_TAIL, QUARANTINED);
    assertThat(kept.get(KEPT).streams()).containsExactlyInAnyOrder("muons", "jets");
    assertThat(kept.get(KEPT).result()).isEqualTo(value(KEPT, 3));
    assertThat(kept.get(KEPT).token()).isGreaterThan(ARCHIVERS_TOKEN);
    assertThat(kept.get(KEPT_IN_THE_TAIL).streams()).containsExactly("taus");
    assertThat(kept.get(KEPT_IN_THE_TAIL).result()).isEqualTo(value(KEPT_IN_THE_TAIL, 3));
    assertThat(kept.get(QUARANTINED).quarantined()).isTrue();
    assertThat(kept.get(QUARANTINED).filterAttempts()).isEqualTo(4);
    assertThat(kept.get(QUARANTINED).failedWorkers()).containsOnly(1L, 2L, 3L);
  }

  private static void checkReady(EvbufClient client) {
    assertThat(client.put(OPEN_RUN, FILLING, 2, value(FILLING, 2)).join().saved()).isTrue();
    Map<Long, Grant> ready = claim(client, Queue.READY, ARRIVING.size() + 3);
    assertThat(ready.keySet()).containsAll(ARRIVING).contains(READY, FILLING);
    assertThat(ready.get(MARKED).incomplete()).isEqualTo(Incomplete.RUN_CLOSED);
    assertThat(ready.get(MARKED).missing()).containsExactly(2);
  }

  private static Answer put(EvbufClient client, long run, long event, byte[] value) {
    return client.put(run, event, 1, value).join().answer();
  }

  private static Answer delete(EvbufClient client, long event, long token) {
    return client.act(new Action(Action.Kind.DELETE, OPEN_RUN, event, token, "")).join().answer();
  }

  private static Map<Long, Grant> claim(EvbufClient client, Queue queue, int events) {
    Map<Long, Grant> grants = new HashMap<>();
    Stream.generate(() -> client.claim(longClaim(queue)).join().get(0).grant())
        .limit(events)
        .forEach(grant -> grants.put(grant.event(), grant));
    return grants;
  }
}
