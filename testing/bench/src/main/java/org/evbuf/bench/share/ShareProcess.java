package org.evbuf.bench.share;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingDeque;
import org.evbuf.bench.cluster.Jvm;
import org.evbuf.bench.cluster.Processes;
import org.evbuf.bench.load.Clients;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.LoadLimitException;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Workload;

/**
 * A share of the load in a process of its own. It speaks lines of JSON: it reads its {@link Job},
 * writes its first progress once it has connected, and then reads when to start. Share 0 writes a
 * word at the end of its drain, and the others read it. Each writes another when its record is
 * saved, and then awaits the next job, still warm and connected. Other lines are notes. It exits
 * when its input closes.
 */
public final class ShareProcess implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String DRAINED = "drained";
  private static final String CUT_SHORT = "cut short";
  private static final String PLAYED = "played";

  private final Process process;
  private final BenchListener listener;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile CompletableFuture<Void> connected = new CompletableFuture<>();
  private volatile CompletableFuture<String> played = new CompletableFuture<>();
  private volatile Progress progress = Progress.NOT_STARTED;
  private volatile String lastError = "";

  /**
   * What a {@link ShareBench} needs, and the folder for its record.
   *
   * @param credentials the operator's file, or empty
   * @param laterFactor by how much a later job's rate may be higher
   */
  public record Job(
      Workload workload,
      Share share,
      List<String> addresses,
      String credentials,
      SignalRuns signals,
      boolean warmUp,
      String folder,
      Set<Long> earlierRuns,
      double laterFactor) {
    public ShareBench bench() throws IOException {
      return new ShareBench(
          workload, share, Clients.optionsFor(addresses, credentials), null, 0, warmUp);
    }

    public Path file() {
      return History.fileOf(Path.of(folder), share);
    }
  }

  /**
   * Starts the JVM, which takes seconds to touch its heap, for one of so many shares of this
   * machine.
   */
  public ShareProcess(int shares, BenchListener listener) throws IOException {
    this.listener = listener;
    process =
        Jvm.running(ShareProcess.class, LoadJvm.flags(shares), List.of())
            .redirectErrorStream(true)
            .start();
    new DefaultThreadFactory("bench-share", true).newThread(this::listen).start();
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    BlockingDeque<String> input = new LinkedBlockingDeque<>();
    new DefaultThreadFactory("bench-parent", true)
        .newThread(
            () -> {
              new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                  .lines()
                  .forEach(input::add);
              Runtime.getRuntime().halt(1);
            })
        .start();
    // A failure of any thread spoils the run, and other threads would keep the process alive.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace(System.out);
          Runtime.getRuntime().halt(1);
        });
    Job job = takeJob(input);
    try (Clients clients = new Clients(job.bench().cluster())) {
      while (true) {
        clients.handOn(job.laterFactor);
        new Parent(job, input).play(clients);
        job = takeJob(input);
      }
    }
  }

  private static Job takeJob(BlockingDeque<String> input) throws IOException, InterruptedException {
    while (true) {
      String line = input.take();
      if (line.startsWith("{")) {
        return JSON.readValue(line, Job.class);
      }
    }
  }

  /** The other end of the lines, during one job. */
  private static final class Parent implements Peers, BenchListener {
    private final Job job;
    private final BlockingDeque<String> input;
    private String failure = "";

    Parent(Job job, BlockingDeque<String> input) {
      this.job = job;
      this.input = input;
    }

    void play(Clients clients) throws IOException, InterruptedException {
      try {
        ShareRecord record = job.bench().play(clients, job.signals, this, this, clock -> {});
        History.writeShare(Path.of(job.folder), record);
        System.out.println(PLAYED + failure);
      } catch (CancellationException replaced) {
        // The next job is waiting.
      }
    }

    @Override
    public void onProgress(Progress progress) {
      System.out.println(JSON.valueToTree(progress).toString());
    }

    @Override
    public void onNote(String sentence) {
      System.out.println(sentence);
    }

    @Override
    public long onConnected() throws InterruptedException {
      onProgress(Progress.NOT_STARTED);
      String line = input.take();
      if (line.startsWith("{")) {
        input.push(line);
        throw new CancellationException();
      }
      return Long.parseLong(line);
    }

    @Override
    public void onDrained() {
      System.out.println(DRAINED);
    }

    @Override
    public CompletableFuture<Boolean> drained() {
      return CompletableFuture.completedFuture(input.contains(DRAINED));
    }

    @Override
    public Set<Long> earlierRuns() {
      return job.earlierRuns;
    }

    @Override
    public boolean cutShort() {
      return input.contains(CUT_SHORT);
    }

    @Override
    public void onLimit(LoadLimitException limit) {
      failure = String.valueOf(limit.getMessage());
    }
  }

  private void listen() {
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.startsWith("{")) {
          progress = JSON.readValue(line, Progress.class);
          connected.complete(null);
          listener.onProgress(progress);
        } else if (line.startsWith(PLAYED)) {
          played.complete(line.substring(PLAYED.length()));
        } else if (line.equals(DRAINED)) {
          listener.onDrained();
        } else {
          lastError =
              line.contains("Exception") || line.contains("Error") ? ": " + line : lastError;
          listener.onNote(line);
        }
      }
    } catch (IOException closed) {
      close();
    }
    int status = Processes.exitOf(process).join().exitValue();
    ended.completeExceptionally(
        new BenchException("a share's process ended with status " + status + lastError));
  }

  /** Completes, with a {@link BenchException}, when the process has ended. */
  public CompletableFuture<Void> ended() {
    return ended;
  }

  /** It takes the place of one that has not been started. */
  public void assign(Job job) throws IOException {
    connected = new CompletableFuture<>();
    played = new CompletableFuture<>();
    tell(JSON.writeValueAsString(job));
  }

  public void awaitConnected() throws InterruptedException {
    await(CompletableFuture.anyOf(connected, ended));
  }

  public void startAt(long epochS) throws IOException {
    tell(Long.toString(epochS));
  }

  /** Tells a share other than 0 that the drain is over, unless it has given up by itself. */
  public void endDrain() throws IOException {
    tellIfAlive(DRAINED);
  }

  /** Tells it to end at once, and to write what it has recorded. */
  public void cutShort() throws IOException {
    tellIfAlive(CUT_SHORT);
  }

  private void tellIfAlive(String line) throws IOException {
    if (process.isAlive()) {
      tell(line);
    }
  }

  private synchronized void tell(String line) throws IOException {
    process.outputWriter(StandardCharsets.UTF_8).append(line + "\n").flush();
  }

  /** Its last progress, which may be a second old. Throws if it has failed. */
  public Progress progress() {
    try {
      ended.getNow(null);
      checkMade(played.getNow(""));
    } catch (CompletionException e) {
      throw new BenchException(
          String.valueOf(Objects.requireNonNull(e.getCause()).getMessage()), e);
    }
    return progress;
  }

  /** Waits until it has written its record. It does so even if it couldn't make its load. */
  public void await() throws InterruptedException {
    await(CompletableFuture.anyOf(played, ended));
    checkMade(played.getNow(""));
  }

  private static void checkMade(String failure) {
    if (!failure.isEmpty()) {
      throw new BenchException(failure);
    }
  }

  private void await(CompletableFuture<?> step) throws InterruptedException {
    try {
      step.get();
    } catch (ExecutionException e) {
      throw new BenchException(
          String.valueOf(Objects.requireNonNull(e.getCause()).getMessage()), e);
    }
  }

  @Override
  public void close() {
    Processes.exitOf(process.destroyForcibly()).join();
  }
}
