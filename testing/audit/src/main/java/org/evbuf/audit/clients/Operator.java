package org.evbuf.audit.clients;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.History;
import org.evbuf.audit.history.Offer;
import org.evbuf.client.Admin;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Tokens;

/**
 * Opens one run after another, closes each while the readouts are still putting, and counts their
 * events.
 */
final class Operator {
  private static final int INCOMPLETE_AFTER_MS = 1500;
  private static final int FULL_AFTER_MS = 2000;
  private static final int NO_FULL_AFTER = 0;
  private static final int DEFAULT_WINDOW_MS = RunSettings.of(1).retryWindowMs();
  private static final long RUN_US = 10_000_000;
  private static final int LONG_WINDOW_MS = 60_000;
  private static final int WIDE_SUBDETECTORS = 40;

  /** Low, across the sign bit, and near the top. */
  private static final long[] FIRST_EVENTS = {1000, Long.MAX_VALUE - 500, -(1L << 32)};

  private final Admin admin;
  private final History history;
  private final EventSource eventSource;
  private final SplittableRandom random;
  private final Deque<Long> unclosed = new ArrayDeque<>();
  private final Deque<Long> uncounted = new ArrayDeque<>();
  private long lastRun;
  private long openedUs;
  private boolean away;
  private boolean standIns;

  Operator(Admin admin, History history, EventSource eventSource, SplittableRandom random) {
    this.admin = admin;
    this.history = history;
    this.eventSource = eventSource;
    this.random = random;
  }

  synchronized void useStandIns() {
    standIns = true;
  }

  long eventsAtStandIns() {
    ClusterMap map = JavaDriver.await(admin.map());
    return history.entries().stream()
        .flatMap(entry -> Stream.ofNullable(entry instanceof Entry.Claim it ? it.offer() : null))
        .filter(offer -> Tokens.groupOf(offer.token(), map.clusterId()) != homeOf(map, offer))
        .map(Offer::event)
        .distinct()
        .count();
  }

  private static int homeOf(ClusterMap map, Offer offer) {
    RunRecord run = map.run(offer.event().run()).orElseThrow();
    return map.groupListOf(run)[map.placementOf(run).slotOf(offer.event().number())];
  }

  /** Opens a run whose half-built events nothing marks, and does nothing more until it returns. */
  synchronized boolean leave() {
    away = open(EventSource.SUBDETECTORS, 0, NO_FULL_AFTER, nextRetryWindowMs());
    return away;
  }

  /** The same, with events of many fragments and the default retry window or the long one. */
  synchronized boolean leaveWideRun(boolean defaultWindow) {
    int windowMs = defaultWindow ? DEFAULT_WINDOW_MS : LONG_WINDOW_MS;
    away = open(WIDE_SUBDETECTORS, 0, NO_FULL_AFTER, windowMs);
    return away;
  }

  /** Leaves a run whose half-built events time out in a full buffer. */
  synchronized boolean leaveRunWithFullAfter() {
    away = open(EventSource.SUBDETECTORS, 0, FULL_AFTER_MS, nextRetryWindowMs());
    return away;
  }

  synchronized void comeBack() {
    away = false;
  }

  synchronized void step(Recorder calls) {
    if (away) {
      return;
    }
    if (history.nowUs() - openedUs > RUN_US) {
      openNext();
    }
    closeAllBut(1, calls);
    eventSource
        .recall(random)
        .map(piece -> piece.key().event())
        .ifPresent(event -> calls.markIncomplete(event, event.plus(random.nextInt(40))));
  }

  /** A timeout excuses incomplete events, so two runs in five have none. */
  synchronized boolean openNext() {
    int windowMs = nextRetryWindowMs();
    return switch ((int) (lastRun % 5)) {
      case 0 -> open(EventSource.SUBDETECTORS, INCOMPLETE_AFTER_MS, FULL_AFTER_MS, windowMs);
      case 2 -> open(EventSource.SUBDETECTORS, 0, FULL_AFTER_MS, windowMs);
      case 3 -> open(EventSource.SUBDETECTORS, INCOMPLETE_AFTER_MS, NO_FULL_AFTER, windowMs);
      default -> open(EventSource.SUBDETECTORS, 0, NO_FULL_AFTER, windowMs);
    };
  }

  private int nextRetryWindowMs() {
    return lastRun % 2 == 1 ? LONG_WINDOW_MS : 3000;
  }

  private boolean open(
      int subdetectors, int incompleteAfterMs, int fullAfterMs, int retryWindowMs) {
    // A number whose opening was in doubt may be taken, with other settings.
    long run = ++lastRun;
    RunSettings usual =
        RunSettings.of(subdetectors)
            .withRangeWidth(EventSource.RANGE_WIDTH)
            .withIncompleteAfterMs(incompleteAfterMs)
            .withFullAfterMs(fullAfterMs)
            .withQuarantineAfter(3);
    RunSettings plain =
        retryWindowMs == DEFAULT_WINDOW_MS ? usual : usual.withRetryWindowMs(retryWindowMs);
    RunSettings settings = standIns ? plain.withStandIns(true) : plain;
    long startUs = history.nowUs();
    if (Recorder.answerOf(() -> JavaDriver.await(admin.openRun(run, settings))) != Answer.OK) {
      return false;
    }
    history.add(new Entry.Open(history.since(startUs), run, settings));
    eventSource.switchTo(
        new Event(run, FIRST_EVENTS[random.nextInt(FIRST_EVENTS.length)]), subdetectors);
    unclosed.add(run);
    uncounted.add(run);
    openedUs = history.nowUs();
    return true;
  }

  /** Moves the readouts on if they are still in this run, and closes it with all before it. */
  synchronized boolean closeThrough(long run, Recorder calls) {
    return (eventSource.take(0).run() > run || openNext()) && closeAllBut(1, calls);
  }

  /** Races a worker for the event that was claimed last. */
  void takeBack() {
    eventSource.lastClaimed().ifPresent(this::takeBack);
  }

  private void takeBack(Event event) {
    long startUs = history.nowUs();
    OptionalLong token = OptionalLong.empty();
    Answer answer = Answer.OK;
    try {
      token =
          JavaDriver.await(admin.takeBack(event.run(), event.number())).stream()
              .mapToLong(HeldEvent.Holder::token)
              .findAny();
    } catch (ClientDriver.Refused refused) {
      answer = refused.answer;
    }
    history.add(new Entry.TakeBack(history.since(startUs), event, answer, token));
  }

  boolean discard(long run) {
    long startUs = history.nowUs();
    Answer answer = Recorder.answerOf(() -> JavaDriver.await(admin.discardRun(run)));
    history.add(new Entry.Discard(history.since(startUs), run, answer));
    return answer == Answer.OK;
  }

  long heldThrough(long lastRun) {
    List<Long> runs;
    synchronized (this) {
      runs = uncounted.stream().filter(run -> run <= lastRun).toList();
    }
    try {
      return runs.stream().mapToLong(run -> JavaDriver.await(admin.ledger(run)).held()).sum();
    } catch (ClientDriver.Refused notNow) {
      return Long.MAX_VALUE;
    }
  }

  synchronized boolean closeAllBut(int runs, Recorder calls) {
    while (unclosed.size() > runs && calls.closeRun(unclosed.element()) == Answer.OK) {
      unclosed.remove();
    }
    return unclosed.size() <= runs;
  }

  /** Records the ledger of each run that is empty, or of all if forced; says if all are done. */
  synchronized boolean count(Recorder calls, boolean force) {
    for (; !uncounted.isEmpty(); uncounted.remove()) {
      long run = uncounted.element();
      long startUs = history.nowUs();
      try {
        Ledger ledger = JavaDriver.await(admin.ledger(run));
        if (ledger.held() > 0 && !force) {
          return false;
        }
        history.add(new Entry.Count(history.since(startUs), run, ledger));
        calls.scan(new Event(run, 0), new Event(run, -1));
      } catch (ClientDriver.Refused notNow) {
        return false;
      }
    }
    return true;
  }
}
