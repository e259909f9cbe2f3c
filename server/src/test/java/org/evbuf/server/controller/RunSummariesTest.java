package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.server.controller.UnclosedWriters.MAX_LISTED;
import static org.evbuf.server.controller.UnclosedWriters.RECONNECT_MS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.BusyTime;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunSummary;
import org.evbuf.protocol.RunSummary.UnclosedWriter;
import org.evbuf.protocol.SeenEvents;
import org.evbuf.protocol.WriterNews;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.controller.RunSummaries.Update;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunSummariesTest {
  private static final long RUN = 1;
  private static final long NOW_MS = 1_000_000;
  private static final long LATER_MS = NOW_MS + RECONNECT_MS;

  private final MapMachine machine = MapMachineTest.holding(ModelCluster.formed(3).map);

  @BeforeEach
  void openRun() {
    machine.apply(MapMachineTest.opening(RUN, machine.map()), 0);
  }

  @Test
  void aWriterHasTimeToReconnectBeforeItIsShown() {
    hear(ended(7, 1));
    assertThat(summary(machine, LATER_MS - 1).unclosed()).isZero();
    assertThat(summary(machine, LATER_MS).unclosed()).isOne();
  }

  @Test
  void onlyTheNewsOfAWritersLatestConnectionCounts() {
    hear(ended(7, 1), ended(7, 3), back(7, 3), ended(7, 3), back(7, 2));
    assertThat(summary(machine, LATER_MS).unclosed()).isOne();
    hear(back(7, 5), ended(7, 4));
    assertThat(summary(machine, LATER_MS).unclosed()).isZero();
  }

  @Test
  void aSilentWriterIsListedUntilItsGatewaySpeaksAgainAlsoAfterACheckpoint() {
    hear(back(7, 1), back(8, 1), WriterNews.closed(RUN, 8, 1), back(8, 1));
    ByteBuf saved = Unpooled.buffer();
    machine.eagerItems().forEach(item -> item.write(saved));
    assertThat((long) saved.readableBytes()).isLessThanOrEqualTo(machine.snapshotBytes());
    MapMachine loaded = MapMachineTest.holding(ClusterMap.NONE);
    while (saved.isReadable()) {
      loaded.readItem(saved);
    }
    assertThat(loaded.summaries().connectedWriters()).containsExactly(7L);
    assertThat(summary(machine, LATER_MS).unclosed()).isZero();

    Update silence =
        new Update(
            LATER_MS,
            BusyTime.NONE,
            List.of(),
            List.of(),
            Uptime.UNKNOWN,
            List.of(),
            List.of(7L, 8L));
    machine.apply(Update.CODEC.encode(silence), 0);
    assertThat(summary(machine, LATER_MS).unclosed()).isOne();
    hear(back(7, 1));
    assertThat(summary(machine, LATER_MS).unclosed()).isZero();
  }

  @Test
  void theOldestWritersAreOnlyCountedAndACheckpointHoldsAll() {
    for (int writer = 1; writer <= MAX_LISTED + 10; writer++) {
      hear(ended(writer, 1));
    }
    ByteBuf saved = Unpooled.buffer();
    machine.eagerItems().forEach(item -> item.write(saved));
    assertThat((long) saved.readableBytes())
        .isLessThan(1 << 20)
        .isLessThanOrEqualTo(machine.snapshotBytes());
    MapMachine loaded = MapMachineTest.holding(ClusterMap.NONE);
    while (saved.isReadable()) {
      loaded.readItem(saved);
    }
    assertThat(loaded.digest()).isEqualTo(machine.digest());
    RunSummary summary = summary(loaded, LATER_MS);
    assertThat(summary.unclosed()).isEqualTo(MAX_LISTED + 10);
    assertThat(summary.unclosedWriters()).hasSize(MAX_LISTED);
    assertThat(summary.unclosedWriters().get(0).afterEvent()).contains(11L);
  }

  @Test
  void theTimeSinceAnOlderVersionsLastUpdateIsNoOutage() {
    update(NOW_MS, Uptime.UNKNOWN);
    update(NOW_MS + 60_000, new Uptime(1000, 1000));
    assertThat(summary(machine, 0).busy()).isEqualTo(BusyTime.NONE);
    update(NOW_MS + 80_000, new Uptime(2000, 1000));
    assertThat(summary(machine, 0).busy()).isEqualTo(new BusyTime(0, 0, 19_000));
  }

  @Test
  void aRunThatWasStoredPlainlyIsPackedWithEveryNumber() {
    RunSummaries.Run run =
        new RunSummaries.Run(
            RUN,
            NOW_MS,
            NOW_MS - 1,
            new BusyTime(2, 3, 4),
            new BusyTime(50, 60, 70),
            new RefusalCounts(8, 9, 10, Long.MAX_VALUE, 12),
            new SeenEvents(13, 14_000, 15),
            16);
    ByteBuf plain = Unpooled.buffer().writeLong(-1).writeLong(-1);
    Codec.of(RunSummaries.Saved.class).write(plain, run);

    ByteBuf packed = Unpooled.buffer();
    machine.readItem(plain).write(packed);
    MapMachine loaded = MapMachineTest.holding(machine.map());
    loaded.readItem(packed);

    assertThat(packed.writerIndex()).isLessThan(plain.writerIndex() / 2);
    assertThat(loaded.digest()).isEqualTo(machine.digest());
    assertThat(summary(loaded, 0).refused()).isEqualTo(run.refused());
  }

  private void hear(WriterNews... news) {
    update(NOW_MS, Uptime.UNKNOWN, news);
  }

  private void update(long nowMs, Uptime uptime, WriterNews... news) {
    Update update = new Update(nowMs, BusyTime.NONE, List.of(), List.of(), uptime, List.of(news));
    machine.apply(Update.CODEC.encode(update), 0);
  }

  private static WriterNews back(long writer, int connection) {
    return WriterNews.closed(RUN, writer, connection)
        .connectedAs(new UnclosedWriter("connected", Optional.empty()));
  }

  /** With the longest name. */
  private static WriterNews ended(long writer, int connection) {
    return back(writer, connection)
        .endedAs(new UnclosedWriter("€".repeat(100), Optional.of(writer)));
  }

  private static RunSummary summary(MapMachine of, long askedMs) {
    return ((Reply.Summary) of.summarise(RUN, askedMs)).summary();
  }
}
