package org.evbuf.audit.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.audit.history.FeatureEntry.ARCHIVE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.Acted;
import org.evbuf.audit.history.FeatureEntry.BlockClosed;
import org.evbuf.audit.history.FeatureEntry.BlockCounted;
import org.evbuf.audit.history.FeatureEntry.Claimed;
import org.evbuf.audit.history.FeatureEntry.Counted;
import org.evbuf.audit.history.FeatureEntry.Ended;
import org.evbuf.audit.history.FeatureEntry.Filed;
import org.evbuf.audit.history.FeatureEntry.Hold;
import org.evbuf.audit.history.FeatureEntry.Manifest;
import org.evbuf.audit.history.FeatureEntry.ManifestArrived;
import org.evbuf.audit.history.FeatureEntry.Opened;
import org.evbuf.audit.history.FeatureEntry.Raced;
import org.evbuf.audit.history.FeatureEntry.Replayed;
import org.evbuf.audit.history.FeatureEntry.Sent;
import org.evbuf.audit.history.FeatureEntry.ShareUsed;
import org.evbuf.audit.history.FeatureEntry.SpanKept;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Value;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.EventSpans;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.PartialStream;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;

/**
 * Each test falsifies the true record of one event, which is passed on, kept in part, and archived.
 */
class FeatureCheckerTest {
  private static final long RUN = 1;
  private static final int GONE = ARCHIVE + 1;
  private static final Event EVENT = new Event(RUN, 3);
  private static final Value NEEDED = new Value(EVENT.key(0), 8, 1);
  private static final Value SPARE = new Value(EVENT.key(1), 8, 2);
  private static final Filed.Row ROW = new Filed.Row(EVENT, "t2", List.of(NEEDED));

  private final Claimed first = claim(200, 0, 1, "", "", NEEDED, SPARE);
  private final Acted pass = act(210, 1, 0, 1, Answer.OK);
  private final Claimed second = claim(300, 1, 2, "", "t1", NEEDED, SPARE);
  private final Acted keep = act(310, 2, 1, ARCHIVE, Answer.OK);
  private final Claimed last = claim(400, ARCHIVE, 5, "calib", "t2", NEEDED);
  private final Acted delete = act(410, 5, ARCHIVE, GONE, Answer.OK);
  private final Filed file = file("calib", ROW);
  private final Manifest manifest = new Manifest(RUN, 0, true, Map.of("calib.h5", "hash"));
  private final Counted total = new Counted(RUN, new Ledger(1, 0, 0, 0, 0, 0, 0, 1, 0, 0));
  private final List<FeatureEntry> truth =
      List.of(
          new Opened(
              RUN,
              RunSettings.of(2)
                  .withBlockSize(10)
                  .withClaimAfterMs(100)
                  .withPartialStreams(List.of(PartialStream.parse("calib=0")))),
          new Sent(at(10), NEEDED, Answer.SAVED),
          new Sent(at(20), SPARE, Answer.SAVED),
          new Hold(at(30), RUN, 1, true),
          first,
          pass,
          new Hold(at(250), RUN, 1, false),
          second,
          keep,
          last,
          delete,
          new BlockClosed(at(500), RUN, 0),
          ledger(600, true, 3, 1, "calib"),
          new Ended(at(700), RUN, Queue.KEPT),
          file,
          manifest,
          total);

  @Test
  void trueRecordsPass() {
    assertThat(with()).isEmpty();
    assertThat(with(act(450, 1, 0, 1, Answer.OK), span(410), new Hold(at(200), RUN, 0, true)))
        .isEmpty();
  }

  @Test
  void stages() {
    assertThat(replacing(pass)).contains("a claim without its pass's result");
    assertThat(replacing(second, claim(300, 1, 2, "", "t9", NEEDED, SPARE)))
        .contains("a claim without its pass's result");
    assertThat(with(claim(350, 0, 3, "", "", NEEDED, SPARE)))
        .contains("an event came back to a stage that it had left");
    assertThat(with(act(450, 1, 0, 1, Answer.STALE_TOKEN)))
        .contains("a verdict that won was called stale");
    assertThat(with(claim(290, 1, 1, "", "t1", NEEDED, SPARE)))
        .contains("a token didn't rise from stage to stage");
  }

  @Test
  void holds() {
    assertThat(with(new Hold(at(260), RUN, 1, true))).contains("a claim in a held stage");
    assertThat(replacing(first, claim(110, 0, 1, "", "", NEEDED, SPARE)))
        .contains("a claim within --claim-after");
  }

  @Test
  void spans() {
    assertThat(with(span(350))).contains("a claim lacks its span's stream");
    assertThat(with(span(405))).containsExactly("an event missed its span's stream");
    assertThat(broken(List.of(last, delete), span(405)))
        .containsExactly("an event missed its span's stream");
    assertThat(broken(List.of(last, delete), span(420))).isEmpty();
    assertThat(with(span(305))).contains("a needed fragment was freed");
  }

  @Test
  void keeps() {
    assertThat(replacing(last, claim(400, ARCHIVE, 5, "calib", "t2")))
        .contains("a needed fragment was freed");
    assertThat(replacing(last, claim(400, ARCHIVE, 5, "calib", "t2", NEEDED, SPARE)))
        .contains("an unneeded fragment was not freed");
    assertThat(replacing(last, claim(400, ARCHIVE, 5, "calib", "t1", NEEDED)))
        .contains("a claim differs from the keep");
    assertThat(replacing(last, claim(400, ARCHIVE, 5, "muons", "t2", NEEDED)))
        .contains("a claim differs from the keep");
    assertThat(broken(List.of(last, delete, file)))
        .contains("a kept event missed a stream", "an event vanished");
  }

  @Test
  void files() {
    assertThat(replacing(file, file("muons", ROW))).contains("a file differs from the keep");
    assertThat(replacing(file, fileOf())).contains("a saved fragment is gone");
    assertThat(replacing(file, fileOf(NEEDED, SPARE)))
        .contains("a file has more than its stream needs");
    assertThat(replacing(file, fileOf(new Value(EVENT.key(0), 8, 9))))
        .contains("a fragment that nobody saved");
    assertThat(replacing(file, file("calib", ROW, new Filed.Row(EVENT.plus(10), "", List.of()))))
        .contains("a file mixes blocks");
  }

  @Test
  void manifests() {
    assertThat(replacing(manifest)).contains("archived events are in no manifest");
    assertThat(with(new Manifest(RUN, 0, false, Map.of("calib.h5", "other"))))
        .contains("a manifest's file is absent or differs");
    assertThat(with(new Manifest(RUN, 0, true, Map.of())))
        .contains("a manifest is wrong about being complete");
    assertThat(with(new ManifestArrived(RUN, 0, List.of()))).isEmpty();
    assertThat(with(new ManifestArrived(RUN, 0, List.of("calib.h5"))))
        .containsExactly("a manifest arrived before its files");
  }

  @Test
  void replays() {
    assertThat(with(new Replayed(RUN, true, List.of()), new Replayed(RUN, false, List.of(NEEDED))))
        .isEmpty();
    assertThat(with(new Replayed(RUN, true, List.of(NEEDED))))
        .containsExactly("a replay succeeded without all its fragments");
  }

  @Test
  void blocks() {
    Value late = new Value(EVENT.plus(1).key(0), 8, 3);
    assertThat(
            with(
                new Sent(at(550), late, Answer.EVENT_CLOSED),
                new Sent(at(550), NEEDED, Answer.SAVED)))
        .isEmpty();
    assertThat(with(new Sent(at(550), late, Answer.SAVED)))
        .contains("a fragment got into a closed block");
    assertThat(with(new Sent(at(450), late, Answer.EVENT_CLOSED)))
        .contains("an open block refused a fragment");
    assertThat(with(ledger(650, false, 3, 1, "calib")))
        .contains("a ledger is wrong about the close");
    assertThat(with(ledger(450, true, 3, 1, "calib")))
        .contains("a ledger is wrong about the close");
    assertThat(with(ledger(650, true, 4, 1, "calib"))).contains("a closed block's events are off");
    assertThat(with(ledger(650, true, 3, 0, "calib"))).contains("a final ledger's counts are off");
    assertThat(with(ledger(650, true, 3, 1, "nova"))).contains("a final ledger's streams are off");
    assertThat(replacing(total, new Counted(RUN, Ledger.EMPTY)))
        .contains("the counts of a run with stages are off");
  }

  @Test
  void ends() {
    assertThat(with(new Ended(at(350), RUN, Queue.READY))).isEmpty();
    assertThat(with(new Ended(at(350), RUN, Queue.KEPT))).contains("a claim after the run's end");
    assertThat(with(new Ended(at(305), RUN, Queue.READY)))
        .containsExactly("a claim outlived the run's end");
  }

  @Test
  void shares() {
    assertThat(with(new ShareUsed(RUN, 120, 100, true, 990))).isEmpty();
    assertThat(with(new ShareUsed(RUN, 300, 100, false, 50)))
        .contains("a run took far more than its share");
    assertThat(with(new ShareUsed(RUN, 100, 100, true, 50)))
        .contains("a full share stopped another run");
  }

  @Test
  void headStarts() {
    assertThat(with(raced(900, 500, 1000), raced(910, 0, 0))).isEmpty();
    assertThat(with(raced(900, 0, 0), raced(910, 500, 100))).isEmpty();
    assertThat(with(raced(900, 0, 0), raced(910, 500, 1000)))
        .contains("an event was claimed out of turn");
    assertThat(with(raced(900, 500, 100), raced(910, 0, 0)))
        .contains("an event was claimed out of turn");
  }

  private List<String> with(FeatureEntry... added) {
    return broken(List.of(), added);
  }

  private List<String> replacing(FeatureEntry removed, FeatureEntry... added) {
    return broken(List.of(removed), added);
  }

  private List<String> broken(List<FeatureEntry> removed, FeatureEntry... added) {
    List<FeatureEntry> entries = new ArrayList<>(truth);
    entries.removeAll(removed);
    entries.addAll(List.of(added));
    return FeatureChecker.check(entries).stream().map(Violation::rule).toList();
  }

  private static Interval at(long ms) {
    return new Interval(ms * 1000, (ms + 1) * 1000);
  }

  /** What it lacks is listed as freed. */
  private static Claimed claim(
      int ms, int stage, long token, String stream, String result, Value... values) {
    List<Integer> freed = IntStream.range(values.length, 2).boxed().toList();
    return new Claimed(
        at(ms),
        EVENT,
        stage,
        token,
        stream.isEmpty() ? List.of() : List.of(stream),
        result,
        freed,
        List.of(values));
  }

  private static Acted act(int ms, long token, int stage, int target, Answer answer) {
    return new Acted(
        at(ms),
        EVENT,
        token,
        stage,
        target,
        target == ARCHIVE ? List.of("calib") : List.of(),
        "t" + token,
        answer);
  }

  private static SpanKept span(int ms) {
    return new SpanKept(at(ms), RUN, new KeptSpan(0, 5, "nova"));
  }

  private static Filed file(String stream, Filed.Row... rows) {
    return new Filed(at(410), RUN, stream + ".h5", stream, "hash", List.of(rows));
  }

  private static Filed fileOf(Value... values) {
    return file("calib", new Filed.Row(EVENT, "t2", List.of(values)));
  }

  private static BlockCounted ledger(
      int ms, boolean closed, long event, long archived, String stream) {
    var begun =
        new BlockCounts.Events(
            1, Optional.of(new EventSpans(List.of(new EventSpans.Span(event, event)))));
    var counts =
        new BlockCounts(
            begun,
            BlockCounts.Events.NONE,
            0,
            0,
            1 - archived,
            archived,
            0,
            List.of(new BlockCounts.StreamCount(stream, 1)));
    return new BlockCounted(
        at(ms), RUN, 0, new BlockLedger(new EventSpans.Span(0, 9), closed, false, counts));
  }

  private static Raced raced(int ms, int builtMs, int headStartMs) {
    return new Raced(at(ms), new Event(2, ms), 1, at(builtMs), headStartMs);
  }
}
