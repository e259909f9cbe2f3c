package org.evbuf.audit.clients;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.FeatureEntry.ShareUsed;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;

/**
 * Fills a held run's share, tries another run beside it, and lets the filters drain it.
 *
 * @param roomBytes how much payload the whole cluster could hold with the fewest copies
 */
record ShareTrial(FeatureCalls calls, long roomBytes) {
  private static final int SHARE_PERCENT = 5;
  private static final int STEPS_PER_SHARE = 100;

  /** It takes the next run's number too. */
  void take(long run) {
    calls.open(run, StagedRun.SETTINGS.withMaxFillPercent(SHARE_PERCENT));
    calls.open(run + 1, StagedRun.SETTINGS);
    calls.hold(run, 0, true);
    long shareBytes = roomBytes * SHARE_PERCENT / 100;
    int length = (int) Math.min(1 << 20, shareBytes / STEPS_PER_SHARE / StagedRun.SUBDETECTORS);
    long savedBytes = 0;
    Map<PlannedFragment, PutResult> left = Map.of();
    long number = 0;
    while (savedBytes <= 3 * shareBytes && !lacksRoom(left)) {
      Collection<PlannedFragment> pieces =
          left.isEmpty() ? whole(new Event(run, number++), length) : left.keySet();
      left = calls.put(pieces);
      savedBytes += (long) length * (pieces.size() - left.size());
      calls.pause(50);
    }
    int fillBefore = fillPermille();
    Map<PlannedFragment, PutResult> beside = calls.put(whole(new Event(run + 1, 0), length));
    calls.add(
        new ShareUsed(
            run, savedBytes, shareBytes, lacksRoom(beside), Math.max(fillBefore, fillPermille())));
    calls.hold(run, 0, false);
    calls.settle(left.keySet());
    calls.settle(beside.keySet());
    for (long each : List.of(run, run + 1)) {
      calls.close(each);
      calls.awaitEnd(each);
      calls.count(each);
    }
  }

  private int fillPermille() {
    return calls.insist(() -> calls.client.busy()).fillPermille();
  }

  private static boolean lacksRoom(Map<PlannedFragment, PutResult> results) {
    return results.values().stream()
        .anyMatch(result -> result.answer() == Answer.FULL && !result.overloaded());
  }

  private static List<PlannedFragment> whole(Event event, int length) {
    return IntStream.range(0, StagedRun.SUBDETECTORS)
        .mapToObj(event::key)
        .map(key -> new PlannedFragment(key, length, key.hashCode()))
        .toList();
  }
}
