package org.evbuf.server.node;

import java.io.IOException;
import java.nio.file.Path;

/** A running node's data file has no name left, so its contents last only while it is open. */
final class DeletedDataException extends IOException {
  private static final long serialVersionUID = 1;

  DeletedDataException(Path file, Path descriptor) {
    super(advice(file, ProcessHandle.current(), descriptor));
  }

  /** The command never replaces a file, as that may be one which was rescued before. */
  static String advice(Path file, ProcessHandle keeper, Path descriptor) {
    Path aside = file.resolveSibling("rescued-" + keeper.pid());
    return ("%1$s was deleted or replaced while the node ran. It may hold the last copy of saved events,"
            + " so process %2$d stays to keep it open. To get it back, run"
            + " `install -D -m 600 %3$s %4$s && ln -T %4$s %5$s && rm -r %6$s`."
            + " If another file is in the way, both stay: inspect both folders before you choose."
            + " Do so for any other node of that process that logs the same."
            + " Either way, then end that process with kill, and start the node again")
        .formatted(
            file,
            keeper.pid(),
            descriptor,
            quoted(DataFolder.fileIn(aside)),
            quoted(file),
            quoted(aside));
  }

  private static String quoted(Path path) {
    return "'" + path.toString().replace("'", "'\\''") + "'";
  }
}
