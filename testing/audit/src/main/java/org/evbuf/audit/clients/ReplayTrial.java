package org.evbuf.audit.clients;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.Filed;
import org.evbuf.audit.history.FeatureEntry.Replayed;
import org.evbuf.audit.history.Key;
import org.evbuf.audit.history.Value;
import org.evbuf.protocol.RunSettings;

/** Replays a run's files into a run that no worker takes, and reads back what that has. */
public final class ReplayTrial {
  /** Starts {@code evbuf replay}. */
  public interface Command {
    Process start(long run, Path files) throws IOException;
  }

  private static final long RUNS_LATER = 2_000_000;

  private final FeatureCalls calls;
  private final Command command;

  ReplayTrial(FeatureCalls calls, Command command) {
    this.calls = calls;
    this.command = command;
  }

  void take(long run, Path files, List<FeatureEntry> read) {
    List<Value> values =
        read.stream()
            .filter(Filed.class::isInstance)
            .flatMap(file -> ((Filed) file).rows().stream())
            .flatMap(row -> row.values().stream())
            .distinct()
            .toList();
    if (values.isEmpty()) {
      return;
    }
    long again = run + RUNS_LATER;
    calls.insist(() -> calls.client.admin().openRun(again, RunSettings.of(StagedRun.SUBDETECTORS)));
    boolean succeeded = replay(again, files);
    calls.add(
        new Replayed(run, succeeded, values.stream().filter(each -> !has(again, each)).toList()));
    calls.insist(() -> calls.client.admin().closeRun(again));
    calls.insist(() -> calls.client.admin().discardRun(again));
  }

  private boolean replay(long run, Path files) {
    try {
      Process process = command.start(run, files);
      try {
        calls.await(() -> !process.isAlive());
        return process.exitValue() == 0;
      } finally {
        process.destroyForcibly();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean has(long run, Value value) {
    Key key = value.key();
    Optional<byte[]> found =
        calls.insist(() -> calls.client.get(run, key.event().number(), key.subdetector()));
    return found.map(bytes -> Value.of(key, bytes)).equals(Optional.of(value));
  }
}
