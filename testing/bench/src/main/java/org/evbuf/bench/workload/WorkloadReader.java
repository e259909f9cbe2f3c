package org.evbuf.bench.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.evbuf.bench.workload.Workload.Fault;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.RunSettings;

/** Reads a workload file, and refuses whatever it can't run exactly as written. */
public final class WorkloadReader {
  private static final double MAX_SECONDS = 86_400;
  private static final int MAX_MS = 3_600_000;
  private static final int MAX_CLIENTS = 100_000;
  private static final Set<Fault.Kind> NEED_DURATION =
      Set.of(Fault.Kind.WIPE, Fault.Kind.ROLLBACK, Fault.Kind.CORRUPT);

  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  private WorkloadReader() {}

  public static Workload read(Path file) {
    try {
      return parse(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      throw new BenchException("there is no workload file " + file, e);
    } catch (IOException | BenchException e) {
      throw new BenchException(file + ": " + e.getMessage(), e);
    }
  }

  public static Workload parse(String json) {
    return parse(json.getBytes(StandardCharsets.UTF_8));
  }

  private static Workload parse(byte[] json) {
    try {
      Fields top = new Fields(JSON.readTree(json), "");
      Workload workload = workload(top);
      top.finish();
      return workload;
    } catch (JsonProcessingException e) {
      String where = e.getLocation() == null ? "" : " on line " + e.getLocation().getLineNr();
      throw new BenchException("bad JSON" + where + ": " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new BenchException("bad JSON: " + e.getMessage(), e);
    }
  }

  private static Workload workload(Fields top) {
    top.require("name", "seconds", "runs");
    double seconds = top.number("seconds", MAX_SECONDS, 0.001, MAX_SECONDS);
    Fields cluster = top.object("cluster");
    int nodes = cluster.integer("nodes", 3, 1, 10_000);
    int perServer = cluster.integer("nodes_per_server", 1, 1, nodes);
    cluster.check(
        perServer == 1 || (nodes % perServer == 0 && nodes / perServer >= 3),
        "nodes_per_server",
        "must divide the " + nodes + " nodes among three servers or more");
    int replicas = cluster.integer("replicas", 1, 1, 5);
    cluster.check(replicas % 2 == 1, "replicas", "must be 1, 3 or 5");
    List<Workload.Run> runs = new ArrayList<>();
    for (Fields fields : top.objects("runs")) {
      Workload.Run run = run(fields, seconds);
      fields.check(
          runs.stream().noneMatch(other -> other.run() == run.run()),
          "run",
          "must differ from the other runs' numbers");
      runs.add(run);
    }
    top.check(!runs.isEmpty() || !top.has("runs"), "runs", "must hold a run");
    Fields scanners = top.object("scanners");
    Workload.Workers workers = workers(top.object("workers"));
    if (runs.stream().flatMap(run -> run.types().stream()).mapToLong(Workload.Type::workers).sum()
        >= workers.count()) {
      throw new BenchException("workers.count must be more than the types' own workers");
    }
    return new Workload(
        top.text("name", ""),
        top.whole("seed", 1, Long.MIN_VALUE, Long.MAX_VALUE),
        seconds,
        new Workload.Cluster(
            nodes,
            perServer,
            cluster.whole("capacity_mb", 2048, 1, 1L << 30),
            cluster.has("replicas") ? replicas : null,
            cluster.integer("cores", 0, 0, 10_000),
            cluster.flag("tls")),
        List.copyOf(runs),
        top.integer("readout_memory_ms", 2000, 1, MAX_MS),
        top.flag("expect_refusals"),
        workers,
        top.integer("archivers", 1, 0, MAX_CLIENTS),
        new Workload.Scanners(
            scanners.integer("count", 0, 0, MAX_CLIENTS),
            scanners.integer("events", 100, 1, 100_000),
            scanners.number("per_s", 1, 0, 10_000)),
        top.objects("faults").stream().map(fault -> fault(fault, nodes, perServer)).toList());
  }

  private static Workload.Run run(Fields run, double seconds) {
    double startS = run.number("start_s", 0, 0, seconds);
    double stopS = run.number("stop_s", seconds, 0, seconds);
    run.check(startS < stopS, "start_s", "must be before the run's stop");
    Fields numbering = run.object("numbering");
    Fields size = run.object("size");
    Workload.Readouts readouts = readouts(run);
    Workload.Flaws flaws =
        new Workload.Flaws(
            run.fraction("missing_fraction", 0),
            run.integer("incomplete_after_ms", 0, 0, Integer.MAX_VALUE),
            run.integer("full_after_ms", 0, 0, Integer.MAX_VALUE),
            run.fraction("retry_fraction", 0),
            run.fraction("conflict_fraction", 0),
            run.integer("retry_delay_ms", 0, 0, MAX_MS));
    return new Workload.Run(
        run.whole("run", 1, 0, Limits.MAX_RUN),
        startS,
        stopS,
        run.number("rate_hz", 1000, 0.001, 1e8),
        burst(run.object("burst")),
        run.integer("bunch", 1, 1, 1_000_000),
        new Workload.Numbering(
            numbering.unsigned("first", 0, 0),
            numbering.unsigned("step", 1, 1),
            numbering.number("skip_fraction", 0, 0, 0.999999),
            numbering.whole("jump_every", 0, 0, Long.MAX_VALUE),
            numbering.unsigned("jump_by", 0, 0)),
        run.whole("event_spacing", 0, 0, Limits.MAX_EVENT_SPACING),
        run.whole("range_width", 0, 0, Limits.MAX_RANGE_WIDTH),
        readouts,
        new Workload.Size(
            size.number("mean", 2048, 0, Limits.MAX_FRAGMENT_BYTES),
            size.number("sigma", 0, 0, 10),
            size.number("zipf", 0, 0, 10),
            size.fraction("giant_fraction", 0),
            size.integer("giant_bytes", 0, 0, Limits.MAX_FRAGMENT_BYTES)),
        flaws,
        types(run, readouts.subdetectors()));
  }

  private static List<Workload.Type> types(Fields run, int subdetectors) {

    List<Workload.Type> types = new ArrayList<>();
    for (Fields type : run.objects("types")) {
      type.require("name");
      types.add(
          new Workload.Type(
              type.text("name", "type" + types.size()),
              type.text("subdetectors", "0-" + (subdetectors - 1)),
              type.number("weight", 1, 1e-9, 1e9),
              type.number("size_factor", 1, 0, 1e6),
              type.integer("workers", 0, 0, MAX_CLIENTS)));
    }
    try {
      var unused = RunSettings.of(subdetectors).withTypes(TypePlan.declared(types));
    } catch (IllegalArgumentException wrong) {
      throw new BenchException("a run's types are wrong: " + wrong.getMessage(), wrong);
    }
    return List.copyOf(types);
  }

  private static Workload.Burst burst(Fields burst) {
    double periodS = burst.number("period_s", 20, 0.001, MAX_SECONDS);
    double onS = burst.number("on_s", 5, 0, MAX_SECONDS);
    double factor = burst.number("factor", 1, 0, 1e6);
    if (factor != 1) {
      burst.check(onS < periodS, "on_s", "must be less than period_s");
      burst.check(
          factor * onS <= periodS * (1 + 1e-9),
          "factor",
          "must be at most period_s / on_s to keep the mean");
    }
    return new Workload.Burst(periodS, onS, factor);
  }

  private static Workload.Readouts readouts(Fields run) {
    int subdetectors = run.integer("subdetectors", 40, 1, Limits.MAX_SUBDETECTORS);
    int count = run.integer("readouts", 40 % subdetectors == 0 ? 40 : subdetectors, 1, MAX_CLIENTS);
    run.check(
        count % subdetectors == 0,
        "readouts",
        "must be a multiple of the " + subdetectors + " subdetectors");
    Fields lag = run.object("lag");
    return new Workload.Readouts(
        subdetectors,
        count,
        run.integer("turn_events", 1, 1, 100_000_000),
        lag.fraction("readout_fraction", 0),
        lag.integer("ms", 0, 0, MAX_MS));
  }

  private static Workload.Workers workers(Fields workers) {
    Fields think = workers.object("think_ms");
    Workload.Fates fates =
        new Workload.Fates(
            workers.fraction("keep_fraction", 0.01),
            workers.fraction("release_fraction", 0),
            workers.fraction("pause_fraction", 0),
            workers.integer("pause_ms", 0, 0, MAX_MS),
            workers.fraction("crash_fraction", 0));
    workers.check(
        fates.releaseFraction() < 1, "release_fraction", "must be under 1 for any event to finish");
    return new Workload.Workers(
        workers.integer("count", 24, 1, MAX_CLIENTS),
        workers.integer("slots", 1, 1, 1_000_000),
        workers.number("start_s", 0, 0, MAX_SECONDS),
        workers.integer("lease_ms", 2000, Limits.MIN_LEASE_MS, Limits.MAX_LEASE_MS),
        think.number("mean", 5, 0, MAX_MS),
        think.number("sigma", 0, 0, 10),
        fates,
        workers.integer("first_read_subdetectors", 0, 0, Limits.MAX_SUBDETECTORS));
  }

  private static Fault fault(Fields fault, int nodes, int perServer) {
    fault.require("at_s", "do");
    Fault.Kind kind = fault.choice("do", Fault.Kind.KILL);
    if (NEED_DURATION.contains(kind)) {
      fault.require("for_s");
    }
    double forS = fault.number("for_s", 0, 0, MAX_SECONDS);
    double cores = fault.number("cores", 0, 0.05, 1000);
    fault.check(
        kind == Fault.Kind.SLOW_CPU || !fault.has("cores"),
        "cores",
        "must be left out unless the fault is slow_cpu");
    boolean wholeServer = fault.flag("whole_server");
    List<Integer> named = fault.integers("nodes", 0, nodes - 1);
    fault.check(!wholeServer || named.isEmpty(), "nodes", "must be left out with whole_server");
    int most = wholeServer ? nodes / perServer : named.isEmpty() ? nodes : named.size();
    return new Fault(
        fault.number("at_s", 0, 0, MAX_SECONDS),
        kind,
        fault.choice("target", Fault.Target.ANY),
        named,
        fault.integer("count", Math.max(1, named.size()), 1, most),
        wholeServer,
        fault.has("for_s") ? forS : null,
        fault.has("cores") ? cores : null,
        kind == Fault.Kind.STEAL ? theft(fault) : null);
  }

  private static Workload.Theft theft(Fields fault) {
    fault.require("nodes");
    double periodS = fault.number("period_s", 20, 0.1, MAX_SECONDS);
    return new Workload.Theft(
        fault.number("share", 0.5, 0.01, 0.9),
        fault.number("on_s", periodS, 0.01, periodS),
        periodS,
        fault.number("stagger_s", 0, 0, MAX_SECONDS));
  }
}
