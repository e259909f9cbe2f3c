package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Queues;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.Transport;
import org.evbuf.server.fuzz.Nonsense;
import org.evbuf.testkit.Caller;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes under TLS. The table of roles is the one in docs/security.md. */
class SecuredClusterTest {
  private static final Set<String> ANY_CLIENT =
      Set.of(
          "FetchMap",
          "FetchLatestMap",
          "Locate",
          "AwaitOwner",
          "AwaitBusy",
          "Summarise",
          "CountTotals",
          "Probe",
          "TellLag",
          "Hears",
          "Forward");
  private static final Set<String> CLAIMANTS =
      Set.of(
          "Watch",
          "Claim",
          "ClaimEvent",
          "Act",
          "Read",
          "FindHolder",
          "FindUngiven",
          "CountBlock",
          "CountEvents",
          "FindGaps");
  private static final Map<Role, Set<String>> OWN =
      Map.of(
          Role.READOUT,
          Set.of("Put", "Compare", "AskCredit", "Held", "ReportRefusals", "NoteRefusals"),
          Role.WORKER,
          CLAIMANTS,
          Role.ARCHIVER,
          CLAIMANTS,
          Role.OBSERVER,
          Set.of(
              "Status",
              "Describe",
              "DescribeDelays",
              "ListReadouts",
              "CountEvents",
              "CountSpan",
              "CountBlock",
              "FindGaps",
              "ListEvents",
              "FindClaim",
              "FindHolder",
              "FindUngiven",
              "Read"));

  @TempDir static Path folder;
  private static LocalCluster cluster;

  private final Nonsense nonsense = new Nonsense(new SplittableRandom(1));
  private long lastCall;

  @BeforeAll
  static void start() throws IOException {
    cluster = LocalCluster.startSecured(folder, 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void eachRoleIsRefusedEverythingThatIsNotItsOwn() throws IOException {
    for (Role role : OWN.keySet()) {
      try (Caller caller = new Caller(cluster.credentials(role))) {
        Map<Class<?>, Request> claims =
            claimsFrom(role == Role.ARCHIVER ? Queue.KEPT : Queue.READY);
        for (Class<?> type : Nonsense.casesOf(Request.class).toList()) {
          Request request =
              claims.containsKey(type) ? claims.get(type) : (Request) nonsense.of(type);
          boolean denied = isDenied(caller, request);
          String name = type.getSimpleName();
          assertThat(denied)
              .as("%s denied %s", role, name)
              .isEqualTo(!ANY_CLIENT.contains(name) && !OWN.get(role).contains(name));
        }
      }
    }
  }

  @Test
  void filtersAndArchiversAreRefusedEachOthersQueue() throws IOException {
    Action anywhere = new Action(Action.Kind.DELETE, 1, 1, 1, "");
    for (Role role : List.of(Role.WORKER, Role.ARCHIVER)) {
      try (Caller caller = new Caller(cluster.credentials(role))) {
        for (Request request :
            claimsFrom(role == Role.WORKER ? Queue.KEPT : Queue.READY).values()) {
          assertThat(isDenied(caller, request)).as("%s denied %s", role, request).isTrue();
        }
        Action own = anywhere.within(role.queues());
        assertThat(isDenied(caller, new Request.Act(1, List.of(own, anywhere)))).isTrue();
      }
    }
  }

  private static Map<Class<?>, Request> claimsFrom(Queue queue) {
    Action delete = new Action(Action.Kind.DELETE, 1, 1, 1, "", Queues.of(queue));
    return Stream.<Request>of(
            new Request.Watch(queue, 1, 1),
            new Request.Claim(queue, 1, 1_000, 1, Selection.ALL),
            new Request.ClaimEvent(1, 1, 1, queue, 1_000, 1, Selection.ALL, "", "", List.of()),
            new Request.Act(1, List.of(delete)))
        .collect(Collectors.toMap(Request::getClass, request -> request));
  }

  private static boolean isDenied(Caller caller, Request request) throws IOException {
    return caller.call(cluster.address(0), request) instanceof Reply.Refused refused
        && refused.answer() == Answer.DENIED;
  }

  @Test
  void aNodesCredentialsMakeNoRequests() {
    try (Caller caller = new Caller(cluster.credentials(Role.NODE))) {
      assertThatIOException()
          .isThrownBy(() -> caller.call(cluster.address(0), new Request.CloseRun(1)))
          .withMessageContaining("BROKEN");
    }
  }

  @Test
  void aDeclaredRoleOrAnotherClustersCredentialsGetNowhere(@TempDir Path other) throws IOException {
    Credentials.generate(other, true, List.of());
    for (Role role : List.of(Role.OPERATOR, Role.NODE)) {
      for (Credentials wrong :
          List.of(Credentials.none(role), Credentials.load(Credentials.fileOf(other, role)))) {
        try (Caller caller = new Caller(wrong)) {
          assertThatIOException()
              .isThrownBy(() -> caller.call(cluster.address(1), new Request.Describe()))
              .withMessageContaining("DENIED");
        }
      }
    }
  }

  @Test
  void nonsenseFromAnOperatorIsAnsweredAndStopsNoNode() throws Exception {
    Semaphore answers = new Semaphore(0);
    Link.Listener counter =
        new Link.Listener() {
          @Override
          public void onFrame(Link link, ByteBuf frame) {
            answers.release();
          }

          @Override
          public void onClosed(Link link, Link.Ending ending, String reason) {}
        };
    EventLoopGroup loop = Transport.newLoops(1, "nonsense");
    try (Transport transport = new Transport(loop.next(), cluster.credentials(Role.OPERATOR))) {
      List<Link> links =
          loop.submit(
                  () ->
                      cluster.addresses().stream()
                          .map(node -> transport.dial(node, counter))
                          .toList())
              .get();
      for (int round = 0; round < 20; round++) {
        loop.submit(() -> links.forEach(link -> sendNonsense(link, 90))).sync();
        assertThat(answers.tryAcquire(90 * links.size(), 30, TimeUnit.SECONDS))
            .as("round %d", round)
            .isTrue();
      }
    } finally {
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
    cluster.awaitOwners();
  }

  private void sendNonsense(Link link, int count) {
    for (int i = 0; i < count; i++) {
      Request request = nonsense.of(Request.class);
      if (request instanceof Request.Watch watch) {
        request = new Request.Watch(watch.queue(), watch.wanted(), Math.min(watch.waitMs(), 3));
      }
      link.send(Call.CODEC, new Call(++lastCall, 0, request));
    }
    link.flush();
  }
}
