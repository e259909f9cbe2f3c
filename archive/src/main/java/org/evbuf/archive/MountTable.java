package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A file that lists mount points in the layout of fstab(5). An absent one lists none. */
record MountTable(Path file) {
  private static final Pattern ESCAPED = Pattern.compile("\\\\([0-7]{3})");
  private static final Pattern TO_ESCAPE = Pattern.compile("[\\s\\\\]");

  /** No point ends in a slash, so the root's is empty. */
  record Mount(String point, String type) {}

  /** But for the root, which is always there. */
  List<String> points() throws IOException {
    return mounts().stream().map(Mount::point).filter(point -> point.startsWith("/")).toList();
  }

  /** The file system that holds a real path. The latest mount hides earlier ones. */
  Mount at(Path path) throws IOException {
    return mounts().stream()
        .filter(mount -> (path + "/").startsWith(mount.point + "/"))
        .reduce((first, next) -> next.point.length() >= first.point.length() ? next : first)
        .orElse(new Mount("", ""));
  }

  private List<Mount> mounts() throws IOException {
    if (!Files.exists(file)) {
      return List.of();
    }
    return new String(Files.readAllBytes(file), UTF_8)
        .lines()
        .map(line -> line.strip().split("\\s+", -1))
        .filter(fields -> fields.length > 1 && !fields[0].startsWith("#"))
        .map(
            fields ->
                new Mount(
                    unescape(fields[1]).replaceFirst("/+$", ""),
                    fields.length > 2 ? fields[2] : ""))
        .toList();
  }

  /** Returns once the table would list the point after a power cut. */
  void add(String point) throws IOException {
    if (points().contains(point)) {
      return;
    }
    String escaped =
        TO_ESCAPE
            .matcher(point)
            .replaceAll(found -> "\\\\%03o".formatted((int) found.group().charAt(0)));
    Path folder = file.toAbsolutePath().resolveSibling("");
    Path existing = Volumes.existingPart(folder);
    Files.createDirectories(Volumes.realPath(folder), Access.OWNER.ofFolder());
    Files.writeString(file, "volume " + escaped + "\n", CREATE, APPEND, SYNC);
    for (Path at = folder; at != null && at.startsWith(existing); at = at.getParent()) {
      ArchiveFolder.force(at);
    }
  }

  private static String unescape(String field) {
    return ESCAPED
        .matcher(field)
        .replaceAll(
            code ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8))));
  }
}
