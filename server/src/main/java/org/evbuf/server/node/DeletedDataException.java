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
    String beside =
        "run `install -D -m 600 %1$s %2$s && ln -T %2$s %3$s && rm -r %4$s`"
            .formatted(descriptor, quoted(DataFolder.fileIn(aside)), quoted(file), quoted(aside));
    String elsewhere =
        ("set ROOM to the full path of a folder on another drive with %1$d MB free, which the node then uses, and"
                + " run `install -D -m 600 %2$s %3$s && mkdir -p -m 700 %4$s && ln -s -T %3$s %5$s`")
            .formatted(
                1 + bytes / 1_000_000,
                descriptor,
                "\"${ROOM:?}\"/"
                    + DataFolder.fileIn(Path.of(rescued + "-" + descriptor.getFileName())),
                quoted(file.resolveSibling(".")),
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

  private static String quoted(Path path) {
    return "'" + path.toString().replace("'", "'\\''") + "'";
  }
}
