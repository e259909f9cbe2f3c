package org.evbuf.audit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A node's or the gateway's process, through all its restarts. */
final class Server {
  static final String OWN_JARS = System.getProperty("java.class.path");

  private final List<String> command;
  private final Path log;
  private volatile @Nullable Process process;

  Server(List<String> jvmFlags, List<String> arguments, Path log) {
    this(jvmFlags, "org.evbuf.cli.Main", arguments, log);
  }

  Server(List<String> jvmFlags, String mainClass, List<String> arguments, Path log) {
    command = java(jvmFlags, mainClass, arguments);
    this.log = log;
  }

  static List<String> java(List<String> flags, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(flags);
    command.addAll(List.of("-cp", OWN_JARS, mainClass));
    command.addAll(arguments);
    return command;
  }

  /** Runs a command to its end, and returns what it printed. */
  static String run(List<String> command) throws IOException, InterruptedException {
    Process child = builder(command).start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    if (child.waitFor() != 0) {
      throw new IOException(command.get(0) + " failed: " + output);
    }
    return output.strip();
  }

  private static ProcessBuilder builder(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("EVBUF_"));
    return builder;
  }

  /** From its next start on. */
  void useJars(String classPath) {
    command.set(command.indexOf("-cp") + 1, classPath);
  }

  /** Does nothing if it runs. */
  void start() throws IOException {
    if (pid().isEmpty()) {
      process = spawn();
    }
  }

  Process spawn() throws IOException {
    return builder(command).redirectOutput(Redirect.appendTo(log.toFile())).start();
  }

  /** SIGKILL. */
  void kill() {
    Process victim = process;
    process = null;
    // The id of one that has ended may be another's by now, and onExit would wait for that.
    if (victim != null && victim.isAlive()) {
      victim.destroyForcibly().onExit().join();
    }
  }

  void signal(String name) throws IOException, InterruptedException {
    if (pid().isPresent()) {
      run(List.of("kill", "-" + name, pid().get().toString()));
    }
  }

  /** Delays each read, write and sync of a file, until the process that it returns is ended. */
  Process slowDisk(int delayMs) throws IOException {
    String calls = "pread64,pwrite64,fdatasync";
    String command =
        "strace -f -qq -o /dev/null -p %d -e trace=%s -e inject=%2$s:delay_enter=%dms"
            .formatted(pid().orElseThrow(), calls, delayMs);
    return builder(List.of(command.split(" ", -1)))
        .redirectOutput(Redirect.appendTo(log.toFile()))
        .start();
  }

  Optional<Long> pid() {
    return Optional.ofNullable(process).filter(Process::isAlive).map(Process::pid);
  }

  /** Whether the audit has killed it, and not started it again. */
  boolean killed() {
    return process == null;
  }

  boolean stoppedByItself() {
    Process current = process;
    return current != null && !current.isAlive();
  }

  /** Of a process that has {@link #stoppedByItself}: 128 more than the signal, if one ended it. */
  int exitCode() {
    return Objects.requireNonNull(process).exitValue();
  }

  Path log() {
    return log;
  }
}
