package org.evbuf.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.evbuf.server.node.DataFolder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a server's nodes running, joins their logs, and stops them when this process ends. */
final class Supervisor {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

  /** The pause before a restart doubles, until the node has lived for longer than the most. */
  private static final long LEAST_PAUSE_S = 1;

  private static final long MOST_PAUSE_S = 30;

  private final long nodeBytes;
  private final Function<Path, String> jvmFlagsOf;
  private final Map<Path, ProcessHandle> processes = new HashMap<>();
  private final CountDownLatch stopping = new CountDownLatch(1);

  Supervisor(long nodeBytes, Function<Path, String> jvmFlagsOf) {
    this.nodeBytes = nodeBytes;
    this.jvmFlagsOf = jvmFlagsOf;
    Runtime.getRuntime().addShutdownHook(new Thread(this::stop, "evbuf-stop"));
  }

  /** Returns at once. The node's lines in the log begin with its address. */
  void keepRunning(String address, Path folder, List<String> options) {
    CompletableFuture<Void> lost = new CompletableFuture<>();
    Watchdog.PROCESS.watch(lost, "the thread that restarts " + address);
    Thread keeper = new Thread(() -> runAgainAndAgain(address, folder, options), "evbuf-keeper");
    keeper.setUncaughtExceptionHandler(
        (thread, failure) -> {
          LOG.error("Can't look after {}", address, failure);
          stop();
          lost.complete(null);
        });
    keeper.start();
  }

  void awaitStop() throws InterruptedException {
    stopping.await();
  }

  private void runAgainAndAgain(String address, Path folder, List<String> options) {
    try {
      long pauseS = 0;
      while (!stopping.await(pauseS, TimeUnit.SECONDS)) {
        long startNs = System.nanoTime();
        String end = runOnce(address, folder, options);
        boolean lasted = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs) > MOST_PAUSE_S;
        pauseS = lasted || pauseS == 0 ? LEAST_PAUSE_S : Math.min(2 * pauseS, MOST_PAUSE_S);
        if (stopping.getCount() > 0) {
          LOG.warn("Node {} {}. The next try is in {} s", address, end, pauseS);
        }
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Says how it ended. */
  private String runOnce(String address, Path folder, List<String> options)
      throws InterruptedException {
    // It would come up empty on the disk below the mount point, and its data would be given up.
    if (!Files.isDirectory(folder)) {
      return "has no folder %s: mount its drive or, if that is new, make the folder"
          .formatted(folder);
    }
    Process process;
    try {
      process = start(folder, options);
    } catch (IOException e) {
      return "can't be started: " + e.getMessage();
    }
    try (BufferedReader log = process.inputReader()) {
      log.lines().forEach(line -> System.err.println(address + " " + line));
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("The log of {} can't be read", address, e);
    }
    return "has exited with code " + process.waitFor();
  }

  private synchronized Process start(Path folder, List<String> options) throws IOException {
    if (stopping.getCount() == 0) {
      throw new IOException("the server stops");
    }
    List<String> arguments = new ArrayList<>(options);
    if (!Files.exists(DataFolder.fileIn(folder))) {
      arguments.add("--capacity=" + nodeBytes + "B");
    }
    Process process =
        NodeProcesses.start(folder, Redirect.PIPE, jvmFlagsOf.apply(folder), arguments);
    processes.put(folder, process.toHandle());
    return process;
  }

  private synchronized void stop() {
    stopping.countDown();
    try {
      NodeProcesses.stop(processes.values());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
