package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.PutResult;
import org.evbuf.client.Scan;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.RunSettings;

/**
 * A readout and a worker that go on through whatever a test does to the cluster, and remember what
 * they were told. The worker keeps odd events, so that their fragments can be checked at the end.
 */
final class Load implements AutoCloseable {
  static final long RUN = 1;
  private static final int SUBDETECTORS = 4;
  private static final int MOST_UNANSWERED = 2_000;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private record Key(long event, int subdetector) {}

  private final EvbufClient client;
  private final boolean obeysBusy;
  private final ExecutorService threads = Executors.newFixedThreadPool(2);
  private final Semaphore unanswered = new Semaphore(MOST_UNANSWERED);
  private final Set<Key> saved = ConcurrentHashMap.newKeySet();
  private final Queue<Answer> notSaved = new ConcurrentLinkedQueue<>();
  private final Set<String> givenUp = ConcurrentHashMap.newKeySet();
  private final Set<Long> finished = ConcurrentHashMap.newKeySet();
  private final AtomicLong newestFinished = new AtomicLong();
  private final AtomicLong nextEvent = new AtomicLong();
  private final Set<Long> tokens = new HashSet<>();
  private final Map<Long, Long> lastTokens = new HashMap<>();
  private final Set<Key> readBeforeDelete = new HashSet<>();
  private final Future<?> readout;
  private final Future<?> worker;
  private volatile boolean putting = true;
  private volatile boolean working = true;

  Load(Cluster cluster) {
    this(cluster.connect(), false);
  }

  /**
   * As in a fill: no event starts while the busy signal is up, and a put is sent until it is saved.
   */
  static Load obeyingBusy(Cluster cluster) {
    return new Load(cluster.connect(), true);
  }

  Load(EvbufClient client, boolean obeysBusy) {
    this.obeysBusy = obeysBusy;
    this.client = client;
    client.admin().openRun(RUN, RunSettings.of(SUBDETECTORS).withRangeWidth(4)).join();
    readout = threads.submit(this::putEvents);
    worker = threads.submit(this::filterEvents);
  }

  /** Waits until events that haven't been put yet have gone all the way through. */
  void awaitProgress() {
    long target = nextEvent.get() + 200;
    await().atMost(PATIENCE).until(() -> worker.isDone() || newestFinished.get() > target);
  }

  /** Waits until every put so far is saved, and enough further ones to reach every group. */
  void awaitAllSaved() {
    long events = nextEvent.get() + 400;
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(saved.stream().filter(key -> key.event < events).count())
                    .as("saved puts; given up: %s", givenUp)
                    .isEqualTo(events * SUBDETECTORS));
  }

  /** The answers to puts other than {@code SAVED}. */
  List<Answer> notSaved() {
    return List.copyOf(notSaved);
  }

  /** Closes and drains the run, and checks that every acknowledged fragment came out. */
  void finishAndCheck() throws Exception {
    putting = false;
    readout.get();
    client.admin().closeRun(RUN).join();
    await().atMost(PATIENCE).until(() -> worker.isDone() || isDrained());
    working = false;
    worker.get();

    Set<Key> found = new HashSet<>(readBeforeDelete);
    Scan scan = client.scan(RUN, 0, -1);
    for (List<Fragment> page = scan.next().join(); !page.isEmpty(); page = scan.next().join()) {
      for (Fragment fragment : page) {
        assertThat(fragment.event() % 2).as("deleted event %d is back", fragment.event()).isOne();
        found.add(checked(fragment));
      }
    }
    assertThat(saved).isNotEmpty();
    if (obeysBusy) {
      assertThat((long) saved.size())
          .as("saved puts; given up: %s", givenUp)
          .isEqualTo(nextEvent.get() * SUBDETECTORS);
    }
    assertThat(saved.stream().filter(key -> !found.contains(key))).as("lost fragments").isEmpty();
  }

  private boolean isDrained() {
    Ledger ledger = client.admin().ledger(RUN).join();
    return ledger.begun() == ledger.deleted() + ledger.kept();
  }

  private Void putEvents() throws InterruptedException {
    while (putting) {
      if (obeysBusy && isBusy()) {
        Thread.sleep(20);
        continue;
      }
      long event = nextEvent.getAndIncrement();
      unanswered.acquire(SUBDETECTORS);
      for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
        put(new Key(event, subdetector));
      }
      Thread.sleep(obeysBusy ? 6 : 2);
    }
    unanswered.acquire(MOST_UNANSWERED);
    return null;
  }

  private boolean isBusy() {
    return client.busy().handle((signal, noNodeAnswers) -> signal == null || signal.busy()).join();
  }

  private void put(Key key) {
    client.put(RUN, key.event, key.subdetector, valueOf(key), result -> record(key, result));
  }

  private void record(Key key, PutResult result) {
    Answer answer = result.answer();
    if (answer == Answer.SAVED) {
      saved.add(key);
    } else {
      notSaved.add(answer);
      if (obeysBusy && (answer == Answer.NO_MAJORITY || answer == Answer.UNKNOWN)) {
        CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(() -> put(key));
        return;
      }
      givenUp.add(answer + " " + result.message());
    }
    unanswered.release();
  }

  private void filterEvents() {
    ClaimOptions options =
        ClaimOptions.of(org.evbuf.protocol.Queue.READY)
            .withMax(64)
            .withLease(Duration.ofSeconds(2))
            .withWait(Duration.ofMillis(200))
            .withManualRenewal();
    while (working) {
      List<CompletableFuture<?>> endings = new ArrayList<>();
      try {
        for (Claim claim : client.claim(options).join()) {
          endings.add(filter(claim));
        }
      } catch (CompletionException clusterIsDown) {
        // The leases that this abandons will expire.
      }
      endings.forEach(CompletableFuture::join);
    }
  }

  private CompletableFuture<?> filter(Claim claim) {
    long event = claim.event();
    assertThat(finished.contains(event)).as("finished event %d is back", event).isFalse();
    assertThat(tokens.add(claim.token())).as("token %d is new", claim.token()).isTrue();
    assertThat(claim.token()).isGreaterThan(lastTokens.getOrDefault(event, 0L));
    lastTokens.put(event, claim.token());
    boolean keep = event % 2 == 1;
    if (!keep) {
      claim.fragments().join().forEach(fragment -> readBeforeDelete.add(checked(fragment)));
    }
    return (keep ? claim.keep() : claim.delete())
        .thenAccept(
            outcome -> {
              if (outcome.ok()) {
                finished.add(event);
                newestFinished.accumulateAndGet(event, Math::max);
              }
            });
  }

  private static Key checked(Fragment fragment) {
    Key key = new Key(fragment.event(), fragment.subdetector());
    assertThat(fragment.value()).isEqualTo(valueOf(key));
    return key;
  }

  private static byte[] valueOf(Key key) {
    Random random = new Random(key.event * SUBDETECTORS + key.subdetector);
    byte[] value = new byte[random.nextInt(600)];
    random.nextBytes(value);
    return value;
  }

  @Override
  public void close() {
    putting = false;
    working = false;
    threads.shutdownNow();
    client.close();
  }
}
