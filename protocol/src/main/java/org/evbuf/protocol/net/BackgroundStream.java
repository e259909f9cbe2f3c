package org.evbuf.protocol.net;

import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.util.List;

/** Hands whole lines to a {@link LogQueue}, so that neither a write nor a flush waits. */
public final class BackgroundStream extends OutputStream {
  private static final int MAX_LINE_BYTES = 64 << 10;

  private static final InheritableThreadLocal<byte[]> LABEL = new InheritableThreadLocal<>();

  private static volatile List<BackgroundStream> standard = List.of();

  private final OutputStream out;
  private final LogQueue queue;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();

  BackgroundStream(OutputStream out) {
    this.out = out;
    queue =
        new LogQueue(
            text -> () -> out.write(("evbuf: " + text + "\n").getBytes(Charset.defaultCharset())));
  }

  /** For a process that serves others. This also covers what its libraries log or print. */
  public static void replaceStandardStreams() {
    BackgroundStream out = new BackgroundStream(new FileOutputStream(FileDescriptor.out));
    BackgroundStream err = new BackgroundStream(new FileOutputStream(FileDescriptor.err));
    System.setOut(new PrintStream(out, false, Charset.defaultCharset()));
    System.setErr(new PrintStream(err, false, Charset.defaultCharset()));
    standard = List.of(out, err);
  }

  /** From now on, the lines of this thread and of those that it starts begin with the label. */
  public static void labelLines(String label) {
    LABEL.set((label + " ").getBytes(Charset.defaultCharset()));
  }

  static boolean hasReplacedStandardStreams() {
    return !standard.isEmpty();
  }

  /** Lets the last lines out. A shutdown hook does too, but needs a new thread and no halt. */
  public static void beforeExit() {
    standard.forEach(stream -> stream.queue.beforeExit());
  }

  @Override
  public synchronized void write(int next) {
    if (line.size() == 0 && LABEL.get() != null) {
      line.writeBytes(LABEL.get());
    }
    line.write(next);
    if (next == '\n' || line.size() >= MAX_LINE_BYTES) {
      byte[] bytes = line.toByteArray();
      line.reset();
      queue.add(() -> out.write(bytes), bytes.length);
    }
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    for (int at = offset; at < offset + length; at++) {
      write(bytes[at]);
    }
  }
}
