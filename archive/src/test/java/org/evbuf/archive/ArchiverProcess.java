package org.evbuf.archive;

import java.io.IOException;
import java.nio.file.Path;
import org.evbuf.client.EvbufClient;

/** An archiver in a process of its own, for tests that kill it or limit its disk. */
final class ArchiverProcess {
  static final int HEAP_MIB = 64;

  private ArchiverProcess() {}

  /**
   * Its log is its output. Past {@code fileLimit} (KiB, or unlimited), writes fall short and fail.
   */
  static Process start(String seeds, Path out, String fileLimit, long fileBytes)
      throws IOException {
    return new ProcessBuilder(
            "bash",
            "-c",
            "ulimit -f " + fileLimit + " && exec \"$@\"",
            "bash",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:-UsePerfData",
            "-XX:+UseSerialGC",
            "-Xmx" + HEAP_MIB + "m",
            "-Dorg.slf4j.simpleLogger.log.org.evbuf.archive=info",
            "-cp",
            System.getProperty("java.class.path"),
            ArchiverProcess.class.getName(),
            seeds,
            out.toString(),
            Long.toString(fileBytes))
        .redirectErrorStream(true)
        .start();
  }

  public static void main(String[] arguments) throws Exception {
    ArchiveOptions options =
        ArchiveOptions.of(Path.of(arguments[1]))
            .withFileBytes(Long.parseLong(arguments[2]))
            .withLeaseMs(2_000);
    new Archiver(EvbufClient.connect(arguments[0]), options).run();
  }
}
