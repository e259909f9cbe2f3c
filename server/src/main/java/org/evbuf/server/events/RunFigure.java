package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Stages;

/**
 * Something that {@link ActiveRuns} adds up over a group's runs. Whatever changes one must call
 * {@link Run#onChange}.
 */
record RunFigure(int place, ToLongFunction<Run> value) {
  private static final List<RunFigure> ALL = new ArrayList<>();

  static final RunFigure HELD_EVENTS = add(run -> run.events.heldCount());
  static final RunFigure FILLING_EVENTS = add(run -> run.filling.size);
  static final RunFigure UNHELD_EVENTS = add(Run::unheldEvents);
  static final RunFigure PAYLOAD_BYTES = add(run -> run.payloadBytes);
  static final RunFigure KEPT_BYTES = add(run -> run.keptBytes);
  static final RunFigure FINISHED_BYTES = add(run -> run.isIdle() ? 0 : run.finishedBytes());
  static final RunFigure WITH_SHARE = add(run -> run.config().settings().hasShare() ? 1 : 0);
  static final RunFigure BUILT_BYTES =
      add(
          run ->
              (run.payloadBytes - run.fillingBytes)
                  * run.unheldEvents()
                  / Math.max(1, run.events.heldCount() - run.filling.size));

  /** What a claim that chooses nothing could take, apart from the events that are set aside. */
  static final RunFigure READY_EVENTS = add(run -> offered(run, Queue.READY));

  static final RunFigure KEPT_EVENTS = add(run -> offered(run, Queue.KEPT));
  static final RunFigure EVENTS_SET_ASIDE = add(run -> run.aside.size(0));

  /** By stage. */
  static final List<RunFigure> OWED_BYTES =
      IntStream.range(0, Stages.MOST_FILTERS)
          .mapToObj(stage -> add(run -> run.results.owedBytes(stage)))
          .toList();

  private static int offered(Run run, Queue queue) {
    int stage = run.stageFor(queue, "");
    return stage == Stages.NONE ? 0 : run.waiting.size(stage);
  }

  private static RunFigure add(ToLongFunction<Run> value) {
    RunFigure figure = new RunFigure(ALL.size(), value);
    ALL.add(figure);
    return figure;
  }

  static int count() {
    return ALL.size();
  }

  /** By place. */
  static long[] allOf(Run run) {
    return ALL.stream().mapToLong(figure -> figure.value.applyAsLong(run)).toArray();
  }
}
