package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.evbuf.client.Admin;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * One voter was down while an order was carried out, the second's disk is rolled back to before it,
 * and the third is declared lost. So only the map has the order.
 */
@Tag("slow")
class RolledBackOrdersScenarioTest {
  private static final int EVENTS = 8;

  private final Scenario scenario = settledCluster();
  private final long first =
      LongStream.range(0, 100)
          .map(range -> range * EVENTS)
          .filter(
              event ->
                  Collections.disjoint(
                      holdersOf(scenario.groupOf(event)), holdersOf(ClusterMap.CONTROLLER)))
          .findFirst()
          .orElseThrow();
  private final SimNode lost = scenario.ownerOf(first);
  private final SimNode absent = scenario.followersOf(first).get(0);
  private final SimNode rolledBack = scenario.followersOf(first).get(1);
  private final long lostId = lost.report().id();
  private final EvbufClient worker = scenario.worker.unchecked();
  private Runnable rollBack;

  @Test
  void noFilterGetsAnEventOfAHeldRun() {
    saveEvents();
    forget(admin -> admin.hold(RUN, ""));
    var claims = worker.claim(patiently());

    declareLost();

    assertThat(scenario.await(claims)).isEmpty();
    assertThat(ledger().ready()).isEqualTo(EVENTS);
  }

  @Test
  void norOfAKeptSpan() {
    saveEvents();
    forget(admin -> admin.keep(RUN, new KeptSpan(first, first + EVENTS, "rare")));
    var claims = worker.claim(patiently());

    declareLost();

    assertThat(scenario.await(claims)).isEmpty();
    assertThat(ledger().kept()).isEqualTo(EVENTS);
  }

  @Test
  void noVerdictDeletesAnEventOfAKeptSpan() {
    saveEvents();
    List<Claim> claims = scenario.await(worker.claim(patiently().withLease(Duration.ofMinutes(1))));
    forget(admin -> admin.keep(RUN, new KeptSpan(first, first + EVENTS, "rare")));
    var deletes = claims.stream().map(Claim::delete).toList();

    declareLost();

    deletes.forEach(scenario::await);
    assertThat(ledger().kept()).isEqualTo(EVENTS);
  }

  @Test
  void anOwnerWithAnOlderMapGrantsNoClaim() {
    Runnable tell = forgetUnderAnOlderMap(admin -> admin.hold(RUN, ""));
    var claims = worker.claim(patiently());
    scenario.pass(2_000);
    tell.run();

    assertThat(scenario.await(claims)).isEmpty();
    assertThat(ledger().ready()).isEqualTo(EVENTS - 1);
  }

  @Test
  void norDoesItTakeAPutIntoAClosedRun() {
    Runnable tell = forgetUnderAnOlderMap(admin -> admin.closeRun(RUN));
    var put = scenario.readout.unchecked().put(RUN, first + EVENTS - 1, 0, new byte[8]);
    scenario.pass(2_000);
    tell.run();

    assertThat(scenario.await(put).answer()).isEqualTo(Answer.RUN_CLOSED);
  }

  /** The absent voter has the longer log, and so wins. Returns what lets it have the new map. */
  private Runnable forgetUnderAnOlderMap(Function<Admin, CompletableFuture<RunRecord>> order) {
    saveEvents(EVENTS - 2);
    backUp();
    scenario.save(first + EVENTS - 2);
    forgetSinceBackup(order);
    Runnable tell = scenario.withholdMapsFrom(List.of(absent));
    restart();
    var unused = admin().declareLost(List.of(lostId));
    scenario.passUntil(() -> scenario.cluster.ownerOf(scenario.groupOf(first)).isPresent());
    assertThat(scenario.ownerOf(first)).isSameAs(absent);
    return tell;
  }

  private static Scenario settledCluster() {
    Scenario scenario =
        new Scenario(15, RunSettings.of(1).withRangeWidth(EVENTS).withStandIns(false));
    scenario.pass(12_000);
    return scenario;
  }

  private List<SimNode> holdersOf(int group) {
    return scenario.cluster.holdersOf(group);
  }

  private void saveEvents() {
    saveEvents(EVENTS);
  }

  private void saveEvents(int events) {
    LongStream.range(first, first + events).forEach(scenario::save);
    scenario.pass(4_000);
  }

  private void forget(Function<Admin, CompletableFuture<RunRecord>> order) {
    backUp();
    forgetSinceBackup(order);
    restart();
  }

  /** Any other node that heard it after the backup would notice the rollback. */
  private void backUp() {
    Runnable heal =
        scenario
            .simulation
            .network()
            .cut((from, to) -> from == rolledBack.host() && to != lost.host());
    scenario.pass(100);
    SimDisk.Backup backup = rolledBack.disk().backUp();
    rollBack =
        () -> {
          rolledBack.cutPower();
          rolledBack.restore(backup);
          heal.run();
        };
  }

  private void forgetSinceBackup(Function<Admin, CompletableFuture<RunRecord>> order) {
    scenario.pass(100);
    absent.kill();
    scenario.await(order.apply(admin()));
    lost.kill();
    scenario.cluster.allowTwoHistories();
    rollBack.run();
  }

  private void restart() {
    rolledBack.start();
    absent.start();
    scenario.pass(4_000);
  }

  private void declareLost() {
    scenario.await(admin().declareLost(List.of(lostId)));
  }

  private static ClaimOptions patiently() {
    return Scenario.options(Queue.READY).withMax(EVENTS).withWait(Duration.ofSeconds(10));
  }

  private Ledger ledger() {
    return scenario.await(admin().ledger(RUN));
  }

  private Admin admin() {
    return scenario.simulation.operator().unchecked().admin();
  }
}
