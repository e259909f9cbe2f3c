package org.evbuf.client.core.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Fragment;
import org.evbuf.client.MeteredReads.Meter;
import org.evbuf.client.Scan;
import org.evbuf.client.Span;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeLoop;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Selection;
import org.junit.jupiter.api.Test;

class ScanTest {
  private final FakeCluster cluster = new FakeCluster(40);
  private final FakeLoop loop = cluster.loop;
  private final EvbufClient client = cluster.client();

  private void store(long event, int subdetector, byte[] value) {
    cluster.stored.add(new Fragment(event, subdetector, value));
  }

  private static String keyOf(Fragment fragment) {
    return fragment.event()
        + "/"
        + fragment.subdetector()
        + "/"
        + Arrays.hashCode(fragment.value());
  }

  private List<String> storedKeys() {
    return cluster.stored.stream().map(ScanTest::keyOf).toList();
  }

  private List<String> readInto(List<String> keys, Scan scan) {
    for (List<Fragment> page = loop.await(scan.next());
        !page.isEmpty();
        page = loop.await(scan.next())) {
      page.forEach(fragment -> keys.add(keyOf(fragment)));
    }
    return keys;
  }

  @Test
  void anySpanGivesExactlyItsFragmentsInOrder() {
    SplittableRandom random = new SplittableRandom(5);
    long[] clumps = {0, 5_000, Long.MAX_VALUE - 1_500, -3_000};
    for (int i = 0; i < 1_500; i++) {
      long event = clumps[random.nextInt(4)] + random.nextInt(3_000);
      store(i % 10 == 0 ? random.nextLong() : event, random.nextInt(4), new byte[i % 7]);
    }
    store(-1L, 3, new byte[1]);
    List<Fragment> all = List.copyOf(cluster.stored);
    assertThat(readInto(new ArrayList<>(), client.scan(RUN, 0, -1L))).isEqualTo(storedKeys());
    for (int i = 0; i < 60; i++) {
      int from = random.nextInt(all.size());
      int to = Math.min(all.size() - 1, from + random.nextInt(1 << random.nextInt(11)));
      Fragment first = all.get(from);
      Fragment last = all.get(to);
      Span span = new Span(first.event(), first.subdetector(), last.event(), last.subdetector());
      Selection selection = i % 2 == 0 ? Selection.ALL : Selection.of(1, 3);
      assertThat(readInto(new ArrayList<>(), client.scan(RUN, span, selection)))
          .as("%s", span)
          .isEqualTo(
              all.subList(from, to + 1).stream()
                  .filter(fragment -> selection.includes(fragment.subdetector()))
                  .map(ScanTest::keyOf)
                  .toList());
    }
  }

  @Test
  void onlyGroupsWithAShareAreAskedAndEmptyRangesAreNotWalked() {
    assertThat(loop.await(client.scan(RUN, 60, 130).next())).isEmpty();
    assertThat(cluster.received(Request.Read.class)).hasSize(3);
    assertThat(loop.await(client.scan(RUN, 0, -1L).next())).isEmpty();
    assertThat(cluster.received(Request.Read.class)).hasSize(3 + 40);
  }

  @Test
  void largeSparseFragmentsAreReadAgainInsteadOfAllBeingHeld() {
    byte[] value = new byte[4 << 20];
    for (int group = 1; group <= 24; group++) {
      long event = group * 1_000_000L;
      while (cluster.groupOf(event) != group) {
        event += 64;
      }
      store(event, 0, value);
    }
    assertThat(readInto(new ArrayList<>(), client.scan(RUN, 0, -1L))).isEqualTo(storedKeys());
    assertThat(cluster.received(Request.Read.class).size()).isBetween(41, 40 + 24);
  }

  @Test
  void denseRangesOfUnevenSizesComeWholeWhileBuffersAreToppedUpAndDropped() {
    SplittableRandom random = new SplittableRandom(7);
    for (long range = 0; range < 90; range++) {
      byte[] value = new byte[1 << random.nextInt(10, 18)];
      LongStream.range(64 * range, 64 * range + 64).forEach(event -> store(event, 0, value));
    }
    assertThat(readInto(new ArrayList<>(), client.scan(RUN, 0, -1L))).isEqualTo(storedKeys());
  }

  @Test
  void aFirstPageOfDenseNumbersTakesOneRequest() {
    byte[] value = new byte[80_000];
    LongStream.range(0, 3_000).forEach(event -> store(event, 0, value));
    AtomicLong metered = new AtomicLong();
    List<Fragment> page = firstPage(metered::addAndGet, 0);
    loop.pass(1_000);
    assertThat(cluster.received(Request.Read.class)).hasSize(1);
    assertThat(metered.get()).isBetween(MergingScan.bytesOf(page), 2L << 20);
  }

  @Test
  void firstPagesOfSparseNumbersLeaveNoGapAndHoldLittle() {
    SplittableRandom random = new SplittableRandom(9);
    byte[] large = new byte[4 << 20];
    for (int i = 0; i < 100; i++) {
      store(random.nextLong(1L << 40), 0, i % 16 == 0 ? large : new byte[i]);
    }
    List<String> keys = new ArrayList<>();
    for (long next = 0; ; ) {
      AtomicLong metered = new AtomicLong();
      List<Fragment> page = firstPage(metered::addAndGet, next);
      assertThat(metered.get()).isBetween(MergingScan.bytesOf(page), 9L << 20);
      if (page.isEmpty()) {
        break;
      }
      page.forEach(fragment -> keys.add(keyOf(fragment)));
      next = page.get(page.size() - 1).event() + 1;
    }
    assertThat(keys).isEqualTo(storedKeys());
  }

  @Test
  void aFirstPageFailsIfItsMeterRefuses() {
    store(0, 0, new byte[100_000]);
    Meter stingy =
        bytes -> {
          if (bytes > 50_000) {
            throw new EvbufException(Answer.FULL, "no room");
          }
        };
    assertThatThrownBy(() -> firstPage(stingy, 0)).hasMessageContaining("no room");
  }

  private List<Fragment> firstPage(Meter meter, long firstEvent) {
    return loop.await(
        client.metered(meter).firstPage(RUN, Span.ofEvents(firstEvent, -1L), Selection.ALL));
  }

  @Test
  void anUnreachableGroupStopsTheScanWhichResumesWithoutAGap() {
    LongStream.range(0, 400).forEach(i -> store(i * 16, 0, new byte[1]));
    FakeNode owner = cluster.node(cluster.groupOf(640));
    owner.kill();
    Scan scan = client.scan(RUN, 0, -1L);
    List<String> keys = new ArrayList<>();
    assertThatThrownBy(() -> readInto(keys, scan)).hasMessageContaining("NO_MAJORITY");
    assertThat(keys).isEqualTo(storedKeys().subList(0, 40));
    owner.revive();
    assertThat(readInto(keys, scan)).isEqualTo(storedKeys());
  }

  @Test
  void aPageHasItsWholeDeadlineThoughItsReadAheadBeganEarlier() {
    LongStream.range(0, 400).forEach(i -> store(i * 16, 0, new byte[1]));
    FakeNode owner = cluster.node(cluster.groupOf(640));
    owner.kill();
    Scan scan = client.scan(RUN, 0, -1L);
    for (int fragments = 0; fragments < 40; ) {
      fragments += loop.await(scan.next()).size();
    }
    loop.pass(4_000);
    CompletableFuture<List<Fragment>> page = scan.next();
    loop.pass(2_000);
    owner.revive();
    assertThat(page).isNotCompletedExceptionally();
    assertThat(loop.await(page).get(0).event()).isEqualTo(640);
  }

  @Test
  void aPageWhoseCallWasCancelledGoesToTheNextCall() {
    LongStream.range(0, 400).forEach(i -> store(i * 16, 0, new byte[1]));
    for (int pauseMs : new int[] {1_000, 0}) {
      Scan scan = client.scan(RUN, 0, -1L);
      scan.next().cancel(false);
      loop.pass(pauseMs);
      assertThat(readInto(new ArrayList<>(), scan)).isEqualTo(storedKeys());
    }
  }

  @Test
  void anEmptyValueIsNotAMissingOne() {
    store(1, 2, new byte[0]);
    assertThat(loop.await(client.get(RUN, 1, 2))).hasValue(new byte[0]);
    assertThat(loop.await(client.get(RUN, 1, 3))).isEmpty();
  }

  @Test
  void anEmptyPageSaysWhereTheScanGoesOn() {
    store(1, 2, new byte[1]);
    List<Long> askedFrom = new ArrayList<>();
    cluster.node(cluster.groupOf(0)).script =
        request ->
            request instanceof Request.Read read
                    && askedFrom.add(read.firstEvent())
                    && askedFrom.size() == 1
                ? new Reply.Page(Fragments.NONE, true, 1, false)
                : null;
    assertThat(readInto(new ArrayList<>(), client.scan(RUN, 0, 1))).isEqualTo(storedKeys());
    assertThat(askedFrom).containsExactly(0L, 1L);
  }

  @Test
  void aValueThatFailsItsHashIsNeverReturned() {
    Fragments damaged = FakeCluster.pack(List.of(new Fragment(1, 2, new byte[] {5})));
    damaged.values().setByte(0, 6);
    cluster.node(cluster.groupOf(1)).script =
        request -> request instanceof Request.Read ? new Reply.Page(damaged, false) : null;
    assertThatThrownBy(() -> loop.await(client.get(RUN, 1, 2)))
        .hasMessageContaining("DAMAGED: subdetector 2 of event 1");
  }

  @Test
  void badReadsAreRefusedWithTheirCause() {
    assertThatThrownBy(() -> loop.await(client.scan(RUN, -1L, 5).next()))
        .hasMessageContaining("INVALID: the span's first event, 18446744073709551615, is after");
    assertThatThrownBy(() -> loop.await(client.get(RUN, 1, 4096)))
        .hasMessageContaining("INVALID: a subdetector must be 0 to 4095");
    assertThatThrownBy(() -> loop.await(client.read(RUN, 1, 0, Selection.ALL)))
        .hasMessageContaining("INVALID: a token must be");
    assertThatThrownBy(() -> loop.await(client.get(8, 1, 0)))
        .hasMessageContaining("INVALID: run 8 has not been opened");
  }
}
