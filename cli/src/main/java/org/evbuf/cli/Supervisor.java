package org.evbuf.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.evbuf.server.node.HeldDataFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a server's nodes running, joins their logs, and stops them when this process ends. */
final class Supervisor {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

  /** The pause before a restart doubles, until the node has lived for longer than the most. */
  private static final long LEAST_PAUSE_S = 1;

  private static final long MOST_PAUSE_S = 30;

  /** Once every node has failed so often in a row, the fault may be this process's own. */
  private static final int MOST_FAILED_STARTS = 3;

  /** The exit code after SIGTERM, which only an operator sends. */
  private static final int TERMINATED = 143;

  /** Likewise after SIGKILL, which the kernel sends too. */
  private static final Set<Integer> SIGNALLED = Set.of(137, TERMINATED);

  private final NodeStarter starter;
  private final Map<Path, ProcessHandle> processes = new HashMap<>();
  private final Map<Path, Integer> failedStarts = new HashMap<>();
  private final CountDownLatch stopping = new CountDownLatch(1);
  private volatile boolean gaveUp;
  private volatile boolean restarting;

  /** A node, whose lines in the log begin with its address. */
  record Member(String address, NodeStarter.Spec spec) {
    Path folder() {
      return spec.data();
    }
  }

  /** How a process's run ended. A signal says nothing of whether it can start. */
  private record End(String words, boolean signalled) {}

  Supervisor(NodeStarter starter) {
    this.starter = starter;
    Runtime.getRuntime().addShutdownHook(new Thread(this::stop, "evbuf-stop"));
  }

  /** Runs these nodes in one process, and returns at once. */
  void keepRunning(List<Member> members) {
    String address = addressesOf(members);
    CompletableFuture<Void> lost = new CompletableFuture<>();
    Watchdog.PROCESS.watch(lost, "the thread that restarts " + address);
    Thread keeper = new Thread(() -> runAgainAndAgain(members), "evbuf-keeper");
    keeper.setUncaughtExceptionHandler(
        (thread, failure) -> {
          LOG.error("Can't look after {}", address, failure);
          stop();
          lost.complete(null);
        });
    keeper.start();
  }

  /**
   * Returns the exit code. Throws if no node can be started, so that whatever started the server
   * does so afresh.
   */
  int awaitStop() throws InterruptedException {
    stopping.await();
    if (gaveUp) {
      throw new Failure("this server can start none of its nodes, and exits. Its log says why");
    }
    return restarting ? Exit.RESTART : Exit.OK;
  }

  private static String addressesOf(List<Member> members) {
    return String.join(", ", members.stream().map(Member::address).toList());
  }

  private void runAgainAndAgain(List<Member> members) {
    try {
      long pauseS = 0;
      while (!stopping.await(pauseS, TimeUnit.SECONDS)) {
        long startNs = System.nanoTime();
        End end = runOnce(members);
        boolean lasted = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs) > MOST_PAUSE_S;
        pauseS = lasted || pauseS == 0 ? LEAST_PAUSE_S : Math.min(2 * pauseS, MOST_PAUSE_S);
        boolean failed = !lasted && !end.signalled;
        if (stopping.getCount() == 0) {
          return;
        } else if (failed && mayStartApart(members)) {
          LOG.warn(
              "The process of {} {}. Each gets one of its own, until the server is restarted",
              addressesOf(members),
              end.words);
          members.forEach(member -> keepRunning(List.of(member)));
          return;
        }
        LOG.warn("Node {} {}. The next try is in {} s", addressesOf(members), end.words, pauseS);
        members.forEach(member -> count(member.folder(), failed));
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** One node's fault must not keep the others down. Without their drive, none can start. */
  private static boolean mayStartApart(List<Member> members) {
    return members.size() > 1 && members.stream().map(Member::folder).anyMatch(Files::isDirectory);
  }

  private synchronized void count(Path folder, boolean failed) {
    failedStarts.put(folder, failed ? failedStarts.getOrDefault(folder, 0) + 1 : 0);
    long failing = failedStarts.values().stream().filter(n -> n >= MOST_FAILED_STARTS).count();
    if (failing == starter.nodes()
        && processes.values().stream().noneMatch(ProcessHandle::isAlive)) {
      gaveUp = true;
      stopping.countDown();
    }
  }

  private End runOnce(List<Member> members) throws InterruptedException {
    // It would come up empty on the disk below the mount point, and its data would be given up.
    List<String> missing =
        members.stream()
            .map(Member::folder)
            .filter(folder -> !Files.isDirectory(folder))
            .map(Path::toString)
            .toList();
    if (!missing.isEmpty()) {
      return new End(
          "has no folder %s: mount its drive or, if that is new, make the folder"
              .formatted(String.join(", ", missing)),
          false);
    }
    Process process;
    try {
      List<NodeStarter.Spec> specs = members.stream().map(Member::spec).toList();
      process = start(members.get(0).folder(), starter.prepare(specs, Redirect.PIPE));
    } catch (IOException | Failure e) {
      return new End("can't be started: " + e.getMessage(), false);
    }
    int code = follow(process, members);
    if (code == Exit.RESTART && !restarting) {
      LOG.info("This server exits for an upgrade. Whatever started it must start it again");
      restarting = true;
      stopping.countDown();
    }
    return new End("has exited with code " + code, SIGNALLED.contains(code));
  }

  /** Returns its exit code, once it has ended and no deleted file of its nodes is kept. */
  private int follow(Process process, List<Member> members) throws InterruptedException {
    Map<Member, HeldDataFile> files = new LinkedHashMap<>();
    members.forEach(member -> files.put(member, new HeldDataFile(member.folder())));
    List<Process> keepers = new ArrayList<>();
    try (BufferedReader log = process.inputReader()) {
      for (String line = log.readLine(); line != null; line = log.readLine()) {
        // A new node logs that it serves once it has made its file.
        files.values().forEach(HeldDataFile::hold);
        System.err.println(labelled(line, members));
      }
    } catch (IOException e) {
      LOG.warn("The log of {} can't be read", addressesOf(members), e);
    }
    int code = process.waitFor();
    if (code != TERMINATED) {
      for (Map.Entry<Member, HeldDataFile> file : files.entrySet()) {
        keepIfDeleted(file.getKey(), file.getValue()).ifPresent(keepers::add);
      }
    }
    files.values().forEach(HeldDataFile::close);
    for (Process keeper : keepers) {
      keeper.waitFor();
    }
    return code;
  }

  /** Starts a process in the crashed one's place, which the operator ends in the same way. */
  private Optional<Process> keepIfDeleted(Member member, HeldDataFile file)
      throws InterruptedException {
    Optional<Path> lastPath = file.lastPath();
    if (lastPath.isEmpty()) {
      return Optional.empty();
    }
    ProcessBuilder idle = NodeProcesses.keeperOf(member.folder(), lastPath.get());
    do {
      try {
        Process keeper = start(member.folder(), idle);
        LOG.error("Node {} has crashed. {}", member.address, file.rescueFrom(keeper.toHandle()));
        return Optional.of(keeper);
      } catch (IOException e) {
        LOG.error("The deleted file of {} is left only at {}", member.address, lastPath.get(), e);
      }
    } while (!stopping.await(MOST_PAUSE_S, TimeUnit.SECONDS));
    return Optional.empty();
  }

  /** Nodes that share a process label their own lines. The rest go to the first node. */
  private static String labelled(String line, List<Member> members) {
    boolean has = members.stream().anyMatch(member -> line.startsWith(member.address + " "));
    return has ? line : members.get(0).address + " " + line;
  }

  /** Nothing under this lock may touch a node's drive, which may hang. */
  private synchronized Process start(Path folder, ProcessBuilder node) throws IOException {
    if (stopping.getCount() == 0) {
      throw new IOException("the server stops");
    }
    Process process = node.start();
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
