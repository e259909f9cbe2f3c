package org.evbuf.server.node;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** The permissions of the files in a data folder. */
final class OwnerOnly {
  private static final Set<PosixFilePermission> READ_WRITE =
      PosixFilePermissions.fromString("rw-------");

  /** For creating a file, so that nobody can open it first and keep it open. */
  static final FileAttribute<Set<PosixFilePermission>> FILE =
      PosixFilePermissions.asFileAttribute(READ_WRITE);

  private OwnerOnly() {}

  static void createOrRestrict(Path file) throws IOException {
    try {
      Files.createFile(file, FILE);
    } catch (FileAlreadyExistsException e) {
      restrict(file);
    }
  }

  static void restrict(Path file) throws IOException {
    try {
      Files.setPosixFilePermissions(file, READ_WRITE);
    } catch (IOException e) {
      throw new IOException(
          "cannot close " + file + " to other users; the node must own it: " + e, e);
    }
  }
}
