package org.evbuf.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.bench.cluster.Jvm;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Workload;
import org.evbuf.client.ClientOptions;

/**
 * A share of a one-machine benchmark in a process of its own, for clients that need more sockets
 * than one process may have. It reads its {@link Job} from standard input, exits when that closes,
 * and writes its progress as lines of JSON.
 */
final class ShareProcess implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long MIN_HEAP_BYTES = 512 << 20;

  private final Job job;
  private final Process process;
  private volatile Progress progress = new Progress(0, false, 0, 0, 0, 0, 0);

  /** What a {@link ShareBench} needs, and the folder for its record. */
  record Job(
      Workload workload,
      Share share,
      List<String> addresses,
      long startEpochS,
      boolean warmUp,
      String folder) {

    ShareBench bench() {
      return new ShareBench(workload, share, ClientOptions.of(addresses), startEpochS, 0, warmUp);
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
    process
        .getOutputStream()
        .write((JSON.writeValueAsString(job) + "\n").getBytes(StandardCharsets.UTF_8));
    process.getOutputStream().flush();
    new DefaultThreadFactory("bench-share", true).newThread(this::listen).start();
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    Job job = JSON.readValue(input.readLine(), Job.class);
    new DefaultThreadFactory("bench-parent", true)
        .newThread(
            () -> {
              input.lines().forEach(line -> {});
              Runtime.getRuntime().halt(1);
            })
        .start();
    ShareRecord record =
        job.bench()
            .run(
                new BenchListener() {
                  @Override
                  public void onProgress(Progress progress) {
                    System.out.println(JSON.valueToTree(progress).toString());
                  }
                });
    History.writeShare(Path.of(job.folder), record);
  }

  private void listen() {
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        // The JVM's own warnings come this way too.
        progress = line.startsWith("{") ? JSON.readValue(line, Progress.class) : progress;
      }
    } catch (IOException closed) {
      close();
    }
  }

  /** Its last progress, which may be a second old. */
  Progress progress() {
    return progress;
  }

  ShareRecord await() throws IOException, InterruptedException {
    if (process.waitFor() != 0) {
      throw new BenchException("the process of share " + job.share.index() + " failed");
    }
    return History.readShare(History.fileOf(Path.of(job.folder), job.share));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
