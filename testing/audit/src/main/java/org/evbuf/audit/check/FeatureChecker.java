package org.evbuf.audit.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.Acted;
import org.evbuf.audit.history.FeatureEntry.Claimed;
import org.evbuf.audit.history.FeatureEntry.Filed;
import org.evbuf.audit.history.FeatureEntry.Raced;
import org.evbuf.audit.history.FeatureEntry.Replayed;
import org.evbuf.audit.history.FeatureEntry.Sent;
import org.evbuf.audit.history.FeatureEntry.ShareUsed;

/** Holds the record of the farm's features against their promises. */
public final class FeatureChecker {
  /** A run overshoots its share by what arrives until all nodes have heard. */
  private static final int OVERSHOOT = 2;

  private static final int AMPLE_ROOM_PERMILLE = 250;

  private final List<Violation> violations = new ArrayList<>();
  private final Map<Long, StagedHistory> runs = new TreeMap<>();
  private final Map<Integer, List<Raced>> racesByGroup = new HashMap<>();

  private FeatureChecker() {}

  public static List<Violation> check(List<FeatureEntry> entries) {
    FeatureChecker checker = new FeatureChecker();
    entries.forEach(checker::sort);
    for (StagedHistory run : checker.runs.values()) {
      for (StagedEvent event : run.events.values()) {
        new StageRules(run, event).check();
        new KeepRules(run, event).check();
      }
      new BlockRules(run).check();
      run.all(ShareUsed.class).forEach(share -> checkShare(run, share));
      run.all(Replayed.class)
          .forEach(
              replay ->
                  run.forbid(
                      replay.succeeded() && !replay.lacking().isEmpty(),
                      Promise.KEPT,
                      "a replay succeeded without all its fragments",
                      replay));
    }
    checker.racesByGroup.values().forEach(checker::checkOrder);
    return checker.violations;
  }

  private void sort(FeatureEntry entry) {
    StagedHistory run = historyOf(entry);
    run.add(entry);
    if (entry instanceof Sent put) {
      run.of(put.value().key().event()).puts.add(put);
    } else if (entry instanceof Claimed claim) {
      run.of(claim.event()).claims.add(claim);
    } else if (entry instanceof Acted act) {
      run.of(act.event()).acts.add(act);
    } else if (entry instanceof Filed file) {
      file.rows()
          .forEach(
              row ->
                  run.of(row.event())
                      .copies
                      .add(new StagedEvent.Copy(file.when(), file.stream(), row)));
    } else if (entry instanceof Raced claim) {
      racesByGroup.computeIfAbsent(claim.group(), first -> new ArrayList<>()).add(claim);
    }
  }

  private StagedHistory historyOf(FeatureEntry entry) {
    return runs.computeIfAbsent(entry.run(), first -> new StagedHistory(violations));
  }

  private static void checkShare(StagedHistory run, ShareUsed share) {
    run.forbid(
        share.savedBytes() > OVERSHOOT * share.shareBytes(),
        Promise.SHARE,
        "a run took far more than its share",
        share);
    run.forbid(
        share.neighbourRefused() && share.fillPermille() < AMPLE_ROOM_PERMILLE,
        Promise.SHARE,
        "a full share stopped another run",
        share);
  }

  private void checkOrder(List<Raced> claims) {
    for (Raced first : claims) {
      Optional<Raced> passed =
          claims.stream()
              .filter(
                  other ->
                      other.built().precedes(first.when()) && first.when().precedes(other.when()))
              .filter(
                  other ->
                      other.built().endUs() - other.headStartMs() * 1000L
                          < first.built().startUs() - first.headStartMs() * 1000L)
              .findFirst();
      historyOf(first)
          .forbid(
              passed.isPresent(),
              Promise.HEAD_START,
              "an event was claimed out of turn",
              first,
              passed);
    }
  }
}
