package org.evbuf.monitor;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evbuf.client.ClusterFollower;
import org.evbuf.client.EvbufClient;
import org.evbuf.monitor.HttpServer.Content;
import org.evbuf.protocol.net.Credentials;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The read-only web page of a cluster. It also serves the summary, at {@code /status.json}, and its
 * own {@code /metrics}.
 */
public final class StatusPage implements AutoCloseable {
  /** Twice as often as nodes report, so that the page adds little to a report's age. */
  private static final long POLL_MS = Monitor.PERIOD_MS / 2;

  private static final Logger LOG = LoggerFactory.getLogger(StatusPage.class);
  private static final long HISTORY_MS = 600_000;
  private static final ObjectMapper FOR_SCRIPT = new ObjectMapper();

  /** With the keys of {@code evbuf status --json}. */
  static final ObjectMapper FOR_USERS =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  interface Source {
    Summary next() throws InterruptedException;

    /** When the last summary was true. */
    default long dateMs() {
      return System.currentTimeMillis();
    }
  }

  record Monitored(Monitor monitor) implements Source {
    @Override
    public Summary next() throws InterruptedException {
      return monitor.next();
    }

    @Override
    public long dateMs() {
      return monitor.answeredDateMs();
    }
  }

  /** One moment of the charts. Its counts of events are null while any group has no owner. */
  record Point(
      long atMs,
      double events,
      double filtered,
      double archived,
      int putMs,
      int syncMs,
      @Nullable Long filling,
      @Nullable Long ready,
      @Nullable Long kept,
      int fillPermille,
      int deadPermille) {
    static Point of(long atMs, Summary.Facts facts) {
      boolean counted = facts.groups().allOwned();
      return new Point(
          atMs,
          facts.perSecond().events(),
          facts.perSecond().filtered(),
          facts.perSecond().archived(),
          facts.waits().slowestPutMs(),
          facts.waits().slowestSyncMs(),
          counted ? facts.ledger().filling() : null,
          counted ? facts.ledger().ready() : null,
          counted ? facts.ledger().kept() + facts.ledger().quarantined() : null,
          facts.fill().permille(),
          facts.busy().deadPermille());
    }
  }

  /**
   * All that the page shows. Its times are by the server's wall clock.
   *
   * @param known the latest figures that there are, or null if the cluster has never answered
   */
  record View(
      long atMs,
      Summary summary,
      @Nullable Known known,
      Deque<Point> history,
      List<Episode.Row> conditions,
      String notice) {}

  record Known(Point now, Summary.Facts facts) {}

  private final Deque<Point> history = new ArrayDeque<>();
  private final @Nullable HistoryFile file;
  private final ConditionHistory conditions;
  private final HttpServer server;
  private final Poller poller;
  private volatile Content status = Content.json(FOR_USERS, Diagnosis.FIRST_SAMPLE_PENDING);
  private volatile Content view;
  private volatile Summary latest = Diagnosis.FIRST_SAMPLE_PENDING;

  private @Nullable Known known;
  private String notice = "";
  private long noticeMs;

  /** {@code newSource} is given what to tell when the cluster has been formed anew. */
  StatusPage(
      Function<Consumer<String>, Source> newSource,
      InetSocketAddress address,
      Credentials credentials,
      @Nullable HistoryFile file)
      throws IOException {
    this.file = file;
    conditions =
        new ConditionHistory(file == null ? new ConditionHistory.State() : file.state, LOG::info);
    view =
        Content.json(
            FOR_SCRIPT,
            new View(0, Diagnosis.FIRST_SAMPLE_PENDING, null, history, conditions.episodes(), ""));
    Source source = newSource.apply(this::onNewCluster);
    Map<String, Supplier<Content>> paths = new HashMap<>();
    paths.put("/", resource("index.html", "text/html"));
    paths.put("/page.css", resource("page.css", "text/css"));
    paths.put("/icon.svg", resource("icon.svg", "image/svg+xml"));
    for (String script :
        List.of("page", "chart", "nodes", "readouts", "text", "conditions", "findings")) {
      paths.put("/" + script + ".js", resource(script + ".js", "text/javascript"));
    }
    paths.put("/status.json", () -> status);
    paths.put("/view.json", () -> view);
    server = new HttpServer(address, credentials, paths, () -> new PageMetrics(latest));
    poller = new Poller("evbuf-page", POLL_MS, () -> publish(source.next(), source.dateMs()));
  }

  /**
   * Starts serving, from a client of the observer's role, which the caller closes. With secured
   * credentials it speaks TLS, and takes the passwords of observers and operators.
   *
   * @throws IllegalArgumentException if the address is beyond loopback and there are no credentials
   */
  public static StatusPage start(
      EvbufClient client, InetSocketAddress address, Credentials credentials) throws IOException {
    return new StatusPage(onMove -> new Monitored(new Monitor(client)), address, credentials, null);
  }

  /** Likewise, for a page that keeps its history in a file, and follows a cluster formed anew. */
  public static StatusPage start(
      ClusterFollower cluster, InetSocketAddress address, Credentials credentials, Path history)
      throws IOException {
    HistoryFile file = new HistoryFile(history);
    try {
      return new StatusPage(
          onMove -> new Monitored(new Monitor(cluster, onMove)), address, credentials, file);
    } catch (IOException | RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  private void onNewCluster(String message) {
    history.clear();
    notice = "The cluster was formed anew, and this page shows the new one (" + message + ").";
    noticeMs = System.currentTimeMillis();
  }

  /** Completes once the page no longer asks the cluster, or no longer serves. */
  public CompletableFuture<?> broken() {
    return CompletableFuture.anyOf(poller.broken, server.ended);
  }

  public String url() {
    return server.url() + "/";
  }

  private static Supplier<Content> resource(String name, String type) throws IOException {
    try (InputStream in = StatusPage.class.getResourceAsStream("page/" + name)) {
      Content content =
          Content.ok(type + "; charset=utf-8", Objects.requireNonNull(in, name).readAllBytes());
      return () -> content;
    }
  }

  private void publish(Summary summary, long nowMs) {
    // An unknown state leaves the charts as they were: zeros would claim that nothing flowed.
    if (summary.state() != Summary.State.UNKNOWN) {
      known = new Known(Point.of(nowMs, summary.facts()), summary.facts());
      history.removeIf(point -> nowMs - point.atMs() > HISTORY_MS || point.atMs() > nowMs);
      if (history.isEmpty() || nowMs - history.getLast().atMs() >= Monitor.PERIOD_MS) {
        history.add(known.now());
      }
    }
    conditions.update(nowMs, summary);
    String notices = nowMs - noticeMs < HISTORY_MS ? notice : "";
    if (file != null) {
      file.onChange();
      notices = (notices + " " + file.trouble()).strip();
    }
    latest = summary;
    status = Content.json(FOR_USERS, summary);
    view =
        Content.json(
            FOR_SCRIPT, new View(nowMs, summary, known, history, conditions.episodes(), notices));
  }

  @Override
  public void close() {
    poller.close();
    server.close();
    if (file != null) {
      file.close();
    }
  }
}
