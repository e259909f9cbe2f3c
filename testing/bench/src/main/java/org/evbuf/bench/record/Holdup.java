package org.evbuf.bench.record;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.PutStages;
import org.evbuf.protocol.SlowPut;
import org.jspecify.annotations.Nullable;

/**
 * Where a put spent most of its time.
 *
 * @param owner the address of the node that it waited at, or empty
 * @param follower the id of the follower that this one waited for, or 0
 */
public record Holdup(Stage stage, String owner, long follower) {
  /** The parts of a put's wait. */
  public enum Stage {
    /** Before its message began, or after that was answered. */
    LOAD,
    /** In the client, for credit or for an owner. */
    UNSENT,
    /** With a node that never answered, or between such a node and the next. */
    SEARCH,
    /** For the judges to say which group holds its range. */
    RULING,
    OWNER,
    FOLLOWER,
    /** On its answer's way back, which either end may have held up. */
    ANSWER
  }

  /** The address of the node that it waited for, or empty. */
  public String awaited(Map<Long, String> addresses) {
    return stage == Stage.FOLLOWER ? addresses.getOrDefault(follower, "") : owner;
  }

  /** Remembers the last message, as hundreds of puts in a row may share one. For one thread. */
  static final class Finder {
    private LatePut.@Nullable Message message;
    private Map.Entry<Holdup, Long> longest = longestOf(null);

    Holdup of(LatePut put) {
      if (!Objects.equals(message, put.message())) {
        message = put.message();
        longest = longestOf(message);
      }
      long outsideMs = put.waitUs() / 1000 - (message == null ? 0 : message.tookMs());
      long loadMs = Math.max(outsideMs, (put.madeUs() - put.dueUs()) / 1000);
      // However late the load made it, that is not why it found no majority. And a prompt refusal
      // is the owner's doing, whatever took longest.
      boolean ofLoad =
          put.answer() != Answer.NO_MAJORITY
              && loadMs >= SlowPut.LEAST_MS
              && loadMs > longest.getValue();
      return ofLoad ? new Holdup(Stage.LOAD, "", 0) : longest.getKey();
    }

    private static Map.Entry<Holdup, Long> longestOf(LatePut.@Nullable Message message) {
      Parts parts = new Parts();
      if (message == null) {
        parts.add(Stage.UNSENT, "", 0);
      } else {
        parts.addSteps(message);
      }
      return Collections.max(parts.ms.entrySet(), Map.Entry.comparingByValue());
    }
  }

  private static final class Parts {
    final Map<Holdup, Long> ms = new LinkedHashMap<>();

    void add(Stage stage, String owner, long tookMs) {
      ms.merge(
          new Holdup(stage, stage == Stage.SEARCH || stage == Stage.RULING ? "" : owner, 0),
          tookMs,
          Long::sum);
    }

    void addSteps(LatePut.Message message) {
      List<SlowPut.Step> all = message.steps();
      // The answer that a range is unruled comes as two steps.
      List<SlowPut.Step> steps =
          IntStream.range(0, all.size())
              .filter(
                  i ->
                      all.get(i).kind() != SlowPut.Kind.ANSWERED
                          || i + 1 == all.size()
                          || all.get(i + 1).kind() != SlowPut.Kind.UNRULED)
              .mapToObj(all::get)
              .toList();
      if (steps.isEmpty()) {
        add(Stage.UNSENT, "", message.tookMs());
        return;
      }
      SlowPut.Step last = steps.get(0);
      add(
          last.kind() == SlowPut.Kind.MOVED ? Stage.RULING : Stage.UNSENT,
          last.node(),
          last.atMs());
      for (SlowPut.Step next : steps.subList(1, steps.size())) {
        SlowPut.Step outcome = last.kind() == SlowPut.Kind.SENT ? next : last;
        add(
            next.kind() == SlowPut.Kind.MOVED ? Stage.RULING : stageAround(outcome),
            outcome.node(),
            next.atMs() - last.atMs());
        last = next;
      }
      int restMs = message.tookMs() - last.atMs();
      add(stageAround(last), last.node(), restMs);
      PutStages stages = message.stages();
      if (stages != null) {
        int sentMs =
            steps.stream()
                .filter(step -> step.kind() == SlowPut.Kind.SENT)
                .mapToInt(SlowPut.Step::atMs)
                .max()
                .orElse(0);
        splitLastSend(last.node(), message.tookMs() - sentMs, stages);
      }
    }

    /** Of the send that ended so, and of the pause before the next. */
    static Stage stageAround(SlowPut.Step outcome) {
      return switch (outcome.kind()) {
        case REDIRECTED, LINK_LOST, ABANDONED -> Stage.SEARCH;
        case UNRULED -> Stage.RULING;
        case SENT, PUT_OFF, ANSWERED, MOVED -> Stage.OWNER;
      };
    }

    void splitLastSend(String owner, int tookMs, PutStages stages) {
      long followerMs =
          stages.syncedHereMs() == PutStages.NEVER
              ? 0
              : stages.answeredMs() - stages.syncedHereMs();
      long ruledMs = Math.max(0, stages.ruledMs());
      long answerMs = Math.max(0, tookMs - stages.transitMs() - stages.answeredMs());
      answerMs = answerMs < SlowPut.LEAST_MS ? 0 : answerMs;
      add(Stage.OWNER, owner, -followerMs - answerMs - ruledMs);
      add(Stage.RULING, owner, ruledMs);
      add(Stage.ANSWER, owner, answerMs);
      ms.put(new Holdup(Stage.FOLLOWER, owner, stages.follower()), followerMs);
    }
  }
}
