package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A file that lists mount points in the layout of fstab(5). An absent one lists none. */
record MountTable(Path file) {
  private static final String WHOLE = "whole-volume";
  private static final Pattern ESCAPED = Pattern.compile("\\\\([0-7]{3})");
  private static final Pattern TO_ESCAPE = Pattern.compile("[\\s\\\\]");

  /**
   * None ends in a slash. It leaves out the root, which is always there, and folders that are bound
   * onto themselves.
   */
  Set<String> points() throws IOException {
    return points(source -> true);
  }

  /** Those where a whole local file system was {@linkplain #add noted}. */
  Set<String> wholePoints() throws IOException {
    return points(WHOLE::equals);
  }

  private Set<String> points(Predicate<String> ofSource) throws IOException {
    Set<String> points = new LinkedHashSet<>();
    String text = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
    for (String line : text.lines().toList()) {
      String[] fields = line.strip().split("\\s+", -1);
      if (fields.length < 2 || fields[0].startsWith("#") || !ofSource.test(fields[0])) {
        continue;
      }
      String point = path(fields[1]);
      String options = fields.length > 3 ? fields[3] : "";
      boolean binds = Pattern.matches("(.*,)?r?bind(,.*)?", options);
      if (point.startsWith("/") && !(binds && point.equals(path(fields[0])))) {
        points.add(point);
      }
    }
    return points;
  }

  /** Returns once the table would list the mount point after a power cut. */
  void add(String point, boolean whole) throws IOException {
    if ((whole ? wholePoints() : points()).contains(point)) {
      return;
    }
    String line = "%s %s\n".formatted(whole ? WHOLE : "volume", escape(point));
    Path folder = file.toAbsolutePath().resolveSibling("");
    Path existing = Volumes.existingPart(folder);
    Files.createDirectories(Volumes.realPath(folder), Access.OWNER.ofFolder());
    Files.writeString(file, line, CREATE, APPEND, SYNC);
    for (Path at = folder; at != null && at.startsWith(existing); at = at.getParent()) {
      ArchiveFolder.force(at);
    }
  }

  /** The path that an option gives, in a field of options. */
  static Optional<String> option(String options, String name) {
    return Stream.of(options.split(",", -1))
        .filter(option -> option.startsWith(name + "="))
        .map(option -> path(option.substring(name.length() + 1)))
        .findFirst();
  }

  /** The path in a field, without a slash at its end. */
  static String path(String field) {
    return unescape(field).replaceFirst("/+$", "");
  }

  private static String escape(String path) {
    return TO_ESCAPE
        .matcher(path)
        .replaceAll(found -> "\\\\%03o".formatted((int) found.group().charAt(0)));
  }

  private static String unescape(String field) {
    return ESCAPED
        .matcher(field)
        .replaceAll(
            code ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8))));
  }
}
