package org.evbuf.audit.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** What the audit does to data folders, knowing nothing of their format. */
public final class Folders {
  private static final int BLOCK_BYTES = 4096;

  private Folders() {}

  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      for (Path path : walk(folder).stream().sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  static void copy(Path from, Path to) throws IOException {
    for (Path path : walk(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  static long bytes(Path folder) throws IOException {
    return walk(folder).stream().mapToLong(path -> path.toFile().length()).sum();
  }

  /** Flips a bit in each of so many written blocks of the largest file. */
  static void flipBits(Path folder, int count, SplittableRandom random) throws IOException {
    Path largest =
        walk(folder).stream().max(Comparator.comparing(p -> p.toFile().length())).orElseThrow();
    try (RandomAccessFile file = new RandomAccessFile(largest.toFile(), "rws")) {
      byte[] block = new byte[BLOCK_BYTES];
      for (int flipped = 0; flipped < count; ) {
        long start = random.nextLong(file.length() / BLOCK_BYTES) * BLOCK_BYTES;
        file.seek(start);
        file.readFully(block);
        if (!Arrays.equals(block, new byte[BLOCK_BYTES])) {
          int offset = random.nextInt(BLOCK_BYTES);
          file.seek(start + offset);
          file.write(block[offset] ^ (1 << random.nextInt(8)));
          flipped++;
        }
      }
    }
  }

  private static List<Path> walk(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    }
  }
}
