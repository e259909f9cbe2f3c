package org.evbuf.archive;

import java.io.IOException;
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

  public Shipper {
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

  void ship(Path file, Path name) throws IOException {
    String script =
        command.replace("{file}", "\"$EVBUF_FILE\"").replace("{name}", "\"$EVBUF_NAME\"");
    // Any step of a list or a pipe may be the one that fails. Standard output is kept for results.
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-e", "-o", "pipefail", "-c", "exec >&2 </dev/null\n" + script)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("EVBUF_FILE", file.toAbsolutePath().toString());
    builder.environment().put("EVBUF_NAME", name.toString());
    Process process = builder.start();
    try {
      if (!process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new IOException("shipping " + name + " took over " + timeout.toMillis() + " ms");
      } else if (process.exitValue() != 0) {
        throw new IOException("shipping " + name + " ended with exit code " + process.exitValue());
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException("shipping " + name + " was interrupted", interrupted);
    } finally {
      if (process.isAlive()) {
        List<ProcessHandle> children = process.descendants().toList();
        process.destroyForcibly();
        children.forEach(ProcessHandle::destroyForcibly);
      }
    }
  }
}
