package org.evbuf.simulator.load;

import java.time.Duration;
import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.Outcome;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Selection;
import org.evbuf.simulator.world.SeededRandom;

/**
 * A filter or an archiver. Until it is told to behave, it also dawdles past its leases, forgets
 * claims, dies on certain events with their whole batch, always releases others, uses tokens long
 * after their time, and has spells in which it fails on everything and keeps reconnecting. It
 * finishes only what it has read, so an event that can't be read is never finished.
 */
final class Worker {
  private static final int POISON_ONE_IN = 37;
  private static final int UNDECODABLE_ONE_IN = 41;

  private final CheckedClient client;
  private final SeededRandom random;
  private final Queue queue;
  private final String stage;
  private final double gatheredShare;
  private boolean behaving;
  private boolean resting;
  private boolean steady;
  private boolean choosesTypes;

  /** How many more claims it drops, each under a new identity. */
  private int brokenClaims;

  Worker(CheckedClient client, SeededRandom random, Queue queue) {
    this(client, random, queue, "");
  }

  Worker(CheckedClient client, SeededRandom random, Queue queue, String stage) {
    this.stage = stage;
    this.client = client;
    this.random = random;
    this.queue = queue;
    gatheredShare = random.between(0, 2) / 2.0;
    claimAfter(0);
  }

  void behave() {
    behaving = true;
    resting = false;
  }

  /** Until it behaves, it then asks for only some trigger types now and then. */
  void chooseTypes() {
    choosesTypes = true;
  }

  void rest(boolean resting) {
    this.resting = resting;
  }

  /** Meanwhile its claims are all alike, as a real worker's are, so any grant would suit each. */
  void claimAlike(boolean steady) {
    this.steady = steady;
  }

  private void claimAfter(int delayMs) {
    later(delayMs, this::claim);
  }

  private void claim() {
    if (resting) {
      claimAfter(200);
      return;
    }
    brokenClaims = random.chance(0.005) ? random.between(5, 30) : Math.max(0, brokenClaims - 1);
    boolean broken = brokenClaims > 0;
    int leaseMs = behaving ? 2_000 : random.spread(100, 2_000);
    ClaimOptions options =
        steady && !behaving
            ? steadyOptions()
            : ClaimOptions.of(queue)
                .withStage(stage)
                .withMax(behaving ? 16 : random.spread(1, 8))
                .withLease(Duration.ofMillis(leaseMs))
                .withWait(Duration.ofMillis(random.oneOf(0, 100, 1_000, 3_000)))
                .withSelection(random.chance(0.8) ? Selection.ALL : someSubdetectors())
                .withLongestHold(
                    Duration.ofMillis(random.chance(0.8) ? 0 : random.between(100, 2_000)))
                .withWorker(broken ? random.between(4, 1_000_000) : random.between(0, 3));
    int run = random.between(1, 3);
    ClaimOptions typed =
        choosesTypes && !behaving && !steady && random.chance(0.3)
            ? options.withTypes(List.of(random.pick(Run.TYPES), random.pick(Run.TYPES)))
            : options;
    client
        .claim(
            !behaving && random.chance(0.15)
                ? typed.withRuns(run, run + random.between(0, 1))
                : typed)
        .onValue(
            claims -> {
              if (behaving || !(broken || claims.stream().anyMatch(this::deadly))) {
                claims.forEach(claim -> read(claim, options));
              }
            })
        .onEnd(answer -> claimAfter(behaving ? 1 : random.spread(1, 60)));
  }

  private ClaimOptions steadyOptions() {
    return ClaimOptions.of(queue)
        .withStage(stage)
        .withMax(8)
        .withLease(Duration.ofSeconds(2))
        .withWait(Duration.ofMillis(100))
        .withManualRenewal();
  }

  private boolean deadly(Claim claim) {
    return queue == Queue.READY && Long.remainderUnsigned(claim.event(), POISON_ONE_IN) == 5;
  }

  private void read(Claim claim, ClaimOptions options) {
    int leaseMs = (int) options.lease().toMillis();
    if (claim.grant().inline() && options.selection().equals(Selection.ALL)) {
      work(claim, leaseMs);
      return;
    }
    client
        .read(claim, Selection.ALL)
        .onEnd(
            answer -> {
              if (answer == Answer.OK) {
                work(claim, leaseMs);
              } else {
                act(claim, Kind.RELEASE);
              }
            });
  }

  private void work(Claim claim, int leaseMs) {
    if (behaving) {
      finish(claim, finishing(claim));
      return;
    }
    if (Long.remainderUnsigned(claim.event(), UNDECODABLE_ONE_IN) == 7) {
      act(claim, Kind.RELEASE);
      return;
    }
    if (random.chance(0.02)) {
      return;
    }
    later(
        random.chance(0.06) ? random.between(leaseMs / 2, 3 * leaseMs) : random.spread(1, 40),
        () -> step(claim, leaseMs));
    if (random.chance(0.1)) {
      later(random.spread(1, 5_000), () -> strayCall(claim));
    }
  }

  private void step(Claim claim, int leaseMs) {
    if (random.chance(0.12)) {
      client.read(claim, Selection.ALL).onEnd(answer -> work(claim, leaseMs));
    } else if (random.chance(0.1)) {
      act(claim, Kind.RENEW).onEnd(answer -> work(claim, leaseMs));
    } else if (random.chance(0.08)) {
      act(claim, random.chance(0.7) ? Kind.RELEASE : Kind.GIVE_BACK);
    } else {
      finish(claim, finishing(claim));
    }
  }

  private void finish(Claim claim, Kind kind) {
    act(claim, kind)
        .onEnd(
            answer -> {
              if (answer != Answer.OK
                  && answer != Answer.STALE_TOKEN
                  && answer != Answer.FINISHED) {
                later(random.spread(10, 500), () -> finish(claim, kind));
              }
            });
  }

  private void strayCall(Claim claim) {
    switch (random.between(0, 3)) {
      case 0 -> client.read(claim, someSubdetectors());
      case 1 -> act(claim, Kind.RENEW);
      case 2 -> act(claim, Kind.RELEASE);
      default -> finish(claim, finishing(claim));
    }
  }

  private Pending<Outcome> act(Claim claim, Kind kind) {
    return random.chance(gatheredShare) ? client.actGathered(claim, kind) : client.act(claim, kind);
  }

  private Kind finishing(Claim claim) {
    boolean mayPass =
        queue == Queue.READY && stage.isEmpty() && client.stagesOf(claim.run()).filters() > 1;
    if (mayPass && random.chance(0.6)) {
      return Kind.PASS;
    }
    return queue == Queue.READY && random.chance(0.2) ? Kind.KEEP : Kind.DELETE;
  }

  private Selection someSubdetectors() {
    return random.chance(0.3) ? Selection.NONE : Selection.of(0);
  }

  private void later(int delayMs, Runnable input) {
    client.host().program().afterMs(delayMs, input);
  }
}
