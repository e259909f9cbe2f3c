package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.evbuf.cli.StoredData.CLAIMED;
import static org.evbuf.cli.StoredData.DELETED;
import static org.evbuf.cli.StoredData.FILLING;
import static org.evbuf.cli.StoredData.IN_THE_TAIL;
import static org.evbuf.cli.StoredData.KEPT;
import static org.evbuf.cli.StoredData.OPEN_RUN;
import static org.evbuf.cli.StoredData.READY;
import static org.evbuf.cli.StoredData.longClaim;
import static org.evbuf.cli.StoredData.value;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens a secured cluster that 0.4.0 left in the middle of a drain. See the sample's README. */
class StoredClusterTest {
  private static final long QUARANTINED = 15;
  private static final long ARCHIVING = 16;
  private static final long FILTERS_TOKEN = 65_538;
  private static final long ARCHIVERS_TOKEN = 131_073;
  private static final List<Long> STAYING_IDS =
      List.of(4459178319098599641L, 109983567395933338L, 7755908478968707527L);
  private static final int GROUPS = 5;
  private static final int NODES = 4;

  @TempDir Path folder;
  private final List<Node> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(Node::close);
  }

  @Test
  void opensWholeAndFillsItsLearner() throws IOException, URISyntaxException {
    Path sample = Path.of(getClass().getResource("/cluster-0.4.0").toURI());
    Credentials.upgrade(sample.resolve("credentials"), folder.resolve("credentials"), List.of());
    int port = Ports.freeBlock();
    List<String> addresses =
        IntStream.range(0, NODES).mapToObj(i -> "127.0.0.1:" + (port + i)).toList();
    for (int i = 0; i < NODES; i++) {
      nodes.add(
          Node.start(
              NodeOptions.of(unpack("node" + i), NodeOptions.AS_ON_DISK, addresses.get(i))
                  .withZone("zone" + i)
                  .withSeeds(addresses)
                  .withCredentials(credentials(Role.NODE))));
    }
    await().atMost(Duration.ofMinutes(1)).untilAsserted(this::checkFullCopies);

    try (EvbufClient client =
        EvbufClient.connect(
            ClientOptions.of(addresses).withCredentials(credentials(Role.OPERATOR)))) {
      assertThat(client.admin().ledger(OPEN_RUN).join())
          .isEqualTo(new Ledger(8, 1, 2, 1, 2, 1, 1, 0, 0, 0));
      checkValues(client);
      checkClaims(client);
    }
    assertThat(credentials(Role.WORKER).password())
        .isEqualTo(Files.readString(sample.resolve("credentials/worker.password")).strip());
  }

  private Path unpack(String name) throws IOException {
    return StoredData.unpack("/cluster-0.4.0/" + name + ".gz", folder.resolve(name));
  }

  private Credentials credentials(Role role) throws IOException {
    return Credentials.load(Credentials.fileOf(folder.resolve("credentials"), role));
  }

  /** The nodes have kept their identities, and the learner has taken the drained one's place. */
  private void checkFullCopies() {
    assertThat(
            nodes.stream()
                .flatMap(node -> node.report().replicas().stream())
                .filter(NodeReport.Replica::owner))
        .hasSize(GROUPS)
        .allSatisfy(
            owner -> {
              assertThat(owner.members().voters()).hasSameElementsAs(STAYING_IDS);
              assertThat(owner.copies()).isEqualTo(3);
            });
  }

  private static void checkValues(EvbufClient client) {
    for (long event :
        new long[] {KEPT, CLAIMED, FILLING, QUARANTINED, ARCHIVING, READY, IN_THE_TAIL}) {
      for (int subdetector = 0; subdetector < 3; subdetector++) {
        assertThat(client.get(OPEN_RUN, event, subdetector).join().orElse(null))
            .isEqualTo(event == FILLING && subdetector == 2 ? null : value(event, subdetector));
      }
    }
    assertThat(client.get(OPEN_RUN, DELETED, 1).join()).isEmpty();
    assertThat(client.put(OPEN_RUN, KEPT, 1, new byte[1]).join().answer())
        .isEqualTo(Answer.CONFLICT);
  }

  private static void checkClaims(EvbufClient client) {
    assertThat(delete(client, CLAIMED, FILTERS_TOKEN)).isEqualTo(Answer.OK);
    assertThat(delete(client, ARCHIVING, ARCHIVERS_TOKEN)).isEqualTo(Answer.OK);
    assertThat(claimTwo(client, Queue.READY))
        .extracting(Grant::event)
        .containsExactlyInAnyOrder(READY, IN_THE_TAIL);
    List<Grant> kept = claimTwo(client, Queue.KEPT);
    assertThat(kept)
        .filteredOn(Grant::quarantined)
        .extracting(Grant::event)
        .containsExactly(QUARANTINED);
    assertThat(kept)
        .filteredOn(grant -> grant.event() == KEPT)
        .extracting(Grant::stream)
        .containsExactly("muons");
  }

  private static Answer delete(EvbufClient client, long event, long token) {
    return client.act(new Action(Action.Kind.DELETE, OPEN_RUN, event, token, "")).join().answer();
  }

  private static List<Grant> claimTwo(EvbufClient client, Queue queue) {
    return Stream.generate(() -> client.claim(longClaim(queue)).join().get(0).grant())
        .limit(2)
        .toList();
  }
}
