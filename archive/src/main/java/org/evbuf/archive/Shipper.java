package org.evbuf.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Takes files to remote storage with a shell command, which exits with 0 only once a file is safe
 * there.
 *
 * @param command {@code {file}} stands for the local file, and {@code {name}} for its path within
 *     the archive. They need no quotes, and are also in {@code EVBUF_FILE} and {@code EVBUF_NAME}
 * @param timeout a command that takes longer is killed, and has failed
 */
public record Shipper(String command, Duration timeout) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);

  private static final Pattern QUOTED = Pattern.compile("'[^']*'|\"[^\"]*\"");

  /**
   * Runs the command, which is $1, in a session that the terminal's signals don't reach. A service
   * manager may signal it all the same, and some tools then exit with 0, so any signal fails it.
   * What is left of the session is killed when the command fails, or when the input ends, as it
   * does with the archiver. That takes in other process groups, such as {@code timeout} makes. Any
   * step of a list or a pipe may be the one that fails.
   */
  private static final String GUARD =
      """
      end_session() {
        for stat in /proc/[0-9]*/stat; do
          read -r line <$stat && set -- ${line%% *} ${line##*) } &&
            [ $5 = $$ -a $2 != Z -a $1 != $$ -a $1 != $BASHPID ] && kill -KILL $1 && again=1
        done
        [ -z "$again" ] || { again=; end_session; }
      }
      again=
      (trap '' HUP INT QUIT TERM; read -r; kill -KILL $$; end_session) <&0 >/dev/null 2>&1 &
      watcher=$!
      disown
      signal=
      trap 'signal=1' HUP INT QUIT TERM
      bash -e -o pipefail -c "$1" </dev/null
      code=$?
      [ -z "$signal" ] || code=143
      [ $code = 0 ] || end_session 2>/dev/null
      kill -KILL $watcher 2>/dev/null
      exit $code
      """;

  private static final long LAST_OUTPUT_MS = 100;

  public Shipper {
    LocalPath.requireDecoded(command);
    // Events would be deleted on the word of a command that never saw them, or that sends every
    // file to one place.
    if (!command.contains("{file}") || !command.contains("{name}")) {
      throw new IllegalArgumentException("the command that ships files needs {file} and {name}");
    } else if (QUOTED
        .matcher(command)
        .results()
        .map(MatchResult::group)
        .anyMatch(text -> text.contains("{file}") || text.contains("{name}"))) {
      throw new IllegalArgumentException(
          "{file} and {name} must stand outside the command's quotes");
    } else if (timeout.toMillis() < 1) {
      throw new IllegalArgumentException("the time to ship a file must be 1 ms or more");
    }
  }

  /** A file may wait its turn behind two others: an archiver ships from three threads. */
  Duration longestWait() {
    return timeout.multipliedBy(3);
  }

  void ship(Path file, Path name) throws IOException {
    LocalPath.requireDecoded(file.toAbsolutePath().toString());
    String script =
        command.replace("{file}", "\"$EVBUF_FILE\"").replace("{name}", "\"$EVBUF_NAME\"");
    ProcessBuilder builder =
        new ProcessBuilder("setsid", "bash", "-c", GUARD, "ship", script).redirectErrorStream(true);
    builder.environment().put("EVBUF_FILE", file.toAbsolutePath().toString());
    builder.environment().put("EVBUF_NAME", name.toString());
    Process process = builder.start();
    Thread output = new Thread(() -> passOn(process.getInputStream()), "evbuf-ship-output");
    output.setDaemon(true);
    try {
      output.start();
      if (!process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new IOException("shipping " + name + " took over " + timeout.toMillis() + " ms");
      }
      output.join(LAST_OUTPUT_MS);
      if (process.exitValue() != 0) {
        throw new IOException("shipping " + name + " ended with exit code " + process.exitValue());
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException("shipping " + name + " was interrupted", interrupted);
    } finally {
      if (process.isAlive()) {
        // These may have left the session.
        List<ProcessHandle> children = process.descendants().toList();
        children.stream().filter(child -> !isGuard(child)).forEach(ProcessHandle::destroyForcibly);
        process.getOutputStream().close();
      }
    }
  }

  private static boolean isGuard(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains("end_session()");
  }

  /**
   * Through this process's own log, which never waits for its reader. Standard output is kept for
   * results.
   */
  private static void passOn(InputStream output) {
    try (output) {
      output.transferTo(System.err);
    } catch (IOException closed) {
      // The command has been killed.
    }
  }
}
