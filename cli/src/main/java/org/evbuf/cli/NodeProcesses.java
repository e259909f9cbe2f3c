package org.evbuf.cli;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The node processes of a server or a one-machine cluster. They are known by the folders that their
 * command lines name: a file of process ids would, after a crash or a reboot, name processes that
 * are someone else's.
 */
final class NodeProcesses {
  private static final Duration GRACE = Duration.ofSeconds(10);
  private static final long POLL_MS = 20;

  private static final List<String> IDLE = List.of("sleep", "infinity");
  private static final String KEPT_FOLDER = "EVBUF_KEPT_FOLDER";

  private NodeProcesses() {}

  /** By node number. */
  static Map<Integer, ProcessHandle> running(List<Path> folders) {
    Map<Integer, ProcessHandle> found = new TreeMap<>();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      List<String> arguments = commandLineOf(process);
      for (int node = 0;
          node < folders.size() && arguments.contains(Main.class.getName());
          node++) {
        if (names(arguments, folders.get(node).toString())
            && meansTheSame(process, folders.get(node))) {
          found.put(node, process);
        }
      }
    }
    return found;
  }

  private static boolean names(List<String> arguments, String folder) {
    return Stream.of(
            List.of(Main.class.getName(), "node", "--dir", folder),
            List.of(NodeCommand.AND, "--dir", folder))
        .anyMatch(mark -> Collections.indexOfSubList(arguments, mark) >= 0);
  }

  /** An idle process that keeps a folder's deleted file open. */
  static ProcessBuilder keeperOf(Path folder, Path lastPath) {
    ProcessBuilder keeper = new ProcessBuilder(IDLE).redirectInput(lastPath.toFile());
    keeper.environment().put(KEPT_FOLDER, folder.toString());
    return keeper;
  }

  /** Those that {@link #keeperOf} has made for any of these folders. */
  static List<ProcessHandle> keepers(List<Path> folders) {
    return ProcessHandle.allProcesses()
        .filter(process -> Collections.indexOfSubList(commandLineOf(process), IDLE) >= 0)
        .filter(process -> folders.stream().anyMatch(folder -> keeps(process, folder)))
        .toList();
  }

  private static boolean keeps(ProcessHandle process, Path folder) {
    return wordsOf(process, "environ").contains(KEPT_FOLDER + "=" + folder)
        && meansTheSame(process, folder);
  }

  /** The {@code evbuf server} that looks after a node, unless that has been killed. */
  static Optional<ProcessHandle> serverOf(ProcessHandle node) {
    List<String> mark = List.of(Main.class.getName(), "server");
    return node.parent()
        .filter(parent -> Collections.indexOfSubList(commandLineOf(parent), mark) >= 0);
  }

  /** Whether a {@link NodeStarter} started the node, and not an operator or a container. */
  static boolean isManaged(ProcessHandle node) {
    return wordsOf(node, "environ").stream()
        .anyMatch(word -> word.startsWith(NodeJvm.VARIABLE + "="));
  }

  /** In a container, the same path may lead to another folder. */
  private static boolean meansTheSame(ProcessHandle process, Path folder) {
    try {
      // The mounts can be compared even if the folder is gone, or the process is another user's.
      return wordsOf(process, "mountinfo").equals(wordsOf(ProcessHandle.current(), "mountinfo"))
          || Files.isSameFile(folder, Path.of("/proc/" + process.pid() + "/root" + folder));
    } catch (IOException goneOrHidden) {
      return false;
    }
  }

  /** {@link ProcessHandle#info} gives no arguments at all once they fill more than a page. */
  private static List<String> commandLineOf(ProcessHandle process) {
    return wordsOf(process, "cmdline");
  }

  private static List<String> wordsOf(ProcessHandle process, String file) {
    try {
      byte[] words = Files.readAllBytes(Path.of("/proc/" + process.pid(), file));
      return List.of(new String(words, System.getProperty("native.encoding")).split("\0", -1));
    } catch (IOException goneOrHidden) {
      return List.of();
    }
  }

  /** Returns once all have exited, having killed any that ignored the request to. */
  static void stop(Collection<ProcessHandle> processes) throws InterruptedException {
    processes.forEach(ProcessHandle::destroy);
    if (!awaitExit(processes)) {
      processes.forEach(ProcessHandle::destroyForcibly);
      if (!awaitExit(processes)) {
        List<Long> left =
            processes.stream().filter(NodeProcesses::runs).map(ProcessHandle::pid).toList();
        throw new Failure("can't stop the processes " + left + "; are they another user's?");
      }
    }
  }

  private static boolean awaitExit(Collection<ProcessHandle> processes)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + GRACE.toNanos();
    while (processes.stream().anyMatch(NodeProcesses::runs)) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      Thread.sleep(POLL_MS);
    }
    return true;
  }

  /**
   * In a container nobody may reap an orphan, which then stays "alive" with nothing but its main
   * thread's entry. Its files and ports are free once the other threads are gone.
   */
  private static boolean runs(ProcessHandle process) {
    String[] threads = new File("/proc/" + process.pid() + "/task").list();
    return process.isAlive()
        && (process.info().command().isPresent() || (threads != null && threads.length > 1));
  }
}
