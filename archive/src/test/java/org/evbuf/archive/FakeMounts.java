package org.evbuf.archive;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A table of mounts in a file, and volumes that come and go by renames, which take no root. */
final class FakeMounts {
  static final String DISK = "/ xfs /dev/sdb";

  private final Path top;
  private final Path table;
  private int lastId = 1;

  /** Whether marking may look beneath a mount, where it then finds nothing. */
  boolean isRoot = true;

  FakeMounts(Path top) throws IOException {
    this.top = top;
    table = Files.writeString(top.resolve("mounts"), "1 0 /dev/sda / / rw - ext4 /dev/sda rw\n");
  }

  private static String field(Object path) {
    return path.toString().replace(" ", "\\040");
  }

  /**
   * Lists a mount, and changes no folder.
   *
   * @param what the folder of its file system that it shows, its type and its source
   */
  void list(Path point, String what) throws IOException {
    List<String> words = List.of(what.split(" ", -1));
    String parent = MountInfo.read(table).at(point).id();
    String line =
        "%d %s %s %s %s rw - %s %s rw\n"
            .formatted(
                ++lastId,
                parent,
                words.get(2),
                words.get(0),
                field(point),
                words.get(1),
                words.get(2));
    Files.writeString(table, line, APPEND);
  }

  /** Hides the folder at that path, and shows the volume's files, which are none at first. */
  void mount(Path point, String what) throws IOException {
    cover(point);
    list(point, what);
  }

  void unmount(Path point) throws IOException {
    uncover(point);
    List<String> lines = Files.readAllLines(table);
    Files.write(
        table, lines.stream().filter(line -> !line.contains(field(point) + " rw")).toList());
  }

  /** Mounts a volume out of the table's sight, as a file server does. */
  void cover(Path point) throws IOException {
    Files.move(Files.createDirectories(point), stash("beneath", point));
    Files.move(Files.createDirectories(stash("volume", point)), point);
  }

  void uncover(Path point) throws IOException {
    Files.move(point, stash("volume", point));
    Files.move(stash("beneath", point), point);
  }

  private Path stash(String kind, Path point) {
    return top.resolve(kind + " of " + point.getFileName());
  }

  Volumes volumes(Path folder) {
    return new Volumes(folder, table);
  }

  Marking marking(Path folder) throws IOException {
    return new Marking(folder, table, (marker, id, points) -> isRoot);
  }
}
