package org.evbuf.simulator.golden;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.RareState;
import org.evbuf.server.events.Stamped;
import org.evbuf.server.events.StateInsides;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.store.Item;
import org.evbuf.simulator.Simulation;
import org.evbuf.simulator.Trial;

/** Looks at the replicas of simulated trials, and keeps those that show something new. */
final class ReplayRecorder {
  private static final int LOOK_MS = 4;
  private static final int ITEMS_MS = 100 * LOOK_MS;

  /** Of each kind of item or command, in each seed that has it. */
  private final Map<String, Replay> samples = new TreeMap<>();

  private final Map<Replica, Long> lookedAt = new HashMap<>();

  private ReplayRecorder() {}

  /** Also of a state that has what those seeds may lack. */
  static List<Replay> record(int seeds) {
    RareState rare = new RareState();
    return Stream.concat(
            Stream.of(Replay.of(RareState.GROUP, rare.machine, rare.nextEntries())),
            LongStream.range(0, seeds)
                .parallel()
                .mapToObj(ReplayRecorder::samplesOf)
                .toList()
                .stream()
                .flatMap(samples -> samples.values().stream()))
        .distinct()
        .toList();
  }

  private static Map<String, Replay> samplesOf(long seed) {
    ReplayRecorder recorder = new ReplayRecorder();
    Trial.run(seed, null, recorder::look);
    return recorder.samples;
  }

  private void look(Simulation simulation) {
    boolean itemsDue = simulation.timeline().nowMs() % ITEMS_MS == 0;
    simulation.cluster().upNodes().stream()
        .flatMap(node -> node.replicas().stream())
        .filter(Replica::serving)
        .forEach(replica -> look(replica, itemsDue));
    simulation.timeline().afterMs(LOOK_MS, () -> look(simulation));
  }

  private void look(Replica replica, boolean itemsDue) {
    Long before = lookedAt.put(replica, replica.log().lastIndex());
    if (!itemsDue && before != null && before == replica.log().lastIndex()) {
      return;
    }
    List<byte[]> entries =
        replica.unapplied().stream()
            .map(entry -> entry.command)
            .filter(command -> command.length > 0)
            .toList();
    Stream<Item> items = itemsDue ? StateInsides.itemsOf(replica.machine()) : Stream.empty();
    List<String> fresh =
        Stream.concat(
                items.map(Object::getClass).distinct().map(Class::getName),
                entries.stream().flatMap(entry -> kindsOf(replica.group, entry)))
            .filter(kind -> !samples.containsKey(kind))
            .toList();
    if (!fresh.isEmpty()) {
      Replay replay = Replay.of(replica.group, replica.machine(), entries.stream());
      fresh.forEach(kind -> samples.put(kind, replay));
    }
  }

  private static Stream<String> kindsOf(int group, byte[] entry) {
    if (group == ClusterMap.CONTROLLER) {
      return Stream.of("map's entry of " + Integer.highestOneBit(entry.length) + " bytes");
    }
    Command command = Stamped.commandOf(entry);
    return command instanceof Command.Act act
        ? act.actions().stream().map(action -> action.kind().name())
        : Stream.of(command.getClass().getName());
  }
}
