package org.evbuf.audit.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** What the audit does to data folders, knowing nothing of their format. */
public final class Folders {
  private static final int BLOCK_BYTES = 4096;
  private static final int SEARCH_BYTES = 1 << 20;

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
    try (RandomAccessFile file = new RandomAccessFile(largest(folder).toFile(), "rws")) {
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

  /** Fills 64 KiB from each block in which one of the values begins. Returns how many it found. */
  static int overwriteFrom(Path folder, List<byte[]> values, byte filler) throws IOException {
    byte[] damage = new byte[16 * BLOCK_BYTES];
    Arrays.fill(damage, filler);
    try (RandomAccessFile file = new RandomAccessFile(largest(folder).toFile(), "rws")) {
      List<Long> places = find(file, values);
      for (long place : places) {
        long start = place - place % BLOCK_BYTES;
        file.seek(start);
        file.write(damage, 0, (int) Math.min(damage.length, file.length() - start));
      }
      return places.size();
    }
  }

  private static List<Long> find(RandomAccessFile file, List<byte[]> values) throws IOException {
    List<Long> places = new ArrayList<>();
    for (long start = 0; start < file.length(); start += SEARCH_BYTES) {
      // The extra block holds the rest of a value that begins at the very end.
      byte[] bytes = new byte[(int) Math.min(SEARCH_BYTES + BLOCK_BYTES, file.length() - start)];
      file.seek(start);
      file.readFully(bytes);
      String text = new String(bytes, ISO_8859_1);
      for (byte[] value : values) {
        int at = text.indexOf(new String(value, ISO_8859_1));
        if (at >= 0 && at < SEARCH_BYTES) {
          places.add(start + at);
        }
      }
    }
    return places;
  }

  private static Path largest(Path folder) throws IOException {
    return walk(folder).stream().max(Comparator.comparing(p -> p.toFile().length())).orElseThrow();
  }

  private static List<Path> walk(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    }
  }
}
