package org.evbuf.bench;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.share.BenchListener;
import org.evbuf.bench.share.Progress;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.WorkloadReader;
import org.evbuf.client.EvbufClient;
import org.evbuf.monitor.StatusPage;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** The benchmark on a small workload, with the status page beside it and a verdict in words. */
@Command(
    name = "demo",
    description = "Run bursts through five nodes, kill one, check every answer.")
final class DemoCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException, InterruptedException {
    Report report;
    try (InputStream workload =
            Objects.requireNonNull(DemoCommand.class.getResourceAsStream("demo.json"));
        Narrator narrator = new Narrator()) {
      String json = new String(workload.readAllBytes(), StandardCharsets.UTF_8);
      report = Bench.of(WorkloadReader.parse(json)).run(narrator);
    } catch (BenchException e) {
      throw new IOException(e.getMessage(), e);
    }
    System.out.printf(
        "%n%,d of %,d events finished. Puts refused: %,d. Slowest put: %,.0f ms.%n"
            + "Actions of workers that outslept their lease: %,d, rejected as stale.%n",
        report.eventsFinished(),
        report.eventsTriggered(),
        report.puts().refusedPuts(),
        report.puts().putMs().max(),
        report.claims().staleActionsRejected());
    report.violations().forEach(violation -> System.out.println("Violation: " + violation));
    report.shortfalls().forEach(shortfall -> System.out.println("Shortfall: " + shortfall));
    System.out.println(
        report.ok()
            ? "OK: no fragment was lost or changed, and no event went to two workers at once."
            : report.violations().isEmpty()
                ? "NOT OK: every answer was right, but the run was not lossless."
                : "NOT OK: a promise was broken.");
    return report.ok() ? 0 : 1;
  }

  private static final class Narrator implements BenchListener, AutoCloseable {
    private @Nullable EvbufClient client;
    private @Nullable StatusPage page;

    @Override
    public void onCluster(String addresses) {
      client = EvbufClient.connect(addresses);
      try {
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        page = StatusPage.start(client, anyPort, Credentials.none(Role.OBSERVER));
        onNote("Watch it at " + page.url());
      } catch (IOException e) {
        onNote("The status page can't start: " + e.getMessage());
      }
    }

    @Override
    public void onProgress(Progress progress) {
      onNote(progress.line());
    }

    @Override
    public void onNote(String sentence) {
      System.out.println(sentence);
    }

    @Override
    public void close() {
      if (page != null) {
        page.close();
      }
      if (client != null) {
        client.close();
      }
    }
  }
}
