package org.evbuf.bench.record;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.SlowPut;

/** Counts a share's slow and unsaved puts, and keeps the worst. Any thread may use it. */
final class LatePutLog {
  /**
   * Beyond so many places, which take about 25 KB, puts are counted without their group or node.
   */
  private static final int MAX_PLACES = 2500;

  private final Map<HeldPuts.Place, HeldPuts> held = new LinkedHashMap<>();

  /** By readout, the worst of the second in which it last had one answered. */
  private final Map<Integer, LatePut> recent = new HashMap<>();

  private List<LatePut> worst = List.of();

  void add(LatePut put) {
    boolean slow = put.waitUs() > HeldPuts.SLOW_US;
    boolean unsaved = put.answer() != Answer.SAVED;
    if (slow || unsaved) {
      LatePut.Message message = put.message();
      int group = message == null ? HeldPuts.Place.UNKNOWN_GROUP : message.group();
      var place = new HeldPuts.Place((int) (put.dueUs() / 1_000_000), group, Holdup.of(put));
      count(place, slow, unsaved, (int) (put.waitUs() / 1000));
    }
    if (put.waitUs() >= 1000L * SlowPut.LEAST_MS) {
      rank(put);
    }
  }

  private synchronized void count(HeldPuts.Place exact, boolean slow, boolean unsaved, int waitMs) {
    boolean fits = held.size() < MAX_PLACES || held.containsKey(exact);
    HeldPuts.Place place =
        fits && exact.holdup().stage() != Holdup.Stage.LOAD ? exact : exact.vague();
    held.merge(
        place, new HeldPuts(place, 1, slow ? 1 : 0, unsaved ? 1 : 0, waitMs), HeldPuts::plus);
  }

  private synchronized void rank(LatePut put) {
    LatePut rival = recent.getOrDefault(put.readout(), put);
    if (rival.answeredUs() / 1_000_000 != put.answeredUs() / 1_000_000) {
      worst = LatePut.worst(Stream.concat(worst.stream(), Stream.of(rival)));
    } else if (rival.waitUs() > put.waitUs()) {
      return;
    }
    recent.put(put.readout(), put);
  }

  synchronized List<LatePut> worst() {
    return LatePut.worst(Stream.concat(worst.stream(), recent.values().stream()));
  }

  synchronized List<HeldPuts> held() {
    return List.copyOf(held.values());
  }
}
