package org.evbuf.bench.farm;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.evbuf.bench.share.BenchListener;
import org.evbuf.bench.share.Progress;
import org.evbuf.bench.share.ShareProcess;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Workload;
import org.evbuf.protocol.Role;
import org.jspecify.annotations.Nullable;

/** Tests this machine and its paths to the nodes, and runs its share of the load. */
final class LoadDuty implements Agent.Duty, BenchListener {
  /** An exception's trace is for the log here. */
  private static final int MAX_NOTES_SENT = 3;

  private final Farm farm;
  private final SignalLink link;
  private final NodePaths paths;
  private final PrintWriter log;
  private final AtomicInteger notes = new AtomicInteger();
  private @Nullable ShareProcess share;
  private volatile ShareProcess.@Nullable Job job;
  private boolean closed;

  LoadDuty(Farm farm, SignalLink link) throws IOException {
    this.farm = farm;
    this.link = link;
    paths = new NodePaths(farm);
    log = new PrintWriter(Files.newBufferedWriter(farm.out().resolve(OutFolder.SHARE_LOG)), true);
  }

  @Override
  public Signal answer(Signal call) throws IOException, InterruptedException {
    if (call instanceof Signal.Test test) {
      long speed = test.alone() ? 1 : SpeedTest.run(farm.patience().dividedBy(9));
      startJvm();
      return new Signal.Done(speed);
    } else if (call instanceof Signal.Reach reach) {
      return new Signal.Unreached(paths.open(reach.nodes()));
    } else if (call instanceof Signal.Connect connect) {
      connect(connect);
      return new Signal.Done(0);
    } else if (call instanceof Signal.Drained) {
      share().endDrain();
      return new Signal.Done(0);
    } else if (call instanceof Signal.CutShort) {
      share().cutShort();
      return new Signal.Done(0);
    } else if (call instanceof Signal.Start start) {
      share().startAt(start.epochS());
      return awaitRecord();
    }
    return new Signal.Failed("a machine of the load can't answer " + call);
  }

  /** A share that couldn't make its load fails, but leaves a record. */
  private Signal awaitRecord() throws IOException, InterruptedException {
    Path file = Objects.requireNonNull(job).file();
    String failure = "";
    try {
      share().await();
    } catch (BenchException e) {
      if (!Files.exists(file)) {
        throw e;
      }
      failure = String.valueOf(e.getMessage());
    }
    Signal played = new Signal.Played(Files.readAllBytes(file), failure);
    Files.delete(file);
    return played;
  }

  private synchronized void startJvm() throws IOException {
    if (closed) {
      throw new IOException("the run is over");
    }
    share = new ShareProcess(1, this);
    var unused =
        share
            .ended()
            .exceptionally(
                failure -> {
                  link.send(new Signal.Failed(String.valueOf(failure.getMessage())));
                  return null;
                });
  }

  private synchronized ShareProcess share() {
    return Objects.requireNonNull(share);
  }

  private void connect(Signal.Connect connect) throws IOException, InterruptedException {
    Workload workload = farm.steps().get(connect.step());
    Set<Long> earlierRuns =
        farm.steps().stream()
            .limit(connect.step())
            .flatMap(step -> step.runs().stream().map(Workload.Run::run))
            .collect(Collectors.toSet());
    double highestHz = farm.steps().stream().mapToDouble(LoadDuty::rateHz).max().orElseThrow();
    ShareProcess.Job own =
        new ShareProcess.Job(
            workload,
            connect.share(),
            connect.seeds().stream().map(farm.hosts()::get).toList(),
            farm.credentialsOf(Role.OPERATOR).toString(),
            connect.runs(),
            connect.cold(),
            farm.out().toAbsolutePath().toString(),
            earlierRuns,
            highestHz / rateHz(workload));
    job = own;
    share().assign(own);
    share().awaitConnected();
  }

  private static double rateHz(Workload workload) {
    return workload.runs().get(0).rateHz();
  }

  @Override
  public void onProgress(Progress progress) {
    log.println(progress.line());
    link.send(new Signal.Progressed(progress));
  }

  @Override
  public void onDrained() {
    link.send(new Signal.Drained());
  }

  @Override
  public void onNote(String sentence) {
    log.println(sentence);
    if (notes.incrementAndGet() <= MAX_NOTES_SENT) {
      link.send(new Signal.Note(sentence));
    }
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (share != null) {
      share.close();
    }
    paths.close();
    log.close();
    try {
      OutFolder.pack(farm.out().resolve(OutFolder.SHARE_LOG));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
