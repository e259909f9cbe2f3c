package org.evbuf.bench.farm;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.workload.BenchException;

/**
 * The load's machines that still take part, and how fast each is. They are test equipment, so a few
 * may be left out. Any thread may use it.
 */
final class Loads {
  private final int planned;
  private final Consumer<String> notes;
  private final List<Machine> machines = new ArrayList<>();
  private final Map<Machine, Long> speeds = new HashMap<>();

  Loads(int planned, Consumer<String> notes) {
    this.planned = planned;
    this.notes = notes;
  }

  synchronized void add(Machine machine) {
    machines.add(machine);
    machines.sort((one, other) -> one.number - other.number);
  }

  /** In the order of their shares. */
  synchronized List<Machine> machines() {
    return List.copyOf(machines);
  }

  /** Returns whether enough are left. */
  synchronized boolean leaveOut(Machine machine, String reason) {
    if (machines.remove(machine) && enough()) {
      notes.accept("The run goes on without a machine, as " + reason + ".");
    }
    return enough();
  }

  synchronized boolean enough() {
    return Preflight.canSpare(planned - machines.size(), planned);
  }

  /**
   * The answers of those that don't fail. Those that do are left out from then on.
   *
   * @throws BenchException if too few are left
   */
  <T extends Signal> Map<Machine, T> askAll(
      List<Machine> asked, Function<Machine, CompletableFuture<T>> call)
      throws InterruptedException {
    List<CompletableFuture<T>> calls = asked.stream().map(call).toList();
    Map<Machine, T> answers = new LinkedHashMap<>();
    for (int each = 0; each < asked.size(); each++) {
      try {
        answers.put(asked.get(each), Machine.await(calls.get(each)));
      } catch (BenchException e) {
        Machine machine = asked.get(each);
        String reason =
            e.getCause() != null && e.getCause().getCause() instanceof TimeoutException
                ? machine.name + " gave no answer in time"
                : String.valueOf(e.getMessage());
        if (!leaveOut(machine, reason)) {
          throw new BenchException(reason, e);
        }
      }
    }
    return answers;
  }

  synchronized void onTested(Machine machine, long speed) {
    speeds.put(machine, speed);
  }

  /**
   * Goes by a step from now on, since a host's favour changes. A machine that left no samples
   * counts as half as fast as the slowest that did.
   */
  synchronized void onPlayed(List<Machine> played, List<ShareRecord> records) {
    Map<Machine, Long> measured = new HashMap<>();
    for (ShareRecord record : records) {
      Preflight.speedIn(record.usage().samples())
          .ifPresent(speed -> measured.put(played.get(record.share().index()), speed));
    }
    measured.values().stream()
        .min(Long::compare)
        .ifPresent(
            slowest ->
                played.forEach(each -> speeds.put(each, measured.getOrDefault(each, slowest / 2))));
  }

  /** What the shares of these machines go by. */
  synchronized List<Integer> speedsOf(List<Machine> some, int nodes) {
    return Preflight.speeds(
        some.stream().map(machine -> speeds.getOrDefault(machine, 1L)).toList(), nodes);
  }
}
