package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IntakeTest {
  private static final int BATCH = 26_000;
  private static final int MB = 1_000_000;

  private long nowMs;
  private int syncMs;
  private final SaveRate rate = new SaveRate(ByteLimits.DEFAULT, () -> syncMs);
  private final Intake intake = new Intake(rate, () -> nowMs);
  private final List<ClientSession> granted = new ArrayList<>();

  private static List<ClientSession> links(int count) {
    return Stream.generate(() -> new ClientSession(null, null)).limit(count).toList();
  }

  private void saves(int bytesPerS, int commitMs, boolean queues) {
    saves(bytesPerS, commitMs, queues, 10);
  }

  private void saves(int bytesPerS, int commitMs, boolean queues, int seconds) {
    for (int tick = 0; tick < seconds * Ticks.PER_SECOND; tick++) {
      nowMs += Ticks.TICK_MS;
      rate.onCommitted(
          bytesPerS / Ticks.PER_SECOND,
          commitMs + (queues ? SaveRate.QUEUE_MS : 0),
          commitMs,
          nowMs);
      rate.tick();
    }
  }

  private void ask(ClientSession link, int bytes, int waitedMs) {
    intake.ask(
        link,
        new Request.AskCredit(bytes, waitedMs, bytes),
        reply -> {
          assertThat(((Reply.Count) reply).count()).isGreaterThanOrEqualTo(bytes);
          granted.add(link);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 400, 16_000})
  void allCreditsComeToUnderASecondOfTheNodesRateHoweverManyLinksItHas(int count) {
    saves(20 * MB, 100, true);
    List<ClientSession> links = links(count);
    links.forEach(link -> intake.onPut(link, BATCH, 10 * BATCH));

    assertThat(links.stream().mapToLong(intake::creditOf).sum()).isBetween(13L * MB, 14L * MB);
  }

  @Test
  void theRateOfANodeThatIsRobbedFallsWithinASecond() {
    saves(80 * MB, 100, true);
    saves(8 * MB, 100, true, 1);

    assertThat(rate.bytesPerMs() * 1000).isLessThan(25 * MB);
  }

  @Test
  void aSlowTriggerDoesNotNarrowTheWindow() {
    saves(40 * MB, 100, true);
    saves(MB, 100, false);

    assertThat(rate.windowBytes()).isGreaterThan(18 * MB);
  }

  @Test
  void norDoesASlowDisk() {
    saves(40 * MB, 100, true);
    syncMs = 400;
    saves(MB, 2 * syncMs, false);

    assertThat(rate.windowBytes()).isGreaterThan(18 * MB);
  }

  @Test
  void theWindowOutlastsASlowCommit() {
    saves(20 * MB, 1_000, true);

    assertThat(rate.windowBytes()).isGreaterThan(20 * MB);
  }

  @Test
  void oneStallDoesNotEvenHalveTheRate() {
    saves(40 * MB, 10, false);
    nowMs += 3_000;
    rate.onCommitted(BATCH, 3_000, 3_000, nowMs);
    rate.tick();

    assertThat(rate.bytesPerMs() * 1000).isGreaterThan(20 * MB);
  }

  @Test
  void aNodeIsSaturatedOnlyWhileItsPutsQueue() {
    saves(40 * MB, 10, true);
    assertThat(rate.saturated()).isTrue();

    IntStream.range(0, Ticks.PER_SECOND).forEach(tick -> rate.tick());
    assertThat(rate.saturated()).isFalse();
  }

  @Test
  void soIsOneThatIsTooQuickForItsWindowToHoldALongQueue() {
    saves(500 * MB, 90, false);

    assertThat(rate.saturated()).isTrue();
  }

  @Test
  void aBacklogThatWaitsForItsOwnLinkTakesNoCreditFromOthers() {
    List<ClientSession> links = links(2);
    intake.onPut(links.get(0), BATCH, 500 * MB);
    intake.onPut(links.get(1), BATCH, BATCH);

    assertThat(intake.creditOf(links.get(1))).isGreaterThan((int) (0.4 * rate.windowBytes()));
  }

  @Test
  void aLinkThatIsBehindGetsMore() {
    saves(20 * MB, 100, true);
    List<ClientSession> links = links(2);
    intake.onPut(links.get(0), BATCH, 2 * BATCH);
    intake.onPut(links.get(1), BATCH, 8 * BATCH);

    assertThat(intake.creditOf(links.get(1))).isGreaterThan(2 * intake.creditOf(links.get(0)));
  }

  @Test
  void aDeadLinksShareGoesToTheOthers() {
    List<ClientSession> links = links(2);
    intake.onPut(links.get(0), BATCH, 100 * BATCH);
    nowMs += 10 * Limits.CREDIT_LASTS_MS;
    intake.onPut(links.get(1), BATCH, BATCH);

    assertThat(intake.creditOf(links.get(1))).isGreaterThan((int) (0.9 * rate.windowBytes()));
  }

  @Test
  void largeBatchesComeOldestFirstAndOnlyAsManyAsTheNodeCanTake() {
    saves(20 * MB, 100, true);
    List<ClientSession> links = links(400);
    for (int link = 0; link < links.size(); link++) {
      ask(links.get(link), MB, 400 - link);
    }
    intake.grant(0, false);
    assertThat(granted).isEqualTo(links.subList(0, 14));

    links.subList(0, 5).forEach(link -> intake.onPut(link, MB, MB));
    intake.grant(5 * MB, false);
    assertThat(granted).as("while those are unanswered").hasSize(14);
    intake.grant(0, false);
    assertThat(granted).isEqualTo(links.subList(0, 19));
  }

  @Test
  void readoutsThatDieWithTheirGrantsHoldUpNoOtherForLong() {
    saves(4 * MB, 100, true);
    List<ClientSession> links = links(4);
    links.forEach(link -> ask(link, Limits.MAX_FRAGMENT_BYTES, 0));
    intake.grant(0, false);
    assertThat(granted).hasSize(1);

    nowMs += Limits.CREDIT_LASTS_MS;
    intake.grant(0, false);
    assertThat(granted).hasSizeGreaterThan(1);
  }
}
