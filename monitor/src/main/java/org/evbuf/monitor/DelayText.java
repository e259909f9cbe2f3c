package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.evbuf.protocol.ElectionStages;
import org.evbuf.protocol.PutStages;
import org.evbuf.protocol.SlowPut;

/** Says where the time of a slow put or an election went, for operators and the benchmark alike. */
public final class DelayText {
  private DelayText() {}

  /**
   * The stages of a put, as a clause. Times are in milliseconds, and count from {@code lateMs}
   * before the put was made.
   *
   * @param nodes gives the address of the node with an id
   */
  public static String stages(SlowPut put, long lateMs, LongFunction<String> nodes) {
    List<String> parts = new ArrayList<>();
    SlowPut.Step lastSend = null;
    for (SlowPut.Step step : put.steps()) {
      lastSend = step.kind() == SlowPut.Kind.SENT ? step : lastSend;
      if (step.kind() != SlowPut.Kind.ANSWERED) {
        parts.add(verb(step.kind()) + " " + Words.plain(step.node()) + at(lateMs + step.atMs()));
      }
    }
    Optional<PutStages> atOwner = put.stages();
    if (lastSend != null && atOwner.isPresent()) {
      parts.addAll(atOwner(atOwner.get(), lateMs + lastSend.atMs(), nodes));
    }
    // A node's record ends with its own answer.
    if (put.client().isEmpty()) {
      boolean answered = put.steps().stream().anyMatch(s -> s.kind() == SlowPut.Kind.ANSWERED);
      parts.add((answered ? "the answer came" : "given up") + at(lateMs + put.tookMs()));
    }
    return String.join(", ", parts);
  }

  private static String verb(SlowPut.Kind kind) {
    return switch (kind) {
      case SENT -> "sent to";
      case REDIRECTED -> "redirected by";
      case PUT_OFF -> "put off by";
      case UNRULED -> "found no ruling at";
      case MOVED -> "moved to the other group, at";
      case LINK_LOST -> "lost its link to";
      case ABANDONED -> "stopped waiting for";
      case ANSWERED -> "answered by";
    };
  }

  /** The two machines' clocks may differ, so the arrival is placed by the time in transit. */
  private static List<String> atOwner(PutStages stages, long sentMs, LongFunction<String> nodes) {
    long arrivedMs = sentMs + stages.transitMs();
    return List.of(
        "arrived"
            + at(arrivedMs)
            + (stages.ruledMs() == 0 ? "" : ", had its ruling" + at(arrivedMs + stages.ruledMs())),
        "admitted" + at(arrivedMs + stages.admittedMs()),
        stages.syncedHereMs() == PutStages.NEVER
            ? "not synced there"
            : "synced there" + at(arrivedMs + stages.syncedHereMs()),
        stages.syncedAtFollowerMs() == PutStages.NEVER
            ? "not synced by a follower"
            : "synced by follower "
                + Words.plain(nodes.apply(stages.follower()))
                + at(arrivedMs + stages.syncedAtFollowerMs()),
        "answered" + at(arrivedMs + stages.answeredMs()));
  }

  /**
   * The stages of an election, as a clause. Times are in milliseconds, and count from {@code
   * lateMs} before it began.
   */
  public static String stages(ElectionStages election, long lateMs) {
    String heard = election.stoodMs() == 0 ? "" : "last heard an owner" + at(lateMs) + ", ";
    return (election.handedOver() ? "was asked to stand" : heard + "stood")
        + at(lateMs + election.stoodMs())
        + ", had the pre-vote"
        + at(lateMs + election.preVotedMs())
        + ", won"
        + at(lateMs + election.wonMs())
        + ", served"
        + at(lateMs + election.servedMs());
  }

  private static String at(long ms) {
    return " at " + ms;
  }
}
