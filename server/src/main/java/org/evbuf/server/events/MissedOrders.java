package org.evbuf.server.events;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Incomplete;

/**
 * The changes to runs that a group has only in the map, after a salvage or a rollback. They may
 * have been acknowledged, so they must be in force before it serves. The map that names an heir has
 * them all.
 */
public final class MissedOrders {
  private MissedOrders() {}

  public static boolean exist(EventMachine machine, ClusterMap map, int group) {
    return machine.index.active.all().stream()
        .anyMatch(run -> newerConfig(run, map, group).isPresent());
  }

  /** Runs that the group doesn't know have no events there, and are learned as usual. */
  static List<Command> of(EventIndex index, ClusterMap map, int group) {
    return index.active.all().stream()
        .flatMap(
            run ->
                newerConfig(run, map, group).stream()
                    .flatMap(config -> toward(config, run, map.version())))
        .toList();
  }

  private static Optional<RunConfig> newerConfig(Run run, ClusterMap map, int group) {
    return map.run(run.number)
        .map(record -> RunConfig.of(map, record, group))
        .filter(config -> config.revision() > run.config().revision());
  }

  private static Stream<Command> toward(RunConfig config, Run run, long mapVersion) {
    if (config.leftOut().isEmpty()) {
      return Stream.of(new Command.Configure(config));
    }
    List<Long> completed = Timers.completeOnceShutOut(run, config, Integer.MAX_VALUE);
    return Stream.of(
        new Command.MarkEvents(run.number, completed, Incomplete.LEFT_OUT),
        new Command.RequireMap(mapVersion),
        new Command.Configure(config.withLeftOutInMap()));
  }
}
