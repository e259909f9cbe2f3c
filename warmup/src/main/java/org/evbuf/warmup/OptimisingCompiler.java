package org.evbuf.warmup;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Keeps the JVM's optimising compiler out of a small machine's bursts. Methods that run a few times
 * a second reach it minutes after the warm-up, and one of them can take it 400 ms. On two cores a
 * burst has no such time to spare. See journal/late-compiles.md.
 */
final class OptimisingCompiler {
  /** With more, the compiler has a core to itself. */
  private static final int MAX_CORES = 2;

  /** By then all that runs for each message has been optimised. */
  private static final int MIN_WARM_UP_EVENTS = 20_000;

  /** Hashes, ciphers and buffers stay open to it, as they gain the most. */
  private static final String DIRECTIVE =
      """
      [{match: ["org/evbuf/*.*", "java/util/stream/*.*"], c2: {Exclude: true}}]
      """;

  private OptimisingCompiler() {}

  static boolean shouldStop(int cores, long warmUpEvents) {
    return cores <= MAX_CORES && warmUpEvents >= MIN_WARM_UP_EVENTS;
  }

  /** Leaves evbuf's remaining methods to the quick compiler. What is optimised stays so. */
  static void stop() throws IOException, JMException {
    Path file = Files.writeString(Files.createTempFile("evbuf-compiler", null), DIRECTIVE);
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "compilerDirectivesAdd",
              new Object[] {new String[] {file.toString()}},
              new String[] {String[].class.getName()});
    } finally {
      Files.delete(file);
    }
  }
}
