package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A file that lists mount points in the layout of fstab(5). An absent one lists none. */
record MountTable(Path file) {
  private static final Pattern ESCAPED = Pattern.compile("\\\\([0-7]{3})");
  private static final Pattern TO_ESCAPE = Pattern.compile("[\\s\\\\,]");

  /** Names the folder of a file system that is meant, as a line otherwise means a whole one. */
  private static final String FOLDER_OPTION = "x-evbuf.folder";

  /**
   * What a line wants mounted. A whole file system always does, since the folder that an absent
   * volume leaves is never one.
   *
   * @param folder the part of one that does too, or nothing if any does
   */
  record Wanted(Optional<String> folder) {
    static final Wanted WHOLE = new Wanted(Optional.of(""));

    static Wanted as(MountInfo.Mount mount) {
      return new Wanted(Optional.of(mount.folder()));
    }

    boolean isMetBy(MountInfo.Mount mount) {
      return mount.folder().isEmpty() || folder.map(mount.folder()::equals).orElse(true);
    }
  }

  /**
   * By mount point, of which none ends in a slash. The last line for each counts. It leaves out the
   * root, which is always there, and folders that are bound onto themselves.
   */
  Map<String, Wanted> lines() throws IOException {
    Map<String, Wanted> lines = new LinkedHashMap<>();
    String text = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
    for (String line : text.lines().toList()) {
      String[] fields = line.strip().split("\\s+", -1);
      if (fields.length < 2 || fields[0].startsWith("#")) {
        continue;
      }
      String point = path(fields[1]);
      String options = fields.length > 3 ? fields[3] : "";
      boolean binds = Pattern.matches("(.*,)?r?bind(,.*)?", options);
      if (point.startsWith("/") && !(binds && point.equals(path(fields[0])))) {
        Optional<String> folder = option(options, FOLDER_OPTION);
        lines.put(point, folder.isPresent() || binds ? new Wanted(folder) : Wanted.WHOLE);
      }
    }
    return lines;
  }

  /** The option with which a line wants what a mount shows. */
  static String optionFor(MountInfo.Mount mount) {
    return FOLDER_OPTION + "=" + (mount.folder().isEmpty() ? "/" : escape(mount.folder()));
  }

  /** Returns once the table would list the mount after a power cut. */
  void add(MountInfo.Mount mount) throws IOException {
    if (Wanted.as(mount).equals(lines().get(mount.point()))) {
      return;
    }
    String line = "volume %s none %s\n".formatted(escape(mount.point()), optionFor(mount));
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

  static String escape(String path) {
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
