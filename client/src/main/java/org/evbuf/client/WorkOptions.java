package org.evbuf.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Selection;

/**
 * What a {@link WorkerLoop} works on. The lease, selection, runs and longest hold are as in {@link
 * ClaimOptions}.
 *
 * @param slots the most events that are being handled at once
 */
public record WorkOptions(
    Queue queue,
    int slots,
    Duration lease,
    Selection selection,
    Duration longestHold,
    WorkerLoop.Listener listener,
    Optional<Runs> runs) {
  public WorkOptions {
    if (slots < 1) {
      throw new IllegalArgumentException("a worker needs a slot or more, not " + slots);
    }
  }

  /** With a claim's defaults, and a listener that logs failures. */
  public static WorkOptions of(Queue queue, int slots) {
    ClaimOptions claim = ClaimOptions.of(queue);
    return new WorkOptions(
        queue,
        slots,
        claim.lease(),
        claim.selection(),
        claim.longestHold(),
        new WorkerLoop.Listener() {},
        claim.runs());
  }

  public WorkOptions withLease(Duration lease) {
    return new WorkOptions(queue, slots, lease, selection, longestHold, listener, runs);
  }

  public WorkOptions withSelection(Selection selection) {
    return new WorkOptions(queue, slots, lease, selection, longestHold, listener, runs);
  }

  public WorkOptions withLongestHold(Duration longestHold) {
    return new WorkOptions(queue, slots, lease, selection, longestHold, listener, runs);
  }

  public WorkOptions withListener(WorkerLoop.Listener listener) {
    return new WorkOptions(queue, slots, lease, selection, longestHold, listener, runs);
  }

  /** Takes only this run's events. */
  public WorkOptions withRun(long run) {
    return withRuns(run, run);
  }

  /** Takes only the events of these runs, both ends included. They need not be open yet. */
  public WorkOptions withRuns(long first, long last) {
    return withRuns(runs.orElse(Runs.ALL).withNumbers(first, last));
  }

  private WorkOptions withRuns(Runs only) {
    return new WorkOptions(
        queue, slots, lease, selection, longestHold, listener, Optional.of(only));
  }

  /** See {@link ClaimOptions#withStage}. */
  public WorkOptions withStage(String stage) {
    return stage.isEmpty() && runs.isEmpty()
        ? this
        : withRuns(runs.orElse(Runs.ALL).withStage(stage));
  }

  /** See {@link ClaimOptions#withTypes}. */
  public WorkOptions withTypes(List<String> types) {
    return types.isEmpty() && runs.isEmpty()
        ? this
        : withRuns(runs.orElse(Runs.ALL).withTypes(types));
  }
}
