package org.evbuf.bench.record;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.PutStages;
import org.evbuf.protocol.SlowPut;
import org.jspecify.annotations.Nullable;

/**
 * A first put that waited long.
 *
 * @param madeUs when the load generator gave it to the client
 * @param message what the client recorded of it, if that took long too
 */
public record LatePut(
    int share,
    int readout,
    long dueUs,
    long madeUs,
    long answeredUs,
    Answer answer,
    @Nullable Message message) {
  private static final int KEPT = 10;

  /** A node that is slow stays so for a burst, and would otherwise fill the list by itself. */
  private static final long TOGETHER_US = 5_000_000;

  /** A {@link SlowPut} in a form that can be stored. */
  public record Message(
      int tookMs, int group, int fragments, List<SlowPut.Step> steps, @Nullable PutStages stages) {
    public static Message of(SlowPut put) {
      return new Message(
          put.tookMs(), put.group(), put.fragments(), put.steps(), put.stages().orElse(null));
    }

    private Optional<String> firstNode() {
      return steps.stream().map(SlowPut.Step::node).findFirst();
    }

    public SlowPut toSlowPut() {
      return new SlowPut(0, tookMs, 0, group, fragments, "", steps, Optional.ofNullable(stages));
    }
  }

  public long waitUs() {
    return answeredUs - dueUs;
  }

  /** The ten that waited longest, with one standing for all that were late together. */
  public static List<LatePut> worst(Stream<LatePut> puts) {
    List<LatePut> worst = new ArrayList<>();
    for (LatePut put : puts.sorted(Comparator.comparingLong(each -> -each.waitUs())).toList()) {
      if (worst.size() < KEPT && worst.stream().noneMatch(put::together)) {
        worst.add(put);
      }
    }
    return worst;
  }

  /** All readouts wait together for a node, and those of one share for their generator. */
  private boolean together(LatePut other) {
    boolean sameCause =
        (message == null || other.message == null)
            ? share == other.share
            : message.firstNode().equals(other.message.firstNode());
    return sameCause && Math.abs(dueUs - other.dueUs) < TOGETHER_US;
  }
}
