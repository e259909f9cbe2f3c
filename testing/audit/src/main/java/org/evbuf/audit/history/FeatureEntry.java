package org.evbuf.audit.history;

import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;

/**
 * What clients saw of the runs that use stages, holds, spans, shares, blocks and shipping. An order
 * is repeated until it succeeds, so its interval lasts from the first send to the acknowledgement.
 */
public sealed interface FeatureEntry {
  /** The stages of all these runs in their order. The archivers' is the last. */
  List<String> STAGES = List.of("hlt1", "hlt2", "hlt3", "archive");

  int ARCHIVE = STAGES.size() - 1;

  long run();

  record Opened(long run, RunSettings settings) implements FeatureEntry {}

  record Sent(Interval when, Value value, Answer answer) implements FeatureEntry {
    @Override
    public long run() {
      return value.key().event().run();
    }
  }

  record Claimed(
      Interval when,
      Event event,
      int stage,
      long token,
      List<String> streams,
      String result,
      List<Integer> freed,
      List<Value> values)
      implements FeatureEntry {
    @Override
    public long run() {
      return event.run();
    }
  }

  /**
   * One send of a claim's only verdict.
   *
   * @param target the stage that the event is to reach, which for a delete is past the last
   */
  record Acted(
      Interval when,
      Event event,
      long token,
      int stage,
      int target,
      List<String> streams,
      String result,
      Answer answer)
      implements FeatureEntry {
    @Override
    public long run() {
      return event.run();
    }

    public Kind kind() {
      return target < ARCHIVE ? Kind.PASS : target == ARCHIVE ? Kind.KEEP : Kind.DELETE;
    }
  }

  /** A hold, or else a resumption. */
  record Hold(Interval when, long run, int stage, boolean held) implements FeatureEntry {}

  record SpanKept(Interval when, long run, KeptSpan span) implements FeatureEntry {}

  /** The close of the whole run has the greatest block. */
  record BlockClosed(Interval when, long run, long block) implements FeatureEntry {}

  record Discarded(Interval when, long run) implements FeatureEntry {}

  record BlockCounted(Interval when, long run, long block, BlockLedger ledger)
      implements FeatureEntry {}

  record Ended(Interval when, long run, Queue queue) implements FeatureEntry {}

  /** The ledger of a run that has ended, and whose files have all been recorded. */
  record Counted(long run, Ledger ledger) implements FeatureEntry {}

  /**
   * A held run was given events until it refused one, or was far past its share.
   *
   * @param shareBytes the most that its share of all nodes can hold
   * @param neighbourRefused whether another run then had no room for a new event
   * @param fillPermille of the fullest node around that time
   */
  record ShareUsed(
      long run, long savedBytes, long shareBytes, boolean neighbourRefused, int fillPermille)
      implements FeatureEntry {}

  /** An event's first claim, by the only worker of its runs. {@code built} spans all its puts. */
  record Raced(Interval when, Event event, int group, Interval built, int headStartMs)
      implements FeatureEntry {
    @Override
    public long run() {
      return event.run();
    }
  }

  /** A file that reached the remote storage, and when it was copied there. */
  record Filed(Interval when, long run, String path, String stream, String sha256, List<Row> rows)
      implements FeatureEntry {
    public record Row(Event event, String result, List<Value> values) {}

    @Override
    public String toString() {
      return path;
    }
  }

  /** Just as a manifest appeared, these of its files had yet to. */
  record ManifestArrived(long run, long block, List<String> absent) implements FeatureEntry {}

  /** After a replay of the run's files, the new run lacked these of their fragments. */
  record Replayed(long run, boolean succeeded, List<Value> lacking) implements FeatureEntry {}

  record Manifest(long run, long block, boolean complete, Map<String, String> sha256ByPath)
      implements FeatureEntry {}
}
