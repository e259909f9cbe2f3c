package org.evbuf.warmup;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Keeps the JVM's optimising compiler out of a small machine's bursts. Methods that run a few times
 * a second reach it minutes after the warm-up, and one of them can take it 400 ms. On two cores a
 * burst has no such time to spare. See journal/decisions/late-compiles.md.
 */
final class OptimisingCompiler {
  /** With more, the compiler has a core to itself. */
  private static final int MAX_CORES = 2;

  /**
   * A warm-up gets so far only once the compilers leave it time, so all that is hot is optimised.
   */
  private static final int MIN_WARM_UP_EVENTS = 10_000;

  private OptimisingCompiler() {}

  static boolean shouldStop(int cores, long warmUpEvents) {
    return cores <= MAX_CORES && warmUpEvents >= MIN_WARM_UP_EVENTS;
  }

  /** Leaves evbuf's remaining methods to the quick compiler. What is optimised stays so. */
  static void stop() throws IOException, JMException {
    // Hashes, ciphers and buffers stay open to it, as they gain the most.
    exclude("org/evbuf", "java/util/stream");
  }

  /** Leaves the methods of these packages, and of those within them, to the quick compiler. */
  static void exclude(String... packages) throws IOException, JMException {
    String patterns = Stream.of(packages).map(each -> '"' + each + "/*.*\"").collect(joining(","));
    String directive = "[{match: [" + patterns + "], c2: {Exclude: true}}]";
    Path file = Files.writeString(Files.createTempFile("evbuf-compiler", null), directive);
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
