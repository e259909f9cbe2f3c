package org.evbuf.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A running node's data file has no name left, so its contents last only while it is open. */
final class DeletedDataException extends IOException {
  private static final long serialVersionUID = 1;

  DeletedDataException(Path file, Path descriptor) {
    super(advice(file, ProcessHandle.current(), descriptor));
  }

  static String advice(Path file, ProcessHandle keeper, Path descriptor) {
    Path drive = file.toAbsolutePath();
    while (!Files.exists(drive) && drive.getParent() != null) {
      drive = drive.getParent();
    }
    return advice(file, keeper, descriptor, drive.toFile().getUsableSpace());
  }

  /**
   * No command replaces a file, as that may be one which was rescued before. The deleted file still
   * takes its room, which is most of a server's drive.
   */
  static String advice(Path file, ProcessHandle keeper, Path descriptor, long freeBytes) {
    long bytes = descriptor.toFile().length();
    String rescued = "rescued-" + keeper.pid();
    Path aside = file.resolveSibling(rescued);
    String prepare = ownFolder(file, descriptor);
    String copy = "install -D -m 600 -o $owner " + descriptor;
    String beside =
        "run `%1$s && %2$s %3$s && ln -T %3$s %4$s && rm -r %5$s`"
            .formatted(
                prepare, copy, quoted(DataFolder.fileIn(aside)), quoted(file), quoted(aside));
    String elsewhere =
        ("set ROOM to the full path of a folder on another drive with %1$d MB free, which the node's user can reach"
                + " and the node then uses, and run `%2$s && %3$s %4$s && ln -s -T %4$s %5$s`")
            .formatted(
                1 + bytes / 1_000_000,
                prepare,
                copy,
                "\"${ROOM:?}\"/"
                    + DataFolder.fileIn(Path.of(rescued + "-" + descriptor.getFileName())),
                quoted(file));
    return ("%s was deleted or replaced while the node ran. It may hold the last copy of saved events,"
            + " so process %d stays to keep it open. To get it back, %s."
            + " If another file is in the way, both stay: inspect both folders before you choose."
            + " Do so for any other node of that process that logs the same."
            + " Only once each has a whole copy, end that process with kill, and start the node again")
        .formatted(
            file,
            keeper.pid(),
            freeBytes < bytes ? elsewhere : beside + ". If its drive lacks the room, " + elsewhere);
  }

  /**
   * A command that sets $owner to the node's user, and makes the folders that went with the file.
   * Root may be the one who runs it, and the node must own them all the same.
   */
  private static String ownFolder(Path file, Path descriptor) {
    Path folder = file.toAbsolutePath().resolveSibling("");
    String missing = quoted(folder);
    for (Path above = folder.getParent();
        above != null && !Files.exists(above);
        above = above.getParent()) {
      missing = quoted(above) + " " + missing;
    }
    return "owner=$(stat -Lc %%u %s) && { test -d %s || install -d -m 700 -o $owner %s; }"
        .formatted(descriptor, quoted(folder), missing);
  }

  private static String quoted(Path path) {
    return "'" + path.toString().replace("'", "'\\''") + "'";
  }
}
