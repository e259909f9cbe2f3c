package org.evbuf.server.node;

import java.io.IOException;
import java.nio.file.Path;

/** A running node's data file has no name left, so its contents last only while it is open. */
final class DeletedDataException extends IOException {
  private static final long serialVersionUID = 1;

  DeletedDataException(Path file, Path descriptor) {
    super(
        ("%s was deleted or replaced while the node ran. It may hold the last copy of saved events,"
                + " so this process stays to keep it open. To get it back, run"
                + " `install -D -m 600 %s '%s'`."
                + " Do so for any other node of this process that logs the same."
                + " Either way, then end this process and start the node again")
            .formatted(file, descriptor, file));
  }
}
