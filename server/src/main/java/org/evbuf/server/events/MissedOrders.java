package org.evbuf.server.events;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Incomplete;

/**
 * The changes to runs that a salvage's heir has only in its map. They may have been acknowledged,
 * so they must be in force before it serves. The map that names the heir has them all.
 */
final class MissedOrders {
  private MissedOrders() {}

  /** Runs that the group doesn't know have no events there, and are learned as usual. */
  static List<Command> of(EventIndex index, ClusterMap map, int group) {
    return index.active.all().stream()
        .flatMap(
            run ->
                map
                    .run(run.number)
                    .map(record -> RunConfig.of(map, record, group))
                    .filter(config -> config.revision() > run.config().revision())
                    .stream()
                    .flatMap(config -> toward(config, run, map.version())))
        .toList();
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
