package org.evbuf.bench.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.evbuf.bench.time.TimeReport;
import org.evbuf.monitor.TurnTimes;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;

/**
 * The verdict and figures of one benchmark. journal/measurements/benchmark-records.md defines each
 * field.
 */
public record Report(
    String workload,
    @JsonUnwrapped Saving saving,
    long seed,
    int shares,
    double clockErrorMs,
    boolean ok,
    boolean lossless,
    List<String> violations,
    List<String> shortfalls,
    long eventsTriggered,
    long eventsFinished,
    double eventsPerS,
    @JsonUnwrapped Puts puts,
    @JsonUnwrapped Traffic traffic,
    @JsonUnwrapped Claims claims,
    @JsonUnwrapped Costs costs,
    @JsonUnwrapped Nodes nodes,
    @JsonUnwrapped Delays delays,
    @JsonUnwrapped Local local,
    @Nullable Overload overload,
    TimeReport time,
    List<Second> timeline,
    List<MachineTimeline> machines) {

  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /** Percentiles in milliseconds. */
  public record Spread(double p50, double p99, double max) {
    public static Spread of(Histogram micros) {
      return of(micros, micros.getMaxValue());
    }

    /** A histogram rounds values up, which must not take a percentile past the true maximum. */
    static Spread of(Histogram micros, long maxUs) {
      return new Spread(
          Math.min(maxUs, micros.getValueAtPercentile(50)) / 1e3,
          Math.min(maxUs, micros.getValueAtPercentile(99)) / 1e3,
          maxUs / 1e3);
    }
  }

  public record Puts(
      long refusedPuts,
      long unknownPuts,
      Map<Answer, Long> unsavedPuts,
      Spread putMs,
      Spread putMsOutsideFaults,
      Spread sendLagMs,
      double longestPutStallMs,
      double readoutMemoryUsed,
      long retries,
      long conflicts,
      long rangeReads,
      long failedRangeReads) {}

  public record Claims(
      long claims,
      long staleActionsRejected,
      long leasesLost,
      Spread readyToClaimMs,
      @Nullable Spread youngerThanOldestMs,
      long backlogAtEnd,
      @Nullable Double drainEventsPerS) {}

  /** Null where the operating system wasn't sampled. */
  public record Costs(
      @Nullable Double serverCpuMsPerEvent,
      @Nullable Double clientCpuMsPerEvent,
      @Nullable Double serverCpuBusiestOverMedian,
      @Nullable Double diskBytesPerPayloadByte,
      @Nullable Double nodeRssMbMax,
      Occasions perEvent) {}

  public record Nodes(
      @Nullable Double claimsBusiestOverMean,
      @Nullable Double storedBusiestOverMean,
      @Nullable Double repairS,
      boolean lackingCopies,
      long elections,
      @Nullable Double finalFillPercent) {}

  /** Why puts waited. */
  public record Delays(
      List<PutCauses.Count> putCauses,
      List<String> slowPuts,
      List<Long> longestPutMsByShare,
      @JsonUnwrapped Failovers failovers,
      @JsonUnwrapped Decisions decisions,
      TurnTimes turnCpuMs) {}

  /** What only a benchmark that ran the nodes itself can tell. */
  public record Local(
      @Nullable Double scale,
      @Nullable Double losslessRate,
      List<Trial> trials,
      List<String> faults,
      List<String> nodeDeaths) {
    public static final Local NONE = new Local(null, null, List.of(), List.of(), List.of());
  }

  /** One step of the search for the highest lossless rate. */
  public record Trial(double scale, double eventsPerS, boolean lossless, List<String> shortfalls) {}

  /**
   * Whole events and puts count in the second in which they were due. The backlog is that at the
   * second's end.
   *
   * @param unknown those of the unsaved puts that ended in doubt
   */
  public record Second(
      int second,
      long triggered,
      long whole,
      long finished,
      long unsaved,
      long unknown,
      Spread putMs,
      @Nullable Double unreadMbMax,
      long backlog) {}

  public Report with(Local newLocal) {
    return new Report(
        workload,
        saving,
        seed,
        shares,
        clockErrorMs,
        ok,
        lossless,
        violations,
        shortfalls,
        eventsTriggered,
        eventsFinished,
        eventsPerS,
        puts,
        traffic,
        claims,
        costs,
        nodes,
        delays,
        newLocal,
        overload,
        time,
        timeline,
        machines);
  }

  public void write(Path file) throws IOException {
    writeJson(file, this);
  }

  /** In the style of a report. */
  public static void writeJson(Path file, Object value) throws IOException {
    Files.writeString(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }

  public static <T> T readJson(Path file, Class<T> type) throws IOException {
    return JSON.readValue(file.toFile(), type);
  }

  /** Null if the report in this file lacks it. */
  public static <T> @Nullable T readField(Path file, String name, Class<T> type)
      throws IOException {
    JsonNode field = JSON.readTree(file.toFile()).get(name);
    return field == null ? null : JSON.treeToValue(field, type);
  }

  /** The main figures on one line, as {@code name=value}. */
  public String summary() {
    return String.format(
        Locale.ROOT,
        "RESULT %s ok=%s whole=%d/%d %s refused_puts=%d unknown_puts=%d %s"
            + " lossless=%s violations=%d events_per_s=%s finished=%d/%d"
            + " put_ms=%.1f/%.1f/%.1f send_lag_ms=%.1f/%.1f/%.1f ready_to_claim_ms=%.1f/%.1f/%.1f drain_events_per_s=%s"
            + " server_cpu_ms_per_event=%s client_cpu_ms_per_event=%s %s disk_bytes_per_payload_byte=%s"
            + " node_rss_mb_max=%s claims_busiest_over_mean=%s repair_s=%s elections=%d false_elections=%d handovers=%d unexplained_handovers=%d unexplained_verdicts=%d turn_cpu_ms=%d/%d leases_lost=%d node_deaths=%d%s%s",
        workload,
        ok,
        saving.eventsSavedWhole(),
        eventsTriggered,
        saving.summary(),
        puts.refusedPuts,
        puts.unknownPuts,
        traffic.summary(),
        lossless,
        violations.size(),
        eventsPerS,
        eventsFinished,
        eventsTriggered,
        puts.putMs.p50,
        puts.putMs.p99,
        puts.putMs.max,
        puts.sendLagMs.p50,
        puts.sendLagMs.p99,
        puts.sendLagMs.max,
        claims.readyToClaimMs.p50,
        claims.readyToClaimMs.p99,
        claims.readyToClaimMs.max,
        claims.drainEventsPerS,
        costs.serverCpuMsPerEvent,
        costs.clientCpuMsPerEvent,
        costs.perEvent.summary(),
        costs.diskBytesPerPayloadByte,
        costs.nodeRssMbMax,
        nodes.claimsBusiestOverMean,
        nodes.repairS,
        nodes.elections,
        delays.failovers.falseElections(),
        delays.failovers.handovers(),
        delays.decisions.unexplainedHandovers(),
        delays.decisions.unexplainedVerdicts(),
        delays.turnCpuMs.p999(),
        delays.turnCpuMs.max(),
        claims.leasesLost,
        local.nodeDeaths.size(),
        overload == null ? "" : overload.summary(),
        local.losslessRate == null ? "" : " lossless_rate=" + local.losslessRate);
  }

  /** To three decimals, which is finer than any of the figures is measured. */
  public static double round(double value) {
    return Math.round(value * 1000) / 1000.0;
  }

  public static @Nullable Double roundOrNull(@Nullable Double value) {
    return value == null || !Double.isFinite(value) ? null : round(value);
  }
}
