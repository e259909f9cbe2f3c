package org.evbuf.monitor;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evbuf.protocol.net.DurableFiles;

/** Keeps the page's history across restarts. It writes on its own thread, as a disk may stall. */
final class HistoryFile implements AutoCloseable {
  private static final int FORMAT = 1;
  private static final long SAVE_MS = 1_000;
  private static final ObjectMapper JSON =
      new ObjectMapper().setVisibility(PropertyAccessor.FIELD, Visibility.ANY);

  record Saved(int format, ConditionHistory.State state) {}

  final ConditionHistory.State state;
  private final Path file;
  private final Poller saver;
  private volatile byte[] newest = {};
  private volatile String trouble = "";

  HistoryFile(Path path) throws IOException {
    file = path.toAbsolutePath();
    state = Files.exists(file) ? read(file) : new ConditionHistory.State();
    saver = new Poller("evbuf-history", SAVE_MS, this::save);
  }

  static ConditionHistory.State read(Path file) throws IOException {
    try {
      Saved saved = JSON.readValue(file.toFile(), Saved.class);
      if (saved == null || saved.format != FORMAT || saved.state == null) {
        throw new IOException(file + " is no history of this version: name another file");
      }
      return saved.state;
    } catch (JsonProcessingException unreadable) {
      throw new IOException(
          file + " is no history, or is damaged: remove it, or name another file", unreadable);
    }
  }

  /** Call it on the thread that changes the state. */
  void onChange() {
    try {
      newest = JSON.writeValueAsBytes(new Saved(FORMAT, state));
    } catch (JsonProcessingException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  /** Why it can't be saved, as a sentence; or empty. */
  String trouble() {
    return trouble;
  }

  private synchronized void save() {
    if (newest.length == 0) {
      return;
    }
    try {
      DurableFiles.write(file, newest);
      trouble = "";
    } catch (IOException failure) {
      trouble = "The history can't be saved, and a restart will lose it (" + failure + ").";
    }
  }

  @Override
  public void close() {
    saver.close();
    save();
  }
}
