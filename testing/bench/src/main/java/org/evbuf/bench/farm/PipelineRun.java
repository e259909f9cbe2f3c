package org.evbuf.bench.farm;

import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evbuf.bench.pipeline.Flowed;
import org.evbuf.bench.pipeline.PipelineLimit;
import org.evbuf.bench.pipeline.PipelineLoad;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.Share;
import org.evbuf.protocol.ClusterMap;

/** Takes the agents through the bare pipeline. Whatever goes wrong costs only its figure. */
final class PipelineRun {
  private static final Duration OPENING = Duration.ofSeconds(20);
  private static final Duration ANSWERING = Duration.ofSeconds(3);

  /** A step lasts this part of the pipeline's time. */
  private static final int STEPS_IN_ITS_TIME = 15;

  /** Its first rate, over the first step's mean. That of a burst is higher still. */
  private static final double FIRST_FACTOR = 1.25;

  private final Farm farm;
  private final Plan plan;
  private final Consumer<String> notes;
  private final long lengthMs;
  private List<Machine> nodes;
  private List<Machine> loads;

  PipelineRun(Farm farm, List<Machine> nodes, List<Machine> loads, Consumer<String> notes) {
    this.farm = farm;
    this.nodes = nodes;
    this.loads = loads;
    this.notes = notes;
    plan = new Plan(farm.workload());
    lengthMs = farm.pipeline().toMillis() / STEPS_IN_ITS_TIME;
  }

  /**
   * Opens the links and has the code compiled at a low rate, which the nodes' warm-up can bear.
   * Then it awaits that, and searches.
   */
  PipelineLimit run(List<Integer> speeds, Runnable awaitIdleNodes) {
    List<Machine> all = Stream.concat(nodes.stream(), loads.stream()).toList();
    PipelineLimit limit = PipelineLimit.UNTRIED;
    try {
      open(speeds);
      double least = PipelineLoad.leastEventsPerS(lengthMs);
      double rate = Math.max(least, FIRST_FACTOR * plan.eventsPerS());
      step(rate / 4);
      awaitIdleNodes.run();
      long lastStartNanos = System.nanoTime() + farm.pipeline().minusMillis(lengthMs).toNanos();
      OptionalDouble next = OptionalDouble.of(rate);
      while (next.orElse(0) >= least && System.nanoTime() - lastStartNanos < 0) {
        PipelineLimit.Step step = step(next.getAsDouble());
        notes.accept(step.line());
        limit = limit.with(step);
        next = limit.after(next.getAsDouble());
      }
    } catch (RuntimeException e) {
      notes.accept("The bare pipeline has failed, and the run goes on: " + e.getMessage());
    }
    ask(all, unused -> new Signal.ClosePipeline(), Signal.Done.class, ANSWERING);
    return limit;
  }

  private void open(List<Integer> speeds) {
    List<Integer> numbers = nodes.stream().map(node -> node.number).toList();
    if (numbers.size() < ClusterMap.Shape.DEFAULT_REPLICAS) {
      throw new IllegalStateException("it has too few nodes for three replicas");
    }
    List<Signal.Done> listening =
        ask(nodes, unused -> new Signal.StartPipeline(), Signal.Done.class, OPENING);
    List<Integer> ready = listening.stream().map(done -> (int) done.value()).toList();
    if (!Preflight.canSpare(numbers.size() - ready.size(), numbers.size())) {
      throw new IllegalStateException("only " + ready.size() + " nodes could start it");
    }
    nodes = nodes.stream().filter(node -> ready.contains(node.number)).toList();
    List<Machine> all = Stream.concat(nodes.stream(), loads.stream()).toList();
    int connected =
        ask(
                all,
                machine ->
                    new Signal.ConnectPipeline(
                        ready,
                        machine.node ? Share.WHOLE : new Share(loads.indexOf(machine), speeds)),
                Signal.Done.class,
                OPENING)
            .size();
    notes.accept(
        "The bare pipeline has %d nodes, and %d of its %d machines have all their links."
            .formatted(nodes.size(), connected, all.size()));
  }

  private PipelineLimit.Step step(double eventsPerS) {
    long waitMs = farm.workload().readoutMemoryMs();
    loads = loads.stream().filter(load -> !load.gone.isDone()).toList();
    List<Flowed> flows =
        ask(
                loads,
                unused -> new Signal.Flow(eventsPerS, lengthMs, waitMs),
                Signal.Flows.class,
                ANSWERING.plusMillis(lengthMs + waitMs))
            .stream()
            .flatMap(answer -> answer.flows().stream())
            .toList();
    if (flows.isEmpty()) {
      throw new IllegalStateException("no machine of the load answered");
    }
    return PipelineLimit.Step.of(flows, PipelineLoad.eventBytes(plan), lengthMs, waitMs);
  }

  /** The answers that came in time. */
  private static <T extends Signal> List<T> ask(
      List<Machine> machines,
      Function<Machine, Signal> signal,
      Class<T> answer,
      Duration patience) {
    List<CompletableFuture<T>> calls =
        machines.stream()
            .map(
                machine ->
                    machine
                        .call(signal.apply(machine), answer)
                        .orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS))
            .toList();
    return calls.stream()
        .flatMap(call -> call.thenApply(Stream::of).exceptionally(none -> Stream.empty()).join())
        .toList();
  }
}
