package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What is mounted where at one moment, from a file in the layout of proc_pid_mountinfo(5). No path
 * here ends in a slash, so the root's is empty.
 */
record MountInfo(List<Mount> mounts) {
  static final Path OWN = Path.of("/proc/self/mountinfo");

  /** The local file systems that name no device. */
  private static final Set<String> LOCAL =
      Set.of("zfs", "overlay", "fuse.fuse-overlayfs", "tmpfs", "ramfs");

  private static final Pattern ESCAPED = Pattern.compile("\\\\([0-7]{3})");

  /** Stands for the root where that isn't listed, as in a chroot. */
  private static final Mount UNLISTED_ROOT = new Mount("", "", "", "", "", "", "");

  /**
   * @param fileSystem tells them apart until a reboot. A subvolume of btrfs counts as one
   * @param folder the one of its file system that it shows, which is empty if it shows the whole
   */
  record Mount(
      String id,
      String parent,
      String fileSystem,
      String folder,
      String point,
      String type,
      String source) {

    private static Mount parse(String line) {
      List<String> fields = List.of(line.split(" ", -1));
      List<String> last = fields.subList(fields.indexOf("-") + 1, fields.size());
      String subvolume =
          Stream.of(last.get(2).split(",", -1))
              .filter(option -> option.startsWith("subvol="))
              .map(option -> pathIn(option.substring("subvol=".length())))
              .findFirst()
              .orElse("");
      String folder = pathIn(fields.get(3));
      return new Mount(
          fields.get(0),
          fields.get(1),
          String.join(" ", fields.get(2), last.get(1), subvolume),
          holds(subvolume, folder) ? folder.substring(subvolume.length()) : folder,
          pathIn(fields.get(4)),
          last.get(0),
          last.get(1));
    }

    private static String pathIn(String field) {
      return ESCAPED
          .matcher(field)
          .replaceAll(
              code ->
                  Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8))))
          .replaceFirst("/+$", "");
    }

    Path path() {
      return Path.of(point, "/");
    }

    /** What an absent volume leaves is never that. A file server may export it as a whole. */
    boolean showsAWholeLocalFileSystem() {
      return folder.isEmpty() && isLocal();
    }

    boolean isLocal() {
      return source.startsWith("/dev/") || LOCAL.contains(type);
    }

    /** For a person. */
    String shown() {
      return folder.isEmpty() ? source : "the folder %s of %s".formatted(folder, source);
    }

    /** Where a path at or below the mount point lies in the file system. */
    private String inside(String path) {
      return folder + path.substring(point.length());
    }

    /** Whether this binds a folder onto itself, as systemd does, and so brings no volume. */
    private boolean repeats(Mount beneath) {
      return fileSystem.equals(beneath.fileSystem) && folder.equals(beneath.inside(point));
    }
  }

  /** An absent file lists nothing. */
  static MountInfo read(Path file) throws IOException {
    String text = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
    return new MountInfo(text.lines().map(Mount::parse).toList());
  }

  private static boolean holds(String folder, String path) {
    return (path + "/").startsWith(folder + "/");
  }

  /** The mounts that a real path passes, from the root's to the one that holds it. */
  private List<Mount> along(String path) {
    Set<String> ids = mounts.stream().map(Mount::id).collect(Collectors.toSet());
    List<Mount> left = new ArrayList<>(mounts);
    left.removeIf(mount -> !holds(mount.point, path));
    // Of two mounts on one parent, the higher one covers the other.
    left.sort(Comparator.comparingInt(mount -> mount.point.length()));
    List<Mount> passed = new ArrayList<>(List.of(UNLISTED_ROOT));
    Optional<Mount> next =
        left.stream()
            .filter(mount -> !ids.contains(mount.parent) || mount.parent.equals(mount.id))
            .findFirst();
    while (next.isPresent()) {
      Mount reached = next.get();
      passed.add(reached);
      left.remove(reached);
      next = left.stream().filter(mount -> mount.parent.equals(reached.id)).findFirst();
    }
    return passed;
  }

  /** The mount that holds a real path. A file can be renamed only within one. */
  Mount at(Path real) {
    List<Mount> passed = along(real.toString());
    return passed.get(passed.size() - 1);
  }

  /** The mount that brings a real path's volume. */
  Mount volumeOf(Path real) {
    Mount volume = UNLISTED_ROOT;
    for (Mount mount : along(real.toString())) {
      volume = mount.repeats(volume) ? volume : mount;
    }
    return volume;
  }

  boolean hasVolumeAt(Path real) {
    return volumeOf(real).path().equals(real);
  }

  /** Of the mounts on the way to a real path, from the last to the one on the root. */
  List<Path> pointsAbove(Path real) {
    List<Path> points = new ArrayList<>();
    along(real.toString()).stream()
        .filter(mount -> !mount.point.isEmpty())
        .forEach(mount -> points.add(0, mount.path()));
    return points;
  }

  /**
   * Where a real path lies in its file system, through whichever mount it is seen. It is empty for
   * a file server's, of which each client may mount another part.
   */
  String placeOf(Path real) {
    Mount holder = at(real);
    return holder.isLocal() ? holder.inside(real.toString()) + "/" : "";
  }

  /** The paths that lead to such a place, in any local file system. */
  List<Path> pathsTo(String place) {
    return mounts.stream()
        .filter(mount -> !place.isEmpty() && mount.isLocal() && holds(mount.folder, place))
        .map(mount -> Path.of(mount.point + place.substring(mount.folder.length())))
        .toList();
  }
}
