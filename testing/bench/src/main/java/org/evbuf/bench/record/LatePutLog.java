package org.evbuf.bench.record;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.SlowPut;

/**
 * Counts a share's slow and unsaved puts, and keeps the worst. Each thread has its own part: with a
 * shared one, millions of late puts a second would hold up the clients, and so make more.
 */
final class LatePutLog {
  /**
   * Beyond so many places, which take about 25 KB, puts are counted without their group or node.
   */
  private static final int MAX_PLACES = 2500;

  private final List<Part> parts = new CopyOnWriteArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // There is one of these for each pass through a workload.
  private final ThreadLocal<Part> own = ThreadLocal.withInitial(this::addPart);

  private static final class Part {
    private final Holdup.Finder holdups = new Holdup.Finder();
    private final Map<HeldPuts.Place, HeldPuts> held = new LinkedHashMap<>();

    /** By readout, the worst of the second in which it last had one answered. */
    private final Map<Integer, LatePut> recent = new HashMap<>();

    private List<LatePut> worst = List.of();

    synchronized void add(LatePut put) {
      boolean slow = put.waitUs() > HeldPuts.SLOW_US;
      boolean unsaved = put.answer() != Answer.SAVED;
      if (slow || unsaved) {
        LatePut.Message message = put.message();
        int group = message == null ? HeldPuts.Place.UNKNOWN_GROUP : message.group();
        var place = new HeldPuts.Place((int) (put.dueUs() / 1_000_000), group, holdups.of(put));
        count(new HeldPuts(place, 1, slow ? 1 : 0, unsaved ? 1 : 0, (int) (put.waitUs() / 1000)));
      }
      if (put.waitUs() >= 1000L * SlowPut.LEAST_MS) {
        rank(put);
      }
    }

    void count(HeldPuts puts) {
      HeldPuts.Place exact = puts.place();
      boolean fits = held.size() < MAX_PLACES || held.containsKey(exact);
      HeldPuts.Place place =
          fits && exact.holdup().stage() != Holdup.Stage.LOAD ? exact : exact.vague();
      held.merge(place, puts.at(place), HeldPuts::plus);
    }

    private void rank(LatePut put) {
      LatePut rival = recent.getOrDefault(put.readout(), put);
      if (rival.answeredUs() / 1_000_000 != put.answeredUs() / 1_000_000) {
        worst = LatePut.worst(Stream.concat(worst.stream(), Stream.of(rival)));
      } else if (rival.waitUs() > put.waitUs()) {
        return;
      }
      recent.put(put.readout(), put);
    }

    synchronized List<LatePut> worst() {
      return Stream.concat(worst.stream(), recent.values().stream()).toList();
    }

    synchronized List<HeldPuts> held() {
      return List.copyOf(held.values());
    }
  }

  private Part addPart() {
    Part part = new Part();
    parts.add(part);
    return part;
  }

  void add(LatePut put) {
    own.get().add(put);
  }

  List<LatePut> worst() {
    return LatePut.worst(parts.stream().flatMap(part -> part.worst().stream()));
  }

  List<HeldPuts> held() {
    Part all = new Part();
    parts.forEach(part -> part.held().forEach(all::count));
    return all.held();
  }
}
