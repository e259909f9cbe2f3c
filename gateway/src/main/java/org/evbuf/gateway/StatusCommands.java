package org.evbuf.gateway;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.evbuf.client.EvbufClient;
import org.evbuf.monitor.Monitor;
import org.evbuf.monitor.Summary;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;

/** What run control asks: which runs there are, what they were opened with, and the status. */
final class StatusCommands {
  private static final int RUNS_PER_PAGE = 1000;

  /** A status takes a thread and every node's report, so those who ask meanwhile share it. */
  private static final Map<EvbufClient, CompletableFuture<Result>> STATUSES =
      new ConcurrentHashMap<>();

  private StatusCommands() {}

  static CompletableFuture<Result> runs(Session session, Arguments arguments) {
    boolean hasStart = arguments.remaining() > 0;
    if (hasStart && !arguments.keyword().equals("FROM")) {
      throw arguments.invalid("only FROM may follow");
    }
    long from = hasStart ? arguments.run() : 0;
    arguments.end();
    return EncodedResult.of(
        session,
        session.client.admin().map().thenApplyAsync(map -> pageOf(map, from), session.thread));
  }

  private static Result pageOf(ClusterMap map, long from) {
    List<RunRecord> page =
        map.runs().stream()
            .filter(record -> record.run() >= from)
            .sorted(Comparator.comparingLong(RunRecord::run))
            .limit(RUNS_PER_PAGE)
            .toList();
    return out -> {
      out.array(page.size());
      page.forEach(record -> out.array(2).integer(record.run()).text(record.state().name()));
    };
  }

  static CompletableFuture<Result> run(Session session, Arguments arguments) {
    long run = arguments.run();
    arguments.end();
    return EncodedResult.of(
        session,
        session.client.admin().run(run).thenApply(record -> out -> out.value(fieldsOf(record))));
  }

  private static Map<String, Object> fieldsOf(RunRecord record) {
    RunSettings settings = record.settings();
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("run", record.run());
    fields.put("state", record.state());
    fields.put("identity", Provenance.nameOf(record.provenance().identity()));
    fields.put("subdetectors", settings.subdetectors());
    fields.put("names", record.description().names());
    fields.put("labels", record.description().labels());
    fields.put("types", settings.types().all());
    fields.put("streams", settings.partialStreams());
    fields.put("stages", settings.stages().names());
    fields.put("held", settings.stages().heldNames());
    fields.put("endings", record.openEndings());
    record.lastEvent().ifPresent(event -> fields.put("last-event", Long.toUnsignedString(event)));
    fields.put("event-spacing", settings.eventSpacing());
    fields.put("range-width", settings.rangeWidth());
    fields.put("block-size", settings.blocks().size());
    fields.put("incomplete-after-ms", settings.incompleteAfterMs());
    fields.put("full-after-ms", settings.fullAfterMs());
    fields.put("retry-window-ms", settings.retryWindowMs());
    fields.put("claim-after-ms", settings.stages().claimAfterMs());
    fields.put("head-start-ms", settings.headStartMs());
    fields.put("quarantine-after", settings.quarantineAfter());
    fields.put("max-fill-percent", settings.maxFillPercent());
    fields.put("max-stopped-percent", settings.maxStoppedPercent());
    return fields;
  }

  static CompletableFuture<Result> status(Session session, Arguments arguments) {
    arguments.end();
    EvbufClient client = session.client;
    CompletableFuture<Result> status = new CompletableFuture<>();
    CompletableFuture<Result> begun = STATUSES.putIfAbsent(client, status);
    if (begun == null) {
      Thread thread = new Thread(() -> diagnose(client, status), "evbuf-status");
      thread.setDaemon(true);
      thread.start();
    }
    return EncodedResult.of(session, begun == null ? status : begun);
  }

  private static void diagnose(EvbufClient client, CompletableFuture<Result> status) {
    Result result;
    try {
      Summary summary = new Monitor(client).next();
      String json = summary.toJson();
      result =
          out -> {
            out.map(3).text("state").text(summary.state().name());
            out.text("sentence").text(summary.sentence()).text("json").text(json);
          };
    } catch (InterruptedException | RuntimeException failure) {
      result = Result.of(failure);
    }
    STATUSES.remove(client, status);
    status.complete(result);
  }
}
