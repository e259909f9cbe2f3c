package org.evbuf.bench.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class RunHistoryTest {
  private static RunHistory deleting(int... events) {
    Map<PlainClaim, IndexSet> claims =
        Map.of(PlainClaim.DELETED, IndexSet.of(RoaringBitmap.bitmapOf(events)));
    return new RunHistory(1, List.of(), new int[0], claims, List.of(), List.of(), List.of(), 0);
  }

  private static List<Integer> deletedBy(RunHistory share) {
    List<Integer> events = new ArrayList<>();
    share.plainClaims().values().forEach(indexes -> indexes.forEach(events::add));
    return events;
  }

  @Test
  void poolingHidesNoEventThatTwoSharesDeleted() {
    assertThat(RunHistory.pooled(List.of(deleting(0, 3), deleting(1, 4), deleting(2, 4))))
        .map(RunHistoryTest::deletedBy)
        .containsExactly(List.of(0, 1, 2, 3, 4), List.of(), List.of(4));
  }
}
