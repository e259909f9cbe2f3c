package org.evbuf.bench.cluster;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evbuf.bench.record.Usage;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.protocol.net.Addresses;
import org.evbuf.server.node.DataFolder;

/** One node of a benchmark's cluster, through all the processes that it lives in. */
public final class NodeProcess {

  private static final int REPLY_WAIT_S = 30;
  private static final long PROBE_EVERY_NANOS = 50_000_000;
  private static final int LAST_LOG_LINES = 15;

  private final int number;
  private final String address;
  private final Path folder;
  private final Path log;
  private final ProcessBuilder command;
  private final boolean ordinary;
  private final Consumer<String> onDeath;
  private final List<Life> lives = new CopyOnWriteArrayList<>();
  private final Thief thief = new Thief();
  private Cores cores = Cores.allowed();
  private boolean retired;

  /** One process. An empty reply stands for its end. */
  private record Life(
      Process process,
      Signaller signaller,
      BlockingQueue<Optional<String>> replies,
      CompletableFuture<Boolean> ready,
      AtomicBoolean endedByUs,
      List<Usage> usage) {}

  public NodeProcess(int number, String address, NodeSetup setup, Consumer<String> onDeath)
      throws IOException {
    this.number = number;
    this.address = address;
    this.onDeath = onDeath;
    folder = setup.folderOf(number);
    log = setup.logFolder().resolve("node" + number + ".log");
    ordinary = setup.ordinary(number);
    command =
        setup
            .command(number, address)
            .redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()));
  }

  int number() {
    return number;
  }

  String address() {
    return address;
  }

  /** Call before it starts. */
  void confineTo(Cores own) {
    cores = own;
    command.command().addAll(0, List.of("taskset", "--cpu-list", own.list()));
  }

  Cores cores() {
    return cores;
  }

  /** It belongs to the node's machine, and so outlasts a restart. */
  Thief thief() {
    return thief;
  }

  Path dataFile() {
    return DataFolder.fileIn(folder);
  }

  Path undoJournal() {
    return folder.resolveSibling("node" + number + ".undo");
  }

  /** Returns at once. */
  public synchronized void start() throws IOException {
    if (retired) {
      throw new IOException(this + " has been stopped for good");
    }
    Process process = command.start();
    Life life =
        new Life(
            process,
            new Signaller(process),
            new LinkedBlockingQueue<>(),
            new CompletableFuture<>(),
            new AtomicBoolean(),
            new CopyOnWriteArrayList<>(List.of(Meter.atStart(cores).plusStolen(thief.stolenMs()))));
    lives.add(life);
    Thread listener = new Thread(() -> listen(life), "bench-node-" + number);
    listener.setDaemon(true);
    listener.start();
    if (ordinary) {
      new DefaultThreadFactory("bench-probe", true).newThread(() -> probe(life)).start();
    }
  }

  /** An ordinary node doesn't say when it listens. */
  private void probe(Life life) {
    while (!life.ready.isDone()) {
      try {
        new Socket(InetAddress.getLoopbackAddress(), Addresses.parse(address).getPort()).close();
        life.ready.complete(true);
      } catch (IOException notYet) {
        LockSupport.parkNanos(PROBE_EVERY_NANOS);
      }
    }
  }

  private void listen(Life life) {
    try (BufferedReader output = life.process.inputReader(StandardCharsets.UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (!line.startsWith(FaultyNode.REPLY)) {
          Files.writeString(log, line + "\n", StandardOpenOption.APPEND);
        } else if (!life.ready.complete(true)) {
          life.replies.add(Optional.of(line.substring(FaultyNode.REPLY.length())));
        }
      }
    } catch (IOException closedByKill) {
      life.process.destroyForcibly();
    }
    int status = Processes.exitOf(life.process).join().exitValue();
    life.signaller.close();
    if (!life.endedByUs.get()) {
      onDeath.accept(
          this + " exited by itself with status " + status + ". Its log ends:\n" + endOfLog());
    }
    life.ready.complete(false);
    life.replies.add(Optional.empty());
  }

  private String endOfLog() {
    try {
      List<String> lines = Files.readAllLines(log);
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LAST_LOG_LINES), lines.size()));
    } catch (IOException e) {
      return e.toString();
    }
  }

  /** Waits until it has recovered its disk and listens, or has died trying. */
  public boolean awaitReady() throws InterruptedException {
    try {
      return life().ready.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  boolean running() {
    return life().process.isAlive() && life().ready.getNow(false);
  }

  String order(FaultyNode.Order order, Object argument) throws IOException, InterruptedException {
    Life life = life();
    OutputStream input = life.process.getOutputStream();
    input.write((order + " " + argument + "\n").getBytes(StandardCharsets.UTF_8));
    input.flush();
    return Objects.requireNonNullElse(
            life.replies.poll(REPLY_WAIT_S, TimeUnit.SECONDS), Optional.<String>empty())
        .orElseThrow(() -> new IOException(this + " didn't answer " + order));
  }

  Signaller signaller() {
    return life().signaller;
  }

  /** Sends SIGKILL, and waits for the process to end. */
  void kill() {
    Life life = life();
    life.endedByUs.set(true);
    Processes.exitOf(life.process.destroyForcibly()).join();
  }

  /** Asks it to exit for good, which lets a profiler write its output. */
  public synchronized void retire() {
    retired = true;
    thief.end();
    if (!lives.isEmpty()) {
      life().endedByUs.set(true);
      life().process.destroy();
    }
  }

  /**
   * Waits for a retired node, and kills it at the deadline, since a paused one hears nothing else.
   */
  public void awaitExit(long deadlineNanos) {
    for (Life life : lives) {
      Processes.exitOf(life.process)
          .completeOnTimeout(life.process, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
          .join();
      Processes.exitOf(life.process.destroyForcibly()).join();
      life.signaller.close();
    }
  }

  public void sampleUsage() {
    sampleUsage(SocketTable.read());
  }

  void sampleUsage(SocketTable sockets) {
    Life life = life();
    Meter.sample(life.process.toHandle(), sockets)
        .map(usage -> usage.plusStolen(thief.stolenMs()))
        .ifPresent(life.usage::add);
  }

  /** The samples of each of its processes. */
  public Stream<UsageLog> usage() {
    return lives.stream().map(life -> new UsageLog(address, List.copyOf(life.usage)));
  }

  private Life life() {
    return lives.get(lives.size() - 1);
  }

  @Override
  public String toString() {
    return "node " + number + " (" + address + ")";
  }
}
