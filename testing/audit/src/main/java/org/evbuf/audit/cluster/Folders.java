package org.evbuf.audit.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** What the audit does to data folders, knowing nothing of their format. */
public final class Folders {
  private static final int BLOCK_BYTES = 4096;
  private static final int SEARCH_BYTES = 1 << 20;

  private Folders() {}

  /** Does to a stopped node's marker what a reboot would. A release before 0.7.0 has none. */
  static void deleteMarker(Path folder, long node) throws IOException {
    Object user = Files.getAttribute(folder, "unix:uid");
    Files.deleteIfExists(Path.of("/dev/shm", "evbuf-" + user, "%016x".formatted(node)));
  }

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

  /** A checksum for each block of the largest file. */
  static int[] checksums(Path folder) throws IOException {
    Path file = largest(folder);
    int[] sums = new int[(int) (Files.size(file) / BLOCK_BYTES)];
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file), SEARCH_BYTES)) {
      for (int block = 0; block < sums.length; block++) {
        CRC32C crc = new CRC32C();
        crc.update(in.readNBytes(BLOCK_BYTES));
        sums[block] = (int) crc.getValue();
      }
    }
    return sums;
  }

  /**
   * Overwrites each unbroken stretch of blocks that has changed since {@code before} and holds one
   * of the values, which is the end of a log. Returns how many blocks that was.
   */
  static int overwriteTail(Path folder, int[] before, List<byte[]> values, byte filler)
      throws IOException {
    int[] after = checksums(folder);
    BitSet unchanged = new BitSet();
    unchanged.set(after.length);
    IntStream.range(0, after.length).filter(i -> before[i] == after[i]).forEach(unchanged::set);
    byte[] damage = new byte[BLOCK_BYTES];
    Arrays.fill(damage, filler);
    BitSet tail = new BitSet();
    try (RandomAccessFile file = new RandomAccessFile(largest(folder).toFile(), "rws")) {
      for (long place : find(file, values).keySet()) {
        int block = (int) (place / BLOCK_BYTES);
        tail.set(unchanged.previousSetBit(block) + 1, unchanged.nextSetBit(block));
      }
      for (int block : tail.stream().toArray()) {
        file.seek((long) block * BLOCK_BYTES);
        file.write(damage);
      }
    }
    return tail.cardinality();
  }

  /** The indexes of the values that the largest file holds. */
  static Set<Integer> holding(Path folder, List<byte[]> values) {
    try (RandomAccessFile file = new RandomAccessFile(largest(folder).toFile(), "r")) {
      return Set.copyOf(find(file, values).values());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Places in the file, each with the index of the value that begins there. */
  private static Map<Long, Integer> find(RandomAccessFile file, List<byte[]> values)
      throws IOException {
    Map<Long, Integer> places = new HashMap<>();
    for (long start = 0; start < file.length(); start += SEARCH_BYTES) {
      // The extra block holds the rest of a value that begins at the very end.
      byte[] bytes = new byte[(int) Math.min(SEARCH_BYTES + BLOCK_BYTES, file.length() - start)];
      file.seek(start);
      file.readFully(bytes);
      String text = new String(bytes, ISO_8859_1);
      for (int i = 0; i < values.size(); i++) {
        int at = text.indexOf(new String(values.get(i), ISO_8859_1));
        if (at >= 0 && at < SEARCH_BYTES) {
          places.put(start + at, i);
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
