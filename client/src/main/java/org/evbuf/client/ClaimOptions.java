package org.evbuf.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.ClientName;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Selection;

/**
 * What a claim asks for. Values past their limits fail the claim with {@code INVALID}.
 *
 * @param max the most events to take, 1 to 256
 * @param lease 100 ms to an hour
 * @param maxWait how long to wait if nothing is ready; even with none, every node is asked
 * @param selection the fragments to send along
 * @param longestHold the client renews the lease until the claim is ended or this long has passed,
 *     so that a hung filter can't keep an event for ever; zero leaves renewal to the caller
 * @param worker tells workers that share a client apart; 0 is the client's own random identity
 * @param name of that worker in the status; if empty, the client's
 * @param runs the runs to take events of, or nothing for any
 */
public record ClaimOptions(
    Queue queue,
    int max,
    Duration lease,
    Duration maxWait,
    Selection selection,
    Duration longestHold,
    long worker,
    String name,
    Optional<Runs> runs) {

  public ClaimOptions {
    name = ClientName.of(name);
    if (queue == Queue.KEPT && !runs.orElse(Runs.ALL).stage().isEmpty()) {
      throw new IllegalArgumentException("a claim takes kept events or a filter stage's, not both");
    }
  }

  /** One whole event, a wait of 5 s, and a lease of 30 s that is renewed for up to 10 minutes. */
  public static ClaimOptions of(Queue queue) {
    return new ClaimOptions(
        queue,
        1,
        Duration.ofSeconds(30),
        Duration.ofSeconds(5),
        Selection.ALL,
        Duration.ofMinutes(10),
        0,
        "",
        Optional.empty());
  }

  public ClaimOptions withQueue(Queue queue) {
    return new ClaimOptions(queue, max, lease, maxWait, selection, longestHold, worker, name, runs);
  }

  public ClaimOptions withMax(int max) {
    return new ClaimOptions(queue, max, lease, maxWait, selection, longestHold, worker, name, runs);
  }

  public ClaimOptions withLease(Duration lease) {
    return new ClaimOptions(queue, max, lease, maxWait, selection, longestHold, worker, name, runs);
  }

  public ClaimOptions withWait(Duration maxWait) {
    return new ClaimOptions(queue, max, lease, maxWait, selection, longestHold, worker, name, runs);
  }

  public ClaimOptions withSelection(Selection selection) {
    return new ClaimOptions(queue, max, lease, maxWait, selection, longestHold, worker, name, runs);
  }

  public ClaimOptions withLongestHold(Duration longestHold) {
    return new ClaimOptions(queue, max, lease, maxWait, selection, longestHold, worker, name, runs);
  }

  public ClaimOptions withManualRenewal() {
    return withLongestHold(Duration.ZERO);
  }

  public ClaimOptions withWorker(long worker) {
    return new ClaimOptions(queue, max, lease, maxWait, selection, longestHold, worker, name, runs);
  }

  public ClaimOptions withName(String name) {
    return new ClaimOptions(queue, max, lease, maxWait, selection, longestHold, worker, name, runs);
  }

  /** Takes only this run's events. */
  public ClaimOptions withRun(long run) {
    return withRuns(run, run);
  }

  /** Takes only the events of these runs, both ends included. They need not be open yet. */
  public ClaimOptions withRuns(long first, long last) {
    return withRuns(runs.orElse(Runs.ALL).withNumbers(first, last));
  }

  /**
   * Takes the events of this filter stage, in the runs that have it, and not those of the first.
   */
  public ClaimOptions withStage(String stage) {
    return stage.isEmpty() && runs.isEmpty()
        ? this
        : withRuns(runs.orElse(Runs.ALL).withStage(stage));
  }

  /** Takes only the events of these trigger types, in the runs that have them. None is any. */
  public ClaimOptions withTypes(List<String> types) {
    return types.isEmpty() && runs.isEmpty()
        ? this
        : withRuns(runs.orElse(Runs.ALL).withTypes(types));
  }

  /**
   * Takes only what it includes: from the kept queue, only the events of the streams that it names,
   * if any.
   */
  public ClaimOptions withRuns(Runs only) {
    return new ClaimOptions(
        queue, max, lease, maxWait, selection, longestHold, worker, name, Optional.of(only));
  }
}
