package org.evbuf.client;

import java.util.List;
import java.util.stream.Collectors;

/**
 * What the groups that answered have counted, of a ledger that failed. It comes only {@linkplain
 * EvbufException#partialLedger with that failure}. It can't say up to which event all are finished.
 *
 * @param groups how many were asked
 * @param stoppedGroups those that gave no count, in order
 * @param finished at least so many were deleted, archived or discarded
 */
public record PartialLedger(
    int groups,
    List<Integer> stoppedGroups,
    long filling,
    long ready,
    long claimed,
    long kept,
    long quarantined,
    long finished) {
  private static final int MOST_NAMED = 16;

  String text() {
    String named =
        stoppedGroups.stream()
            .limit(MOST_NAMED)
            .map(String::valueOf)
            .collect(
                Collectors.joining(", ", "", stoppedGroups.size() > MOST_NAMED ? ", ..." : ""));
    String silent =
        "%d of %d groups gave no count: %s".formatted(stoppedGroups.size(), groups, named);
    return stoppedGroups.size() == groups
        ? silent
        : "%s. The others have %d filling, %d ready, %d claimed, %d kept, %d quarantined and %d finished"
            .formatted(silent, filling, ready, claimed, kept, quarantined, finished);
  }
}
