package org.evbuf.audit.clients;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.History;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Offer;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Queue;

/** All the clients, a thread each. Every other one of each kind goes through the gateway. */
public final class Load implements AutoCloseable {
  public static final Duration DEADLINE = Duration.ofSeconds(1);
  public static final int UNDECODABLE_EVERY = 16;

  private static final int IDLE_POLL_MS = 50;
  private static final Duration FLOOD_DEADLINE = Duration.ofSeconds(3);
  private static final int HELD_LEASE_MS = 3000;
  private static final int HOLD_MS = 3 * HELD_LEASE_MS;
  private static final long CYCLE_US = 8_000_000;
  private static final long QUICK_REST_US = 6_000_000;
  private static final long LOOP_US = 30_000_000;

  private final Endpoints endpoints;
  private final History history;
  private final SplittableRandom random;
  private final List<EvbufClient> clients = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final EventSource eventSource = new EventSource();
  private final Recorder ownCalls;
  private final Readout ownReadout;
  private final Operator operator;
  private final EvbufClient flooder;
  private final List<ClientDriver> drivers = new ArrayList<>();
  private final Map<Traffic, Long> trafficSinceUs = new ConcurrentHashMap<>();
  private final AtomicLong savedInBursts = new AtomicLong();
  private volatile boolean paused;
  private volatile boolean running = true;
  private volatile boolean takingData = true;
  private volatile Farm farm = Farm.RUNNING;

  public Load(Endpoints endpoints, History history, long seed) {
    this.endpoints = endpoints;
    this.history = history;
    random = new SplittableRandom(seed);
    for (int i = 0; i < 3; i++) {
      clients.add(EvbufClient.connect(endpoints.nodes().withDeadline(DEADLINE)));
    }
    ownCalls =
        new Recorder(
            new JavaDriver(clients.get(2), 0, Duration.ZERO, endpoints.lastRun()), history);
    flooder = EvbufClient.connect(endpoints.nodes().withDeadline(FLOOD_DEADLINE));
    clients.add(flooder);
    ownReadout = new Readout(ownCalls, eventSource, random.split());
    operator = new Operator(clients.get(0).admin(), history, eventSource, random.split());
  }

  public void useStandIns() {
    operator.useStandIns();
  }

  /** How many of the claimed events were not in their homes. */
  public long eventsAtStandIns() {
    return operator.eventsAtStandIns();
  }

  public boolean openFirstRun() {
    return operator.openNext();
  }

  /** Starts the clients. Beside slow workers the quick ones mostly rest, which builds a backlog. */
  public void start(boolean slowWorkers) {
    BooleanSupplier always = () -> true;
    BooleanSupplier resting =
        () -> slowWorkers && takingData && history.nowUs() % CYCLE_US < QUICK_REST_US;
    BooleanSupplier quick = () -> farm == Farm.RUNNING && !resting.getAsBoolean();
    BooleanSupplier archiving = () -> farm == Farm.SLOW || quick.getAsBoolean();
    spawn("readout", 4, 100, () -> takingData, calls -> readout(calls)::step);
    // These read through the client or gateway that has the retry, which may be newly started.
    spawn("retrier", 4, 40, always, calls -> retrier(calls, driver(threads.size()))::step);
    spawn("filter", 12, 5, quick, calls -> worker(calls, Queue.READY)::step);
    spawn("archiver", 4, 5, archiving, calls -> worker(calls, Queue.KEPT)::step);
    spawn("reader", 4, 50, always, this::reader);
    spawn("operator", 2, 1000, () -> takingData, calls -> () -> operator.step(calls));
    spawn("taker", 2, 80, () -> takingData, calls -> operator::takeBack);
    spawn("lone filter", 1, 50, () -> farm == Farm.SLOW, calls -> worker(calls, Queue.READY)::step);
    if (slowWorkers) {
      BooleanSupplier slow = () -> farm == Farm.RUNNING && takingData;
      spawn("slow filter", 64, 1, slow, calls -> slowWorker(calls, Queue.READY)::step);
      spawn("slow archiver", 6, 1, slow, calls -> slowWorker(calls, Queue.KEPT)::step);
    }
    startExtraTraffic();
  }

  /** Adds filters that run one worker loop after another, each for half a minute. */
  public void startWorkerLoops() {
    BooleanSupplier active = () -> running && !paused && farm == Farm.RUNNING;
    spawn("worker loop", 4, 0, active, calls -> () -> runLoop(active));
  }

  private void runLoop(BooleanSupplier active) {
    try (EvbufClient client = EvbufClient.connect(endpoints.nodes())) {
      RecordedLoop loop = new RecordedLoop(client, history, eventSource);
      long endUs = history.nowUs() + LOOP_US;
      while (active.getAsBoolean() && history.nowUs() < endUs) {
        LockSupport.parkNanos(IDLE_POLL_MS * 1_000_000L);
      }
      loop.stop();
    }
  }

  private void startExtraTraffic() {
    spawn("flooder", 24, 20, on(Traffic.FLOOD), this::floodDoor, this::flooder);
    // These read through an idle client, as the flooded one may be too busy to show an owner.
    spawn(
        "flood retrier",
        8,
        40,
        on(Traffic.FLOOD),
        this::floodDoor,
        calls -> retrier(calls, ownCalls.driver())::step);
    spawn("trickler", 24, 50, on(Traffic.TRICKLE), calls -> readout(calls)::trickle);
    spawn("burster", 12, 0, on(Traffic.BURST), this::burster);
    spawn("top-up", 8, 100, on(Traffic.TOP_UP), this::floodDoor, this::flooder);
    spawn("churner", 8, 20, on(Traffic.CHURN), calls -> readout(calls)::churn);
    spawn("churn filter", 64, 0, on(Traffic.CHURN), calls -> worker(calls, Queue.READY)::churn);
    spawn("churn archiver", 12, 0, on(Traffic.CHURN), calls -> worker(calls, Queue.KEPT)::churn);
  }

  /** A client that has yet to dial any node. The caller closes it. */
  public EvbufClient newcomer() {
    return EvbufClient.connect(endpoints.nodes().withDeadline(DEADLINE));
  }

  /** Whether the gateway serves a read. Without it, half of all calls would be merely in doubt. */
  public boolean probeGateway() {
    Event event = eventSource.take(0);
    try (ClientDriver driver = new GatewayDriver(endpoints)) {
      return new Recorder(driver, history).scan(event, event) == Answer.OK;
    }
  }

  /** Whether the client finds every owner of the current run. */
  public boolean prepare(EvbufClient client) {
    long run = currentRun();
    return Recorder.answerOf(() -> JavaDriver.await(client.prepare(run))) == Answer.OK;
  }

  public long currentRun() {
    return eventSource.take(0).run();
  }

  /** Starts or stops the traffic, and says whether it was on. */
  public boolean set(Traffic traffic, boolean on) {
    if (on) {
      return trafficSinceUs.putIfAbsent(traffic, history.nowUs()) != null;
    }
    Long sinceUs = trafficSinceUs.remove(traffic);
    if (sinceUs != null && (traffic == Traffic.FLOOD || traffic == Traffic.CHURN)) {
      // The last puts are still under way.
      long endUs = history.nowUs() + FLOOD_DEADLINE.toMillis() * 1000;
      history.add(new Entry.Overload(new Interval(sinceUs, endUs)));
    }
    return sinceUs != null;
  }

  /** While paused, no client begins a call unless it is asked to. */
  public void setPaused(boolean on) {
    paused = on;
  }

  /** How many fragments all bursts so far have saved. */
  public long savedInBursts() {
    return savedInBursts.get();
  }

  /** Claims with the client that floods, which must renew in time. False if it got nothing. */
  public boolean floodAndHold() {
    Recorder calls =
        new Recorder(
            new JavaDriver(flooder, 0, Duration.ofMinutes(1), endpoints.lastRun()), history);
    int validMs = HOLD_MS + (int) FLOOD_DEADLINE.toMillis();
    List<Offer> offers = calls.claim(Queue.READY, 16, HELD_LEASE_MS, validMs);
    if (!offers.isEmpty()) {
      boolean was = set(Traffic.FLOOD, true);
      Executor later = CompletableFuture.delayedExecutor(HOLD_MS, TimeUnit.MILLISECONDS);
      Runnable finish = () -> offers.forEach(offer -> calls.act(Action.Kind.DELETE, offer));
      CompletableFuture.runAsync(finish, later).join();
      set(Traffic.FLOOD, was);
    }
    return !offers.isEmpty();
  }

  public void putHalfBuilt(int events) {
    ownReadout.putHalfBuilt(events);
  }

  /** Puts most of some events with far-apart numbers. What it returns puts them all. */
  public Runnable putSparse() {
    return ownReadout.putSparse();
  }

  /** Puts tiny events, of which every filter will release one in {@link #UNDECODABLE_EVERY}. */
  public void putSomeUndecodable(int events) {
    ownReadout.putSomeUndecodable(events, UNDECODABLE_EVERY);
  }

  /** Closes the runs up to this one, with a later one open, and says whether that worked. */
  public boolean closeThrough(long run) {
    return operator.closeThrough(run, ownCalls);
  }

  /** Gives up a closed run, and says whether that was acknowledged. */
  public boolean discard(long run) {
    return operator.discard(run);
  }

  /** Whether the busy signal can be read, and has such a cause. */
  public boolean signals(Predicate<BusySignal.Cause> cause) {
    try {
      return cause.test(JavaDriver.await(clients.get(1).busy()).cause());
    } catch (ClientDriver.Refused unreadable) {
      return false;
    }
  }

  /** How many events the runs up to this one hold, or the greatest number if a group is silent. */
  public long heldThrough(long lastRun) {
    return operator.heldThrough(lastRun);
  }

  /** Puts new fragments that reach every group. Returns them, or none unless all were saved. */
  public List<PlannedFragment> saveInEveryGroup(int groups) {
    return ownReadout.saveInEveryGroup(groups);
  }

  /** Reads what {@link #saveInEveryGroup} returned, and puts other values for its keys. */
  public void readAndContradict(List<PlannedFragment> pieces) {
    ownReadout.readAndContradict(pieces);
  }

  /** Whether every one of so many groups saves a new fragment and serves a read. */
  public boolean probe(int groups) {
    return ownReadout.probe(groups);
  }

  /** Puts a few megabytes, and says whether any was refused for lack of space. */
  public boolean flood(boolean halfBuilt) {
    return ownReadout.flood(halfBuilt);
  }

  /** Completes some of the half-built floods. True once all are. */
  public boolean catchUp() {
    return ownReadout.catchUp();
  }

  /** Starts a run that nobody marks, times out or closes; says whether that worked. */
  public boolean sendOperatorAway() {
    return operator.leave();
  }

  /** The same, but its half-built events time out in a full buffer. */
  public boolean sendOperatorAwayFromRunWithFullAfter() {
    return operator.leaveRunWithFullAfter();
  }

  /** The same, for a run whose events take much memory to remember once they are deleted. */
  public boolean sendOperatorAwayFromWideRun(boolean defaultWindow) {
    return operator.leaveWideRun(defaultWindow);
  }

  public void recallOperator() {
    operator.comeBack();
  }

  public void setFarm(Farm pace) {
    farm = pace;
  }

  /** Stops new events and closes the runs. True once the workers have emptied the buffer. */
  public boolean drain() {
    takingData = false;
    return operator.closeAllBut(0, ownCalls) && operator.count(ownCalls, false);
  }

  @Override
  public void close() {
    List.of(Traffic.values()).forEach(traffic -> set(traffic, false));
    running = false;
    try {
      for (Thread thread : threads) {
        thread.join();
      }
      operator.count(ownCalls, true);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      drivers.forEach(ClientDriver::close);
      clients.forEach(EvbufClient::close);
    }
  }

  private Readout readout(Recorder calls) {
    return new Readout(calls, eventSource, random.split());
  }

  private BooleanSupplier on(Traffic traffic) {
    return () -> trafficSinceUs.containsKey(traffic);
  }

  private Retrier retrier(Recorder puts, ClientDriver reads) {
    drivers.add(reads);
    return new Retrier(puts, new Recorder(reads, history), eventSource, random.split());
  }

  private Runnable burster(Recorder calls) {
    Readout readout = readout(calls);
    return () -> savedInBursts.addAndGet(readout.burst());
  }

  private Runnable flooder(Recorder calls) {
    Readout readout = readout(calls);
    return () -> readout.flood(false);
  }

  private ClientDriver floodDoor(int number) {
    return number % 4 == 0
        ? new GatewayDriver(endpoints)
        : new JavaDriver(flooder, 0, Duration.ZERO, endpoints.lastRun());
  }

  private Worker worker(Recorder calls, Queue queue) {
    return new Worker(calls, eventSource, queue, random.split(), () -> takingData);
  }

  private SlowWorker slowWorker(Recorder calls, Queue queue) {
    return new SlowWorker(calls, eventSource, queue, random.split());
  }

  private Runnable reader(Recorder calls) {
    SplittableRandom own = random.split();
    return () ->
        eventSource
            .recall(own)
            .ifPresent(
                piece -> {
                  Event event = piece.key().event();
                  calls.get(piece.key());
                  calls.scan(event.plus(-own.nextInt(30)), event.plus(own.nextInt(30)));
                });
  }

  private ClientDriver driver(int number) {
    if (number % 2 == 1) {
      return new GatewayDriver(endpoints);
    }
    int client = number / 2 % 2;
    return new JavaDriver(
        clients.get(client), number + 1, Duration.ofSeconds(client), endpoints.lastRun());
  }

  private void spawn(
      String kind,
      int count,
      int pauseMs,
      BooleanSupplier active,
      Function<Recorder, Runnable> role) {
    spawn(kind, count, pauseMs, active, this::driver, role);
  }

  private void spawn(
      String kind,
      int count,
      int pauseMs,
      BooleanSupplier active,
      IntFunction<ClientDriver> doorOf,
      Function<Recorder, Runnable> role) {
    for (int i = 0; i < count; i++) {
      ClientDriver driver = doorOf.apply(threads.size());
      drivers.add(driver);
      Runnable step = role.apply(new Recorder(driver, history));
      Runnable loop =
          () -> {
            while (running) {
              boolean works = !paused && active.getAsBoolean();
              if (works) {
                step.run();
              }
              LockSupport.parkNanos((works ? pauseMs : IDLE_POLL_MS) * 1_000_000L);
            }
          };
      Thread thread = new Thread(loop, kind + i);
      thread.setUncaughtExceptionHandler(
          (failed, e) ->
              history.add(
                  new Entry.Stall(history.since(history.nowUs()), failed.getName() + ": " + e)));
      threads.add(thread);
      thread.start();
    }
  }
}
