package org.evbuf.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.bench.cluster.Jvm;
import org.evbuf.bench.load.Clients;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Workload;
import org.evbuf.client.ClientOptions;

/**
 * A share of a one-machine benchmark in a process of its own, for clients that need more sockets
 * than one process may have. It speaks lines of JSON: it reads its {@link Job}, writes its first
 * progress once it has connected, and then reads when to start. It exits when its input closes.
 */
final class ShareProcess implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long MIN_HEAP_BYTES = 512 << 20;
  private static final Progress NOT_STARTED = new Progress(0, false, 0, 0, 0, 0, 0);

  private final Job job;
  private final Process process;
  private final CompletableFuture<Void> connected = new CompletableFuture<>();
  private volatile Progress progress = NOT_STARTED;

  /** What a {@link ShareBench} needs, and the folder for its record. */
  record Job(
      Workload workload,
      Share share,
      List<String> addresses,
      SignalRuns signals,
      boolean warmUp,
      String folder) {

    ShareBench bench() {
      return new ShareBench(workload, share, ClientOptions.of(addresses), null, 0, warmUp);
    }
  }

  ShareProcess(Job job) throws IOException {
    this.job = job;
    Runtime runtime = Runtime.getRuntime();
    int shares = job.share.count();
    process =
        Jvm.running(
                ShareProcess.class,
                List.of(
                    // Short pauses would cost a quarter of its CPU, on a machine that has none to
                    // spare.
                    "-XX:+UseParallelGC",
                    "-Xmn256m",
                    "-XX:+PerfDisableSharedMem",
                    "-Xmx" + Math.max(MIN_HEAP_BYTES, runtime.maxMemory() / shares),
                    "-XX:ActiveProcessorCount="
                        + Math.max(2, 2 * runtime.availableProcessors() / shares)),
                List.of())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    tell(job);
    new DefaultThreadFactory("bench-share", true).newThread(this::listen).start();
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    Job job = JSON.readValue(input.readLine(), Job.class);
    BenchListener output =
        new BenchListener() {
          @Override
          public void onProgress(Progress progress) {
            System.out.println(JSON.valueToTree(progress).toString());
          }
        };
    ShareBench.Starter starter =
        () -> {
          output.onProgress(NOT_STARTED);
          long startEpochS = JSON.readValue(input.readLine(), Long.class);
          haltAtEndOf(input);
          return startEpochS;
        };
    ShareBench bench = job.bench();
    try (Clients clients = new Clients(bench.cluster())) {
      ShareRecord record = bench.play(clients, job.signals, starter, output, clock -> {});
      History.writeShare(Path.of(job.folder), record);
    }
  }

  private static void haltAtEndOf(BufferedReader input) {
    new DefaultThreadFactory("bench-parent", true)
        .newThread(
            () -> {
              input.lines().forEach(line -> {});
              Runtime.getRuntime().halt(1);
            })
        .start();
  }

  private void tell(Object message) throws IOException {
    BufferedWriter input = process.outputWriter(StandardCharsets.UTF_8);
    input.write(JSON.writeValueAsString(message) + "\n");
    input.flush();
  }

  private void listen() {
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        // The JVM's own warnings come this way too.
        if (line.startsWith("{")) {
          progress = JSON.readValue(line, Progress.class);
          connected.complete(null);
        }
      }
    } catch (IOException closed) {
      close();
    }
  }

  void awaitConnected() {
    CompletableFuture.anyOf(connected, process.onExit()).join();
    checkNotFailed();
  }

  void startAt(long epochS) throws IOException {
    tell(epochS);
  }

  /** Its last progress, which may be a second old. Throws if it has failed. */
  Progress progress() {
    checkNotFailed();
    return progress;
  }

  ShareRecord await() throws IOException, InterruptedException {
    process.waitFor();
    checkNotFailed();
    return History.readShare(History.fileOf(Path.of(job.folder), job.share));
  }

  private void checkNotFailed() {
    if (!process.isAlive() && process.exitValue() != 0) {
      throw new BenchException("the process of share " + job.share.index() + " failed");
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
