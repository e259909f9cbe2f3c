package org.evbuf.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.LatePut;
import org.evbuf.bench.record.Usage;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.monitor.DelayText;
import org.evbuf.protocol.PutStages;
import org.evbuf.protocol.SlowPut;

/** Explains a run's worst puts, in a sentence each. */
final class SlowPuts {
  private final History history;
  private final Map<Long, String> addresses;

  private SlowPuts(History history) {
    this.history = history;
    addresses = Objects.requireNonNull(history.leader().cluster()).delays().addresses();
  }

  static List<String> of(History history) {
    Stream<LatePut> all =
        history.shares().stream().flatMap(share -> share.totals().latePuts().stream());
    return LatePut.worst(all).stream().map(new SlowPuts(history)::sentence).toList();
  }

  /** A sentence for each share whose own machine made a put wait for too long. */
  static List<String> starvedShares(History history) {
    SlowPuts puts = new SlowPuts(history);
    long limitUs = 1000L * history.leader().workload().readoutMemoryMs();
    return history.shares().stream()
        .flatMap(
            share ->
                share.totals().latePuts().stream()
                    .filter(put -> put.waitUs() > limitUs && puts.starved(put))
                    .limit(1))
        .limit(10)
        .map(
            put ->
                String.format(
                    Locale.ROOT,
                    "The machine of share %d was starved: at %.1f s it made a put %d ms late, with %s cores stolen.",
                    put.share(),
                    put.dueUs() / 1e6,
                    (put.madeUs() - put.dueUs()) / 1000,
                    words(puts.stolenAtShare(put))))
        .toList();
  }

  private boolean starved(LatePut put) {
    return put.madeUs() - put.dueUs() > put.waitUs() / 2 || stolenAtShare(put).orElse(0.0) >= 1;
  }

  private Optional<Double> stolenAtShare(LatePut put) {
    return stolen(put, Stream.of(history.shares().get(put.share()).usage()));
  }

  private static String words(Optional<Double> cores) {
    return cores.map(some -> String.format(Locale.ROOT, "%.2f", some)).orElse("unknown");
  }

  private String sentence(LatePut put) {
    LatePut.Message message = put.message();
    long waitMs = put.waitUs() / 1000;
    long lateMs = (put.madeUs() - put.dueUs()) / 1000;
    String stages =
        message == null
            ? "answered at " + waitMs + ", with no slow message on the client's record"
            : "in a message of "
                + message.fragments()
                + " to group "
                + message.group()
                + ", "
                // The message may have begun with an earlier put.
                + DelayText.stages(
                    message.toSlowPut(),
                    Math.min(lateMs, waitMs - message.tookMs()),
                    this::addressOf);
    return String.format(
        Locale.ROOT,
        "%d ms (%s) for readout %d of share %d, due at %.3f s: made at %d by the load generator, %s. Cores stolen: %s.",
        waitMs,
        put.answer(),
        put.readout(),
        put.share(),
        put.dueUs() / 1e6,
        lateMs,
        stages,
        stolen(put));
  }

  private String addressOf(long node) {
    return addresses.getOrDefault(node, Long.toHexString(node));
  }

  private String stolen(LatePut put) {

    Stream<String> atNodes =
        nodesOf(put).stream()
            .map(
                node ->
                    words(
                            stolen(
                                put,
                                history.nodeUsage().stream()
                                    .filter(log -> log.address().equals(node))))
                        + " at "
                        + node);
    return Stream.concat(Stream.of(words(stolenAtShare(put)) + " at the share"), atNodes)
        .collect(Collectors.joining(", "));
  }

  private List<String> nodesOf(LatePut put) {
    List<String> nodes = new ArrayList<>();
    LatePut.Message message = put.message();
    if (message != null) {
      message.steps().stream().map(SlowPut.Step::node).forEach(nodes::add);
      PutStages stages = message.stages();
      if (stages != null && stages.follower() != 0) {
        nodes.add(addressOf(stages.follower()));
      }
    }
    return nodes.stream().distinct().toList();
  }

  private Optional<Double> stolen(LatePut put, Stream<UsageLog> logs) {
    long startMs = history.leader().startEpochMs();
    return logs.flatMap(
            log ->
                log
                    .between(startMs + put.dueUs() / 1000, startMs + put.answeredUs() / 1000 + 1)
                    .stream())
        .findFirst()
        .map(spent -> spent.perMs(Usage.Count.MACHINE_STOLEN_MS));
  }
}
