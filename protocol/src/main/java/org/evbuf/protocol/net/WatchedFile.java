package org.evbuf.protocol.net;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What a file holds, which is read again when it changes. While the file is missing or unusable,
 * the last good value stays. Any thread may get the value, and none waits for the disk.
 */
final class WatchedFile<T> implements Supplier<T> {
  private static final BackgroundLogger LOG = new BackgroundLogger(WatchedFile.class);
  private static final long POLL_MS = 1_000;

  /** A file that is being copied is unusable for a moment, which is no cause for a warning. */
  private static final int FAILURES_BEFORE_WARNING = 3;

  private static final ScheduledExecutorService POLLS =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("evbuf-keys", true));

  interface Reader<T> {
    T read(T previous) throws IOException;
  }

  private final Supplier<Path> choice;
  private final Reader<T> reader;
  private final Consumer<T> onPoll;
  private volatile T value;

  /** What the value was read from. The first poll reads the file again, and so misses no change. */
  private byte[] content = {};

  private int failures;

  private WatchedFile(Supplier<Path> choice, T first, Reader<T> reader, Consumer<T> onPoll) {
    this.choice = choice;
    this.value = first;
    this.reader = reader;
    this.onPoll = onPoll;
  }

  /** Watches for as long as anybody holds the result. Each poll reads the file then chosen. */
  static <T> Supplier<T> watch(
      Supplier<Path> choice, T first, Reader<T> reader, Consumer<T> onPoll) {
    WatchedFile<T> watched = new WatchedFile<>(choice, first, reader, onPoll);
    pollLater(new WeakReference<>(watched));
    return watched;
  }

  private static void pollLater(WeakReference<WatchedFile<?>> reference) {
    var unused =
        POLLS.schedule(
            () -> {
              WatchedFile<?> watched = reference.get();
              if (watched != null) {
                pollLater(reference);
                watched.poll();
              }
            },
            POLL_MS,
            TimeUnit.MILLISECONDS);
  }

  private void poll() {
    Path file = choice.get();
    try {
      byte[] now = Files.readAllBytes(file);
      if (!Arrays.equals(now, content)) {
        value = reader.read(value);
        content = now;
      }
      failures = 0;
    } catch (NoSuchFileException e) {
      LOG.debug("{} is gone, and the keys that it held stay in use", file);
    } catch (IOException e) {
      if (++failures == FAILURES_BEFORE_WARNING) {
        LOG.warn("Going on with the keys that {} held before: {}", file, e.getMessage());
      }
    }
    onPoll.accept(value);
  }

  @Override
  public T get() {
    return value;
  }
}
