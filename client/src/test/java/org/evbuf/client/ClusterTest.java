package org.evbuf.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every call against one healthy cluster. Each test has its own run, and finishes its events. */
@Timeout(120)
class ClusterTest {
  private static final ClaimOptions ONE =
      ClaimOptions.of(Queue.READY).withWait(Duration.ofSeconds(60));

  private static HealthyCluster cluster;
  private static EvbufClient client;
  private static long lastRun;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster = HealthyCluster.start(folder);
    client = cluster.connect(Role.OPERATOR);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static long open(RunSettings settings) {
    return client.admin().openRun(++lastRun, settings).join().run();
  }

  private static byte[] value(long event, int subdetector, int length) {
    byte[] value = new byte[length];
    new Random(event * 5_000 + subdetector).nextBytes(value);
    return value;
  }

  private static Answer put(long run, long event, int subdetector, int length) {
    return client.put(run, event, subdetector, value(event, subdetector, length)).join().answer();
  }

  private static void putEvent(long run, long event, int subdetectors, int length) {
    List<CompletableFuture<PutResult>> puts =
        IntStream.range(0, subdetectors)
            .mapToObj(i -> client.put(run, event, i, value(event, i, length)))
            .toList();
    assertThat(puts.stream().map(put -> put.join().answer())).containsOnly(Answer.SAVED);
  }

  private static void assertWhole(List<Fragment> fragments, long event, int count, int length) {
    assertThat(fragments).hasSize(count);
    for (int i = 0; i < count; i++) {
      assertThat(fragments.get(i).event()).isEqualTo(event);
      assertThat(fragments.get(i).subdetector()).isEqualTo(i);
      assertThat(fragments.get(i).value()).isEqualTo(value(event, i, length));
    }
  }

  private static Claim claimOne(ClaimOptions options) {
    List<Claim> claims = client.claim(options).join();
    assertThat(claims).hasSize(1);
    return claims.get(0);
  }

  private static void finish(Claim claim) {
    assertThat(claim.delete().join().answer()).isEqualTo(Answer.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40, 400})
  void aWaitingWorkerGetsALoneEventWhole(int subdetectors) {
    long run = open(RunSettings.of(subdetectors));
    CompletableFuture<List<Claim>> waiting = cluster.connect(Role.WORKER).claim(ONE);
    putEvent(run, 5, subdetectors, 2_048);
    Claim claim = waiting.join().get(0);
    assertWhole(claim.fragments().join(), 5, subdetectors, 2_048);
    assertThat(claim.grant().attempt()).isEqualTo(1);
    finish(claim);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, Limits.MAX_FRAGMENT_BYTES})
  void fragmentsOfAnySizeComeBackByEveryKindOfRead(int length) {
    long run = open(RunSettings.of(3));
    putEvent(run, 9, 3, length);
    assertThat(client.get(run, 9, 1).join()).hasValue(value(9, 1, length));
    assertThat(client.get(run, 8, 1).join()).isEmpty();
    assertWhole(readAll(client.scan(run, 0, -1L)), 9, 3, length);
    Claim claim = claimOne(ONE);
    assertThat(claim.grant().inline()).isEqualTo(length < Limits.MAX_FRAGMENT_BYTES);
    assertWhole(claim.fragments().join(), 9, 3, length);
    assertWhole(client.read(run, 9, claim.token(), Selection.of(0, 1)).join(), 9, 2, length);
    finish(claim);
  }

  private static List<Fragment> readAll(Scan scan) {
    List<Fragment> all = new ArrayList<>();
    for (List<Fragment> page = scan.next().join(); !page.isEmpty(); page = scan.next().join()) {
      all.addAll(page);
    }
    return all;
  }

  @Test
  void eventNumbersAreUnsigned() {
    long run = open(RunSettings.of(2));
    List<Long> events = List.of(0L, 1L << 40, Long.MAX_VALUE, Long.MIN_VALUE, -2L, -1L);
    events.forEach(event -> putEvent(run, event, 2, 10));
    assertThat(readAll(client.scan(run, Span.ofEvents(0, -1L), Selection.of(1))))
        .extracting(Fragment::event)
        .isEqualTo(events);
    assertThat(readAll(client.scan(run, new Span(-2L, 1, -1L, 0), Selection.ALL)))
        .extracting(Fragment::subdetector)
        .containsExactly(1, 0);
    List<Claim> claims = events.stream().map(event -> claimOne(ONE)).toList();
    assertThat(claims).extracting(Claim::event).containsExactlyInAnyOrderElementsOf(events);
    claims.forEach(ClusterTest::finish);
  }

  @Test
  void aFreshWorkerThatDoesNotWaitFindsWhatIsReadyAndThenNothing() {
    putEvent(open(RunSettings.of(3)), 1, 3, 10);
    ClaimOptions now = ONE.withWait(Duration.ZERO).withSelection(Selection.of(2));
    Claim claim = cluster.connect(Role.WORKER).claim(now).join().get(0);
    assertThat(claim.fragments().join()).extracting(Fragment::subdetector).containsExactly(2);
    assertThat(cluster.connect(Role.WORKER).claim(now).join()).isEmpty();
    assertWhole(claim.read(Selection.ALL).join(), 1, 3, 10);
    finish(claim);
  }

  @Test
  void keysAreWrittenOnceAndRetriesOutliveTheEvent() {
    long run = open(RunSettings.of(1));
    assertThat(List.of(put(run, 1, 0, 10), put(run, 1, 0, 10), put(run, 1, 0, 11)))
        .containsExactly(Answer.SAVED, Answer.SAVED, Answer.CONFLICT);
    finish(claimOne(ONE));
    assertThat(List.of(put(run, 1, 0, 10), put(run, 1, 0, 11)))
        .containsExactly(Answer.SAVED, Answer.CONFLICT);
    assertThat(client.get(run, 1, 0).join()).isEmpty();
  }

  @Test
  void aRetryAfterTheWindowIsFinished() throws InterruptedException {
    long run = open(new RunSettings(1, 64, 0, 0, 1, 10));
    putEvent(run, 1, 1, 10);
    finish(claimOne(ONE));
    while (put(run, 1, 0, 10) == Answer.SAVED) {
      Thread.sleep(50);
    }
    assertThat(put(run, 1, 0, 10)).isEqualTo(Answer.FINISHED);
  }

  @Test
  void markingAndClosingReleaseIncompleteEventsAndRefuseLateFragments() {
    long run = open(RunSettings.of(2));
    List.of(1L, 1_000L).forEach(event -> putEvent(run, event, 1, 10));
    assertThat(client.admin().markIncomplete(run, 0, 999).join()).isEqualTo(1);
    assertThat(put(run, 1, 1, 10)).isEqualTo(Answer.EVENT_CLOSED);
    Claim marked = claimOne(ONE);
    assertThat(marked.grant().incomplete()).isEqualTo(Incomplete.MARKED);
    assertThat(marked.grant().missing()).containsExactly(1);
    finish(marked);

    assertThat(client.admin().closeRun(run).join().state()).isEqualTo(RunRecord.State.CLOSED);
    assertThat(put(run, 2, 0, 10)).isEqualTo(Answer.RUN_CLOSED);
    Claim last = claimOne(ONE);
    assertThat(last.grant().incomplete()).isEqualTo(Incomplete.RUN_CLOSED);
    finish(last);
    assertThat(client.admin().ledger(run).join().deleted()).isEqualTo(2);
    assertThat(client.admin().runs().join()).extracting(RunRecord::run).contains(run);
  }

  @Test
  void anEventDoesNotWaitForASubdetectorThatIsLeftOut() {
    long run = open(RunSettings.of(2));
    assertThat(client.admin().expect(run, 1, 0, false).join().leftOut()).hasSize(1);
    putEvent(run, 1, 1, 10);
    Claim claim = claimOne(ONE);
    assertThat(claim.grant().leftOut()).containsExactly(1);
    finish(claim);
  }

  @Test
  void automaticRenewalHoldsAnEventUntilTheLongestHold() {
    putEvent(open(RunSettings.of(1)), 1, 1, 10);
    Claim hung =
        claimOne(ONE.withLease(Duration.ofSeconds(2)).withLongestHold(Duration.ofSeconds(3)));
    Claim next = claimOne(ONE);
    assertThat(Duration.ofNanos(next.sentNanos() - hung.sentNanos()))
        .isGreaterThan(Duration.ofSeconds(3));
    finish(next);
  }

  @Test
  void aBareTokenActsAsItsClaimDoes() {
    long run = open(RunSettings.of(1));
    putEvent(run, 1, 1, 10);
    EvbufClient other = cluster.connect(Role.WORKER);
    long token = claimOne(ONE).token();
    assertThat(other.act(new Action(Action.Kind.RELEASE, run, 1, token, "")).join().ok()).isTrue();
    Claim again = claimOne(ONE);
    assertThat(again.token()).isGreaterThan(token);
    Action keep = new Action(Action.Kind.KEEP, run, 1, again.token(), "jets");
    assertThat(List.of(other.act(keep).join(), other.act(keep).join())).allMatch(Outcome::ok);
    Claim kept = client.claim(ClaimOptions.of(Queue.KEPT)).join().get(0);
    assertThat(kept.grant().stream()).isEqualTo("jets");
    finish(kept);
  }

  @Test
  void wrongCallsAndWrongRolesAreRefused() {
    long run = open(RunSettings.of(1));
    assertThat(put(999_999, 1, 0, 1)).isEqualTo(Answer.INVALID);
    assertThatThrownBy(client.admin().openRun(run, RunSettings.of(2))::join)
        .hasMessageContaining("INVALID");
    assertThat(cluster.connect(Role.WORKER).put(run, 1, 0, new byte[1]).join().answer())
        .isEqualTo(Answer.DENIED);
    assertThatThrownBy(cluster.connect(Role.READOUT).claim(ONE)::join)
        .hasMessageContaining("DENIED");
    assertThatThrownBy(cluster.connect(Role.WORKER).admin().status()::join)
        .hasMessageContaining("DENIED");
  }

  @Test
  void theStatusComesFromTheControllerAndANodeDescribesItself() {
    ClusterStatus status = cluster.connect(Role.OBSERVER).admin().status().join();
    assertThat(status.map().node(status.controller())).isPresent();
    assertThat(client.admin().describe(cluster.nodes().address(1)).join().address())
        .isEqualTo(cluster.nodes().address(1));
  }

  @Test
  void aClosedClientAnswersEveryCall() {
    EvbufClient alone = EvbufClient.connect(cluster.nodes().address(0));
    CompletableFuture<List<Claim>> waiting = alone.claim(ONE);
    alone.close();
    assertThatThrownBy(waiting::join).hasMessageContaining("the client is closed");
    assertThat(alone.put(1, 1, 0, new byte[0]).join().answer()).isEqualTo(Answer.INVALID);
    assertThatThrownBy(alone.get(1, 1, 0)::join).hasMessageContaining("the client is closed");
  }
}
