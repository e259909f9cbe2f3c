package org.evbuf.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.SlowPut;

/**
 * A readout's, worker's or operator's connection to a cluster. It routes, batches and retries.
 *
 * <p>Any thread may call it, and no call blocks. Every call ends by its deadline. Puts and actions
 * on claims end in a value that holds the answer; any other call that can't be done fails with an
 * {@link EvbufException}. Futures complete on the client's thread, so don't block in their
 * callbacks. Event numbers are unsigned, and spans include both ends.
 */
public interface EvbufClient extends AutoCloseable {
  /** Connects with the default options to {@code host:port[,host:port...]}. */
  static EvbufClient connect(String seeds) {
    return connect(ClientOptions.of(seeds));
  }

  /**
   * Returns at once, with a client that has a thread of its own and dials when first used. {@link
   * ClientThreads} makes clients that share threads.
   */
  static EvbufClient connect(ClientOptions options) {
    return ClientThreads.connectAlone(options);
  }

  /**
   * Fetches the run's record and finds the owners of its groups, so that the first burst waits for
   * neither. Optional, and meant for readouts: it connects to every node that has a share.
   */
  CompletableFuture<Void> prepare(long run);

  /** Saves a fragment. Leave {@code value} unchanged until the result is in. */
  default CompletableFuture<PutResult> put(long run, long event, int subdetector, byte[] value) {
    return put(run, event, subdetector, "", value);
  }

  /**
   * The same in a run with trigger types. It gets {@code INVALID} if the type lacks the
   * subdetector, and {@code WRONG_TYPE} if the event has begun with another.
   *
   * @param type the event's, or empty in a run without types
   */
  default CompletableFuture<PutResult> put(
      long run, long event, int subdetector, String type, byte[] value) {
    CompletableFuture<PutResult> result = new CompletableFuture<>();
    put(run, event, subdetector, type, value, new ExitHook.Completion(result));
    return result;
  }

  /**
   * The same put without a future. {@code onResult} is called once: on the client's thread, or on
   * the caller's if the put is refused before it is queued. While the JVM ends, another thread may
   * stand in for the client's.
   */
  void put(
      long run,
      long event,
      int subdetector,
      String type,
      byte[] value,
      Consumer<PutResult> onResult);

  /** The same in a run without types. */
  default void put(
      long run, long event, int subdetector, byte[] value, Consumer<PutResult> onResult) {
    put(run, event, subdetector, "", value, onResult);
  }

  /**
   * The put of a caller that has no room for the value, and so gives only its length and its {@link
   * org.evbuf.protocol.FragmentHasher hash}. A new fragment gets {@code FULL}. A retry gets {@code
   * UNKNOWN} unless these show a conflict, as only its bytes could prove it identical.
   */
  void putIfSaved(
      long run,
      long event,
      int subdetector,
      String type,
      int length,
      long hash,
      Consumer<PutResult> onResult);

  /** The same in a run without types. */
  default void putIfSaved(
      long run, long event, int subdetector, int length, long hash, Consumer<PutResult> onResult) {
    putIfSaved(run, event, subdetector, "", length, hash, onResult);
  }

  /**
   * Whether the trigger should pause, and how full the cluster is. Any role may ask, and as often
   * as it likes, since the client follows the signal while it is being asked. It fails with {@code
   * NO_MAJORITY} if no node has given the signal by the deadline.
   */
  CompletableFuture<BusySignal> busy();

  /**
   * As {@link #busy}, but ends only once the signal is up, or down, as wanted, or else after the
   * wait. Cancelling this very future gives up the wait.
   */
  CompletableFuture<BusySignal> awaitBusy(boolean wanted, Duration wait);

  /**
   * The signal for one run's trigger. It is up while the cluster's is, and while the run has nearly
   * used up its share of the buffer. It fails with {@code INVALID} if there is no such run.
   */
  default CompletableFuture<BusySignal> busy(long run) {
    return awaitBusy(run, true, Duration.ZERO);
  }

  /** As {@link #awaitBusy(boolean, Duration)}, for {@link #busy(long) a run's signal}. */
  CompletableFuture<BusySignal> awaitBusy(long run, boolean wanted, Duration wait);

  /** A fragment's bytes, or nothing if the key has no value. */
  CompletableFuture<Optional<byte[]>> get(long run, long event, int subdetector);

  /** Starts reading the selected subdetectors' fragments in a span of keys. */
  Scan scan(long run, Span span, Selection selection);

  /** Starts reading every fragment of the events {@code firstEvent} to {@code lastEvent}. */
  default Scan scan(long run, long firstEvent, long lastEvent) {
    return scan(run, Span.ofEvents(firstEvent, lastEvent), Selection.ALL);
  }

  /**
   * Claims events, nearly oldest first. It ends as soon as it has any, or with none once the wait
   * is over. It fails with {@code NO_MAJORITY} if no node answered. Cancelling this very future
   * gives up the wait, and no event is lost by it.
   */
  CompletableFuture<List<Claim>> claim(ClaimOptions options);

  /**
   * Claims one chosen event if it is waiting in the options' queue and has one of their types, even
   * if it is backing off. It doesn't wait, and the options' count and runs don't apply. After
   * {@code UNKNOWN} the event may be out of reach for one lease.
   */
  CompletableFuture<Optional<Claim>> claim(long run, long event, ClaimOptions options);

  /**
   * Reads up to {@code max} (64 at most) of the run's newest complete events, the highest number
   * first, without claiming them. Those that workers delete meanwhile are left out. It asks every
   * group of the run, so it is meant for a call or two a second.
   */
  default CompletableFuture<List<Sample>> sample(long run, int max, Selection selection) {
    return sample(run, max, selection, List.of());
  }

  /** The same among the events of these trigger types, which the run must have. */
  CompletableFuture<List<Sample>> sample(
      long run, int max, Selection selection, List<String> types);

  /**
   * Starts a worker whose handler and listener may block: each slot has a thread, and so has the
   * listener.
   */
  default WorkerLoop work(WorkOptions options, WorkerLoop.Handler handler) {
    return HandlerThreads.start(this, options, handler);
  }

  /** Starts a worker whose program asks for each event. Its listener has a thread of its own. */
  default Source source(WorkOptions options) {
    return new Source(this, options);
  }

  /**
   * Starts a worker whose handler returns at once, and gives its verdict later. Its listener runs
   * on the client's thread, and must not block either.
   */
  default WorkerLoop workAsync(WorkOptions options, WorkerLoop.AsyncHandler handler) {
    return workAsync(options, handler, Runnable::run);
  }

  /** The same for a listener that may block. Its thread must run the tasks in their order. */
  WorkerLoop workAsync(
      WorkOptions options, WorkerLoop.AsyncHandler handler, Consumer<Runnable> listenerThread);

  /**
   * Opens a loop for a worker in another process. The relay takes the listener's place.
   *
   * @param worker as in {@link ClaimOptions}
   * @param name likewise
   * @param patience how long a verdict is resent while the loop is stopping
   */
  RemoteLoop workRemotely(
      WorkOptions options, long worker, String name, Duration patience, RemoteLoop.Relay relay);

  /** Renews, releases, deletes or keeps by a bare token, as {@link Claim}'s methods do. */
  CompletableFuture<Outcome> act(Action action);

  /**
   * As {@link #act}, for a caller that doesn't wait for the answer. The action is gathered with
   * others for up to 0.25 s, which costs the cluster far less. Releases, deletes and keeps of one
   * claim take effect in the order of their calls.
   */
  CompletableFuture<Outcome> actGathered(Action action);

  /**
   * A keep with a result, as in {@link Claim#keep(List, byte[])}.
   *
   * @param gathered whether it goes as with {@link #actGathered}
   */
  CompletableFuture<Outcome> act(Action keep, byte[] result, boolean gathered);

  /** Reads by a bare token, as {@link Claim#read} does. */
  CompletableFuture<List<Fragment>> read(long run, long event, long token, Selection selection);

  /** As {@link #read}, but one page from a subdetector on, for events too large to hold. */
  CompletableFuture<FragmentPage> readPage(
      long run, long event, long token, Selection selection, int firstSubdetector);

  /**
   * The id of the cluster that this client stays with. Like any call, it has the client learn the
   * nodes, after which it can do without its seeds.
   */
  CompletableFuture<Long> clusterId();

  /** As {@link #clusterId}, but only once a node of that cluster has answered again. */
  CompletableFuture<Long> reachCluster();

  /** The calls of a program that puts for others. */
  Relay relay();

  /** Reads that ask the meter for the memory that they hold. */
  MeteredReads metered(MeteredReads.Meter meter);

  /** The calls of operators and monitors. */
  Admin admin();

  /**
   * Where the time went of this client's ten slowest messages of puts since the last call, as far
   * as they took 200 ms or more and are from the last 5 to 10 minutes.
   */
  CompletableFuture<List<SlowPut>> slowPuts();

  /**
   * Ends the calls in progress as if their deadlines had passed, stops renewing claims, and closes
   * the connections. Wait for your puts and actions first. It blocks for up to a second if refusals
   * have yet to reach their runs' summaries, and as long again for the ended puts' callbacks.
   */
  @Override
  void close();
}
