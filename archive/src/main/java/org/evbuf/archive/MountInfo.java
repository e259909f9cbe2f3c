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
import java.util.stream.Collectors;

/**
 * What is mounted where at one moment, from a file in the layout of proc_pid_mountinfo(5). No path
 * here ends in a slash, so the root's is empty.
 */
record MountInfo(List<Mount> mounts) {
  /** File systems that a reboot or a new container empties. */
  private static final Set<String> FLEETING =
      Set.of("overlay", "fuse.fuse-overlayfs", "tmpfs", "ramfs");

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
      String subvolume = MountTable.option(last.get(2), "subvol").orElse("");
      String folder = MountTable.path(fields.get(3));
      return new Mount(
          fields.get(0),
          fields.get(1),
          String.join(" ", fields.get(2), last.get(1), subvolume),
          holds(subvolume, folder) ? folder.substring(subvolume.length()) : folder,
          MountTable.path(fields.get(4)),
          last.get(0),
          last.get(1));
    }

    /** What an absent volume leaves is never that. A file server may export it as a whole. */
    boolean showsAWholeLocalFileSystem() {
      return folder.isEmpty() && (source.startsWith("/dev/") || type.equals("zfs") || isFleeting());
    }

    boolean isFleeting() {
      return FLEETING.contains(type);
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

  /** A path that leads to a folder through a mount, unless another mount covers the way. */
  record Way(Mount mount, String path) {
    boolean passes(String point) {
      return point.length() > mount.point.length() && holds(point, path);
    }
  }

  /** An absent file lists nothing. */
  static MountInfo read(Path file) throws IOException {
    String text = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
    return new MountInfo(text.lines().map(Mount::parse).toList());
  }

  static boolean holds(String folder, String path) {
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

  /** The mount that holds a real path. */
  Mount at(String path) {
    List<Mount> passed = along(path);
    return passed.get(passed.size() - 1);
  }

  /** The mounts that bring the volumes on the way to a real path, from the root's down. */
  List<Mount> volumesAbove(String path) {
    List<Mount> volumes = new ArrayList<>();
    for (Mount mount : along(path)) {
      if (volumes.isEmpty() || !mount.repeats(volumes.get(volumes.size() - 1))) {
        volumes.removeIf(covered -> covered.point.equals(mount.point));
        volumes.add(mount);
      }
    }
    return volumes;
  }

  /** The last of {@link #volumesAbove}. */
  Mount volumeOf(String path) {
    List<Mount> volumes = volumesAbove(path);
    return volumes.get(volumes.size() - 1);
  }

  /** A real path itself, and each other under which a mount shows the same folder. */
  List<Way> waysTo(String path) {
    Mount holder = at(path);
    String inside = holder.inside(path);
    List<Way> ways = new ArrayList<>(List.of(new Way(holder, path)));
    for (Mount other : mounts) {
      if (other.fileSystem.equals(holder.fileSystem) && holds(other.folder, inside)) {
        ways.add(new Way(other, other.point + inside.substring(other.folder.length())));
      }
    }
    return ways;
  }
}
