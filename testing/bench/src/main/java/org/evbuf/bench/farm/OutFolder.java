package org.evbuf.bench.farm;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/** A machine's logs and records. They stay small, since those of hundreds must be gathered. */
public final class OutFolder {
  static final String SHARE_LOG = "share.log";
  public static final String COORDINATOR_LOG = "farm.log";
  public static final String REPORT = "report.json";
  public static final String TIME = "time.json";
  public static final String STEPS = "steps.json";

  private static final int MAX_PACKED_BYTES = 40_000;
  private static final Pattern OURS =
      Pattern.compile(
          "(node\\d+|share|farm)\\.log(\\.gz)?|(report|time|steps)\\.json|.*\\.(share|usage)");

  private OutFolder() {}

  /** Where a step of a run that has several keeps its records. They count from 0. */
  public static Path ofStep(Path folder, int step) {
    return folder.resolve("step-" + step);
  }

  /** Whether a run with several steps has left records here. */
  public static boolean hasSteps(Path folder) {
    return Files.exists(folder.resolve(STEPS)) && Files.exists(ofStep(folder, 0).resolve(TIME));
  }

  /** Removes an earlier run's files, and no others. */
  static void prepare(Path folder) throws IOException {
    for (int step = 0; Files.isDirectory(ofStep(folder, step)); step++) {
      prepare(ofStep(folder, step));
    }
    try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
      for (Path file : files.toList()) {
        if (OURS.matcher(file.getFileName().toString()).matches()) {
          Files.delete(file);
        }
      }
    }
  }

  /** Compresses a log, and leaves out as much of its middle as it must. */
  static void pack(Path log) throws IOException {
    if (!Files.exists(log)) {
      return;
    }
    byte[] text = Files.readAllBytes(log);
    int keptBytes = text.length;
    byte[] packed = gzip(text, keptBytes);
    while (packed.length > MAX_PACKED_BYTES) {
      keptBytes = (int) (0.9 * keptBytes * MAX_PACKED_BYTES / packed.length);
      packed = gzip(text, keptBytes);
    }
    Files.write(log.resolveSibling(log.getFileName() + ".gz"), packed);
    Files.delete(log);
  }

  private static byte[] gzip(byte[] text, int keptBytes) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      int headBytes = keptBytes / 2;
      out.write(text, 0, headBytes);
      if (keptBytes < text.length) {
        out.write(
            ("\n[" + (text.length - keptBytes) + " bytes left out]\n")
                .getBytes(StandardCharsets.UTF_8));
      }
      out.write(text, text.length - (keptBytes - headBytes), keptBytes - headBytes);
    }
    return packed.toByteArray();
  }
}
