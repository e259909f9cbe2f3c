package org.evbuf.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves kept and quarantined events from the buffer into HDF5 files. An event is deleted only once
 * the file of each of its streams is durable, so a failure at any point can repeat an event but
 * never lose one.
 */
public final class Archiver {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

  private static final long LONGEST_SLEEP_MS = 100;

  /** A claim takes from one node, which in a large cluster has an event or two at a time. */
  private static final int MOST_CALLS = 16;

  /** About one reply's worth of ordinary events. The client asks for fewer on a slow link. */
  private static final int MOST_EVENTS = 48;

  /** After a failure, so that a full disk leaves the events to other archivers. */
  private static final long PAUSE_MS = 2_000;

  /** Files have stopped filling if no event has come for so long. */
  private static final long QUIET_MS = 1_000;

  /**
   * What an archiver has done.
   *
   * @param events one in several streams counts in each, as do its bytes
   * @param bytes payload
   * @param failedFiles whose events went back to the buffer
   */
  public record Totals(long files, long events, long bytes, long failedFiles) {
    Totals plusFile(long fileEvents, long fileBytes) {
      return new Totals(files + 1, events + fileEvents, bytes + fileBytes, failedFiles);
    }

    Totals plusFailure() {
      return new Totals(files, events, bytes, failedFiles + 1);
    }
  }

  /** Which events share a file. */
  private record Place(Batch.Key stream, Optional<BlockFiles.Block> block) {}

  private final EvbufClient client;
  private final BlockFiles files;
  private final ArchiveOptions options;
  private final ClaimOptions claimOptions;
  private final FileCounts counts = new FileCounts();
  private final BatchWriter writer;
  private final BatchWriter giantsWriter;
  private final Giants giants;
  private final EventReader reader;
  private final Map<Place, Batch> batches = new HashMap<>();
  private final List<CompletableFuture<List<Claim>>> claiming = new ArrayList<>();
  private final Semaphore answered = new Semaphore(0);
  private long pausedUntilMs = nowMs();
  private long failuresSeen;

  /** The streams that claims pass over, so that a slow one holds no other up. */
  private List<Runs.Stream> shunned = List.of();

  /** Until fragments come with a claim, and again once one fails, it makes a lone small claim. */
  private boolean flowing;

  /** Since an event came, or the busy signal was asked for. */
  private long quietSinceMs = nowMs();

  private CompletableFuture<Boolean> full = CompletableFuture.completedFuture(false);
  private @Nullable EvbufException refusal;
  private volatile boolean stopping;

  /**
   * Makes an archiver on a client of the archiver's role, which the caller closes.
   *
   * @throws IOException if the folder isn't {@linkplain Marking marked}, or can't be written to
   */
  public Archiver(EvbufClient client, ArchiveOptions options) throws IOException {
    this(client, options, OpenFolder::force);
  }

  Archiver(EvbufClient client, ArchiveOptions options, ArchiveFolder.Sync sync) throws IOException {
    this.client = client;
    this.options = options.within(Runtime.getRuntime().maxMemory());
    if (this.options.fileBytes() < options.fileBytes()) {
      LOG.info("Files will have up to {} MiB, to fit the heap", this.options.fileBytes() >> 20);
    }
    ClaimOptions usual = ClaimOptions.of(Queue.KEPT);
    // An event waits for the file before its own too.
    claimOptions =
        usual
            .withLongestHold(usual.longestHold().plus(options.shipTime().multipliedBy(2)))
            .withLease(Duration.ofMillis(options.leaseMs()));
    ArchiveFolder folder = new ArchiveFolder(options.out(), sync);
    options.shipper().ifPresent(folder::shipWith);
    files = new BlockFiles(client.admin(), folder);
    StoredStreams stored = new StoredStreams();
    writer =
        new BatchWriter(
            files, stored, counts, options, this.options.fileBytes(), answered::release);
    giantsWriter = new BatchWriter(files, stored, counts, options, 0, answered::release);
    giants = new Giants(giantsWriter);
    reader = new EventReader(client, answered::release, this::take);
  }

  /**
   * Archives until {@link #stop}, then writes what it holds. It outlasts a full disk and a cluster
   * that is down. Call it once.
   *
   * @throws EvbufException if the cluster denies its claims, or has been replaced by another, whose
   *     runs may have the same numbers and so don't belong in the same folder
   */
  public Totals run() throws InterruptedException {
    try (files;
        writer;
        giants;
        reader) {
      files.start();
      try {
        while (!stopping) {
          claimMore();
          if (answered.tryAcquire(LONGEST_SLEEP_MS, TimeUnit.MILLISECONDS)) {
            answered.drainPermits();
          }
          takeAnswered();
          // No file will fill during a pause. So write the open ones now, and the events of any
          // that fails go back at once.
          writeDue(nowMs() < pausedUntilMs || holdsBufferUp() ? Long.MAX_VALUE : nowMs());
        }
      } finally {
        claiming.forEach(call -> call.cancel(false));
      }
      takeAnswered();
      writeDue(Long.MAX_VALUE);
    }
    if (refusal != null) {
      throw refusal;
    }
    return totals();
  }

  /** Makes {@link #run} finish. Any thread may call it. */
  public void stop() {
    stopping = true;
    answered.release();
  }

  /** Any thread may call it. */
  public Totals totals() {
    return counts.totals();
  }

  /**
   * Whether a stream's last file or a manifest could not be written, or hangs. Any thread may call
   * it.
   */
  public boolean failing() {
    return counts.failing() || writer.hung() || giantsWriter.hung() || files.failing();
  }

  private void claimMore() {
    long failures = counts.diskFailures();
    if (writer.hangs() || giantsWriter.hangs() || failures > failuresSeen) {
      failuresSeen = failures;
      pausedUntilMs = nowMs() + PAUSE_MS;
      claiming.forEach(call -> call.cancel(false));
    }
    List<Runs.Stream> behind =
        Stream.concat(writer.streamsBehind(), giants.streamsBehind())
            .distinct()
            .map(key -> new Runs.Stream(key.run(), key.stream()))
            .toList();
    // A call that waits goes by the older list, and would take a hung file's events again.
    if (!Set.copyOf(behind).equals(Set.copyOf(shunned))) {
      claiming.forEach(call -> call.cancel(false));
    }
    shunned = behind;
    while (claiming.size() < (flowing ? MOST_CALLS : 1)
        && nowMs() >= pausedUntilMs
        && !reader.isBehind()
        && shunned.size() <= Runs.MAX_STREAMS) {
      CompletableFuture<List<Claim>> call =
          client.claim(
              claimOptions
                  .withRuns(options.runs().shunning(shunned))
                  .withMax(flowing ? MOST_EVENTS : MOST_EVENTS / 4));
      claiming.add(call);
      var unused = call.whenComplete((done, failure) -> answered.release());
    }
  }

  private void takeAnswered() {
    files.forgetRuns();
    for (var calls = claiming.iterator(); calls.hasNext(); ) {
      CompletableFuture<List<Claim>> call = calls.next();
      if (call.isDone()) {
        calls.remove();
        claimsOf(call).forEach(reader::add);
      }
    }
    reader.advance();
  }

  private List<Claim> claimsOf(CompletableFuture<List<Claim>> call) {
    try {
      List<Claim> claims = call.isCancelled() ? List.of() : call.join();
      flowing |= claims.stream().anyMatch(claim -> claim.grant().inline());
      return claims;
    } catch (CompletionException wrapped) {
      flowing = false;
      EvbufException failure = EvbufException.of(wrapped);
      if (failure.answer().refusesClient() || failure.answer() == Answer.INVALID) {
        // The events in hand are written first: a replaced cluster has no other copy of them.
        refusal = failure;
        stop();
      } else if (claiming.isEmpty() && nowMs() >= pausedUntilMs) {
        // Beside other calls, it may only have found the link full of their replies.
        LOG.warn("Can't claim events, and will try again: {}", failure.getMessage());
        pausedUntilMs = nowMs() + PAUSE_MS;
      }
      return List.of();
    }
  }

  private void take(Event event) {
    quietSinceMs = nowMs();
    Claim claim = event.claim();
    Optional<BlockFiles.Block> block;
    try {
      block = files.blockOf(claim.grant());
      event.setDescription(files.descriptionOf(claim.grant()));
    } catch (CompletionException failure) {
      LOG.warn("Can't look run {} up, and will try again: {}", claim.run(), failure.getMessage());
      writer.track(claim.giveBack());
      return;
    }
    if (claim.grant().quarantined()) {
      LOG.warn(
          "Event {} of run {} is quarantined; the workers {} failed on it",
          Long.toUnsignedString(claim.event()),
          claim.run(),
          claim.grant().failedWorkers());
    }
    event.setBlock(block);
    if (event.isGiant()) {
      giants.add(event, nowMs() + options.fileMs());
      return;
    }
    for (Batch.Key key : event.files()) {
      batches
          .computeIfAbsent(
              new Place(key, block), absent -> new Batch(key, nowMs() + options.fileMs()))
          .add(event);
    }
    // One limit for all streams together bounds the memory, however many there are.
    while (batches.values().stream().mapToLong(Batch::weightBytes).sum() >= mostBytes()) {
      batches.values().stream()
          .max(Comparator.comparingLong(Batch::weightBytes))
          .ifPresent(this::write);
    }
  }

  private long mostBytes() {
    return Math.max(1, Math.min(options.fileBytes(), writer.roomBytes()));
  }

  /** A full buffer may have room for no further event until those in hand are deleted. */
  private boolean holdsBufferUp() {
    if (full.getNow(false)) {
      full = CompletableFuture.completedFuture(false);
      return true;
    }
    boolean holdsEvents = !batches.isEmpty() || !giants.isEmpty();
    if (holdsEvents && full.isDone() && nowMs() - quietSinceMs >= QUIET_MS) {
      quietSinceMs = nowMs();
      full =
          batches.keySet().stream()
              .map(place -> place.stream().run())
              .distinct()
              .map(run -> lacksRoom(client.busy(run)))
              .reduce(lacksRoom(client.busy()), (a, b) -> a.thenCombine(b, Boolean::logicalOr));
    }
    return false;
  }

  private static CompletableFuture<Boolean> lacksRoom(CompletableFuture<BusySignal> asked) {
    return asked
        .thenApply(BusySignal::cause)
        .handle(
            (cause, failure) -> cause == BusySignal.Cause.FULL || cause == BusySignal.Cause.SHARE);
  }

  private void writeDue(long byMs) {
    batches.values().stream().filter(batch -> batch.dueMs() <= byMs).toList().forEach(this::write);
    // A giant may keep the disk for minutes, so the events that wait go first, due or not.
    giants.advance(byMs, () -> List.copyOf(batches.values()).forEach(this::write));
  }

  private void write(Batch batch) {
    batches.values().remove(batch);
    writer.write(batch);
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
