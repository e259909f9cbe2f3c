package org.evbuf.protocol.net;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.FormattingTuple;
import org.slf4j.helpers.MessageFormatter;

/**
 * A logger for code that runs on a client's thread, in a program whose own logging may block. Its
 * methods take what SLF4J's do.
 */
public final class BackgroundLogger {
  /** A guess at what a queued exception keeps alive. */
  private static final int EXCEPTION_BYTES = 8 << 10;

  private static final LogQueue QUEUE =
      new LogQueue(text -> () -> LoggerFactory.getLogger(BackgroundLogger.class).warn(text));

  private final Logger logger;

  public BackgroundLogger(Class<?> source) {
    logger = LoggerFactory.getLogger(source);
  }

  /** For when the program's logging may have been shut down. */
  public static void toStandardError(String line) {
    add(() -> System.err.println(line), line.length());
  }

  public void debug(String format, @Nullable Object... arguments) {
    log(logger.isDebugEnabled(), logger::debug, format, arguments);
  }

  public void info(String format, @Nullable Object... arguments) {
    log(logger.isInfoEnabled(), logger::info, format, arguments);
  }

  public void warn(String format, @Nullable Object... arguments) {
    log(logger.isWarnEnabled(), logger::warn, format, arguments);
  }

  public void error(String format, @Nullable Object... arguments) {
    log(logger.isErrorEnabled(), logger::error, format, arguments);
  }

  private static void log(
      boolean enabled,
      BiConsumer<String, Throwable> level,
      String format,
      @Nullable Object[] arguments) {
    if (enabled) {
      // On this thread, which owns the arguments.
      FormattingTuple formatted = MessageFormatter.arrayFormat(format, arguments);
      String text = formatted.getMessage();
      Throwable cause = formatted.getThrowable();
      add(() -> level.accept(text, cause), text.length() + (cause == null ? 0 : EXCEPTION_BYTES));
    }
  }

  private static void add(Runnable line, int textBytes) {
    if (BackgroundStream.hasReplacedStandardStreams()) {
      // It can't block, and so stays in order with the process's other lines.
      line.run();
    } else {
      QUEUE.add(line::run, textBytes);
    }
  }
}
