package org.evbuf.server.fuzz;

import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSummary;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.Sender;
import org.evbuf.protocol.WriterNews;

/** Requests that a node would act on, so that an extreme field gets far. Some are very large. */
final class LikelyRequests {
  static final int KINDS = 14;

  private static final Request.Age AGE = new Request.Age(0, 5_000);
  private static final int[] ROWS = {1, 1, 100, 100, 100, 100, Limits.MAX_BATCH_FRAGMENTS};

  private final RandomGenerator random;
  private final ClusterMap map;
  private final RunRecord run;

  /** The run's ranges must be wider than any batch. */
  LikelyRequests(RandomGenerator random, ClusterMap map, RunRecord run) {
    this.random = random;
    this.map = map;
    this.run = run;
  }

  Request next(int kind) {
    long event = run.settings().rangeWidth() * random.nextInt(50);
    int group = map.groupListOf(run)[map.placementOf(run).slotOf(event)];
    int rows = ROWS[random.nextInt(ROWS.length)];
    Request.Put put = put(group, event, rows, rows == 100 ? 10_000 : 0);
    byte[] table = put.fragments().table();
    long number = run.run();
    return switch (kind) {
      case 0, 1, 2 -> put;
      case 3 -> new Request.Compare(group, number, table, AGE, put.senders());
      case 4 -> held(new Request.HeldBatch(group, number, table, AGE, put.senders()));
      case 5 -> new Request.AskCredit(1 << 20, 0, 1 << 20);
      case 6, 7 -> new Request.Watch(Queue.READY, 1, Limits.MAX_WATCH_MS, Optional.of(someRuns()));
      case 8 ->
          new Request.Claim(
              Queue.READY,
              100,
              100,
              100,
              1,
              Selection.of(0),
              Optional.of(someRuns()),
              0,
              0,
              true,
              "w");
      case 9 ->
          new Request.Read(group, number, event, 0, event + rows, 0, Selection.ALL, 0, 1 << 20);
      case 10 ->
          new Request.Act(
              group,
              List.of(new Action(Action.Kind.KEEP, number, event, 1, "a")),
              true,
              Optional.of(List.of(new byte[1])));
      case 11 -> report();
      case 12 -> new Request.TellLag(1, 1_000, 1 << 20);
      default -> put(group, event, 450_000, 0);
    };
  }

  Request.Put put(int group, long firstEvent, int rows, int length) {
    byte[] table = new byte[rows * FragmentTable.ROW_BYTES];
    long hash = FragmentHasher.hash(new byte[length], 0, length);
    for (int row = 0; row < rows; row++) {
      FragmentTable.setRow(table, row, firstEvent + row, 0, length, hash);
    }
    List<Sender> senders =
        IntStream.range(0, rows)
            .mapToObj(row -> new Sender(Integer.toString(row, Character.MAX_RADIX), 1))
            .toList();
    Fragments fragments = new Fragments(table, Unpooled.wrappedBuffer(new byte[rows * length]));
    return new Request.Put(group, run.run(), fragments, AGE, senders);
  }

  private Request held(Request.HeldBatch batch) {
    int most = Request.Held.MAX_FRAGMENTS / batch.rows().count();
    return new Request.Held(
        Collections.nCopies(random.nextInt(4) == 0 ? most : 1, batch), 1 << 20, 0);
  }

  private Runs someRuns() {
    return new Runs(0, random.nextLong(run.run(), Limits.MAX_RUN));
  }

  private Request report() {
    RunSummary.UnclosedWriter shown =
        new RunSummary.UnclosedWriter("w".repeat(100), Optional.empty());
    return new Request.ReportRefusals(
        new RefusalReport(random.nextLong(), 1, List.of()),
        LongStream.range(0, WriterNews.MAX_PER_REPORT)
            .mapToObj(writer -> WriterNews.closed(run.run(), writer, 1).connectedAs(shown))
            .toList());
  }
}
