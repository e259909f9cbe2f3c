package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps files from being written beneath a volume that is not mounted, where the next mount would
 * hide them. An empty mount point looks like any folder, so this goes by the machine's fstab and by
 * a list of the volumes that this user has written to.
 */
public final class Volumes {
  private static final Logger LOG = LoggerFactory.getLogger(Volumes.class);
  private static final Pattern ESCAPED = Pattern.compile("\\\\([0-7]{3})");
  private static final Pattern TO_ESCAPE = Pattern.compile("[\\s\\\\]");

  /** A file can be renamed only within one. */
  public record Volume(String mountPoint, Object device) {}

  // All three have the layout of fstab(5).
  private final Path mounts;
  private final Path fstab;
  private final Path used;

  /** Each mount point that has to be mounted, and the file that says so. */
  private final Map<String, Path> expected = new ConcurrentHashMap<>();

  Volumes(Path mounts, Path fstab, Path used) {
    this.mounts = mounts;
    this.fstab = fstab;
    this.used = used;
  }

  /** This machine's, as this user knows them. */
  public static Volumes local() {
    return new Volumes(
        Path.of("/proc/self/mounts"),
        Path.of("/etc/fstab"),
        LocalPath.stateFolder().resolve("volumes"));
  }

  /**
   * The volume of a folder, which needn't exist yet. Any thread may call it.
   *
   * @throws IOException if it belongs on one that is not mounted
   */
  public Volume require(Path folder) throws IOException {
    Path whole = folder.toAbsolutePath();
    Path existing = existingPart(whole);
    Path real = realPath(whole);
    for (Path table : List.of(used, fstab)) {
      if (Files.exists(table)) {
        pointsAbove(real, table).forEach(point -> expected.put(point, table));
      }
    }
    List<String> mounted = pointsAbove(real, mounts);
    for (Map.Entry<String, Path> each : expected.entrySet()) {
      if (isAbove(each.getKey(), real) && !mounted.contains(each.getKey())) {
        throw new IOException(
            "the volume at %s is not mounted. If it is gone for good, take its line out of %s, and start again"
                .formatted(each.getKey(), each.getValue()));
      }
    }
    mounted.forEach(this::remember);
    return new Volume(
        mounted.stream().max(Comparator.comparingInt(String::length)).orElse("/"),
        Files.getAttribute(existing, "unix:dev"));
  }

  /** Where a folder is, or would be made, once links are followed. */
  public static Path realPath(Path folder) throws IOException {
    Path whole = folder.toAbsolutePath();
    Path existing = existingPart(whole);
    return existing.toRealPath().resolve(existing.relativize(whole)).normalize();
  }

  private static Path existingPart(Path path) {
    return Files.exists(path) || path.getParent() == null ? path : existingPart(path.getParent());
  }

  private void remember(String point) {
    if (expected.putIfAbsent(point, used) != null) {
      return;
    }
    String escaped =
        TO_ESCAPE
            .matcher(point)
            .replaceAll(found -> "\\\\%03o".formatted((int) found.group().charAt(0)));
    try {
      Files.createDirectories(used.resolveSibling(""));
      Files.writeString(used, "volume " + escaped + "\n", CREATE, APPEND, SYNC);
    } catch (IOException failure) {
      LOG.warn(
          "Can't note the volume at {} ({}). Unless {} lists it, a later start won't miss it",
          point,
          failure.toString(),
          fstab);
    }
  }

  /** But for the root, which is always there. */
  private static List<String> pointsAbove(Path real, Path table) throws IOException {
    return new String(Files.readAllBytes(table), UTF_8)
        .lines()
        .map(line -> line.strip().split("\\s+", -1))
        .filter(fields -> fields.length > 1 && !fields[0].startsWith("#"))
        .map(fields -> unescape(fields[1]).replaceFirst("/+$", ""))
        .filter(point -> !point.isEmpty() && isAbove(point, real))
        .toList();
  }

  private static boolean isAbove(String point, Path real) {
    return (real + "/").startsWith(point + "/");
  }

  private static String unescape(String field) {
    return ESCAPED
        .matcher(field)
        .replaceAll(
            code ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8))));
  }
}
