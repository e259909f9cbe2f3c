package org.evbuf.server.node;

import java.util.List;
import java.util.Map;

/**
 * How evbuf's programs write their log. These are system properties, which win over any {@code
 * simplelogger.properties}. A file of our own would compete with the HDF5 library's, which sends
 * the log to standard output, and Java reads whichever jar it happens to list first.
 */
public final class LogSettings {
  private static final String PREFIX = "org.slf4j.simpleLogger.";
  private static final Map<String, String> SETTINGS =
      Map.of(
          "logFile", "System.err",
          "cacheOutputStream", "false",
          "defaultLogLevel", "info",
          "showDateTime", "true",
          "dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
          "showThreadName", "false",
          "showShortLogName", "true",
          "log.io.jhdf", "warn");

  private LogSettings() {}

  /** Call it before anything is logged. A setting that the user gave stays. */
  public static void apply() {
    SETTINGS.forEach((name, value) -> System.getProperties().putIfAbsent(PREFIX + name, value));
  }

  /** The same, for a JVM that is yet to start. Later flags win over these. */
  public static List<String> flags() {
    return SETTINGS.entrySet().stream()
        .map(setting -> "-D" + PREFIX + setting.getKey() + "=" + setting.getValue())
        .sorted()
        .toList();
  }
}
