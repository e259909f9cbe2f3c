package org.evbuf.simulator.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.world.SeededRandom;

/**
 * The clients for which a full buffer must drain: readouts that share one order of events and send
 * each fragment until it is settled, with a filter and an archiver. Only the first subdetector's
 * readouts start at once.
 */
public final class OrderedLoad {
  /** So many events follow those that filled the buffer. */
  private static final int LATER_EVENTS = 20;

  private final SeededRandom random;
  private final List<Long> runs;
  private final int largestBytes;
  private final int stretch;
  private final int gapMs;
  private final List<OrderedReadout> readouts = new ArrayList<>();
  private long end = Long.MAX_VALUE;
  private long settled;

  /** For such runs, in which each readout then skips the events of the types that lack it. */
  public static TriggerTypes drawTypes(SeededRandom random, int subdetectors) {
    return Run.drawTypes(random, subdetectors);
  }

  /** The runs take turns in the order. Each readout leaves {@code gapMs} between its puts. */
  public OrderedLoad(
      SeededRandom random,
      Function<Role, CheckedClient> newClient,
      List<Long> runs,
      int subdetectors,
      int largestEventBytes,
      int gapMs) {
    this.gapMs = gapMs;
    this.random = random;
    this.runs = runs;
    largestBytes = largestEventBytes / subdetectors;
    stretch = random.oneOf(1, 10, 100);
    for (int subdetector = 0; subdetector < subdetectors; subdetector++) {
      int turns = random.oneOf(1, 1, 2, 3);
      for (int turn = 0; turn < turns; turn++) {
        readouts.add(new OrderedReadout(newClient.apply(Role.READOUT), subdetector, turn, turns));
      }
    }
    new Worker(newClient.apply(Role.WORKER), random, Queue.READY).behave();
    new Worker(newClient.apply(Role.ARCHIVER), random, Queue.KEPT).behave();
    start(0);
  }

  public void start(int subdetector) {
    readouts.stream()
        .filter(each -> each.subdetector == subdetector)
        .forEach(OrderedReadout::round);
  }

  /** Whether all of the first subdetector's readouts have been refused again and again. */
  public boolean full() {
    return readouts.stream().allMatch(each -> each.subdetector > 0 || each.vainRounds > 2);
  }

  public void endSoon() {
    end = readouts.stream().mapToLong(each -> each.next).max().orElseThrow() + LATER_EVENTS;
  }

  public long settledFragments() {
    return settled;
  }

  public boolean done() {
    return readouts.stream().allMatch(each -> each.held.isEmpty() && each.next >= end);
  }

  /** Each readout's lowest unsettled fragment. */
  public List<Key> waiting() {
    return readouts.stream().flatMap(each -> each.held.stream().limit(1)).toList();
  }

  private final class OrderedReadout {
    final CheckedClient client;
    final int subdetector;
    final int turns;
    final int window = random.oneOf(1, 2, 8, 30);
    final int pauseMs = random.spread(20, 500);
    final boolean repeatsOnlyLowest = random.chance(0.3);
    final List<Key> held = new ArrayList<>();
    long next;
    int vainRounds;

    OrderedReadout(CheckedClient client, int subdetector, int turn, int turns) {
      this.client = client;
      this.subdetector = subdetector;
      this.turns = turns;
      next = turn;
    }

    void round() {
      List<Key> keys =
          new ArrayList<>(held.stream().limit(repeatsOnlyLowest ? 1 : window).toList());
      for (; held.size() < window && next < end; next += turns) {
        Key key = new Key(runs.get((int) (next / stretch % runs.size())), next, subdetector);
        TriggerTypes types = client.typesOf(key.run());
        if (types.admit(Run.typeOf(types, next), subdetector)) {
          held.add(key);
          keys.add(key);
        }
      }
      if (!keys.isEmpty()) {
        vainRounds++;
        send(keys);
      }
    }

    /** One at a time, since a batch must fit the simulator's tiny segments. */
    private void send(List<Key> keys) {
      if (keys.isEmpty()) {
        client.host().program().afterMs(held.isEmpty() ? 0 : pauseMs, this::round);
        return;
      }
      Key key = keys.remove(0);
      int bytes = new SeededRandom(31 * key.event() + subdetector).between(0, largestBytes);
      TriggerTypes types = client.typesOf(key.run());
      client
          .put(key, types.nameOf(Run.typeOf(types, key.event())), new byte[bytes])
          .onEnd(
              answer -> {
                if (answer == Answer.SAVED || answer == Answer.FINISHED) {
                  held.remove(key);
                  settled++;
                  vainRounds = 0;
                }
                if (gapMs == 0) {
                  send(keys);
                } else {
                  client.host().program().afterMs(gapMs, () -> send(keys));
                }
              });
    }
  }
}
