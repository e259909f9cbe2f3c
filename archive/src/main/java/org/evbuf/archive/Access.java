package org.evbuf.archive;

import static java.nio.file.attribute.PosixFilePermission.GROUP_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_EXECUTE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Who may read a new file or folder. */
enum Access {
  OWNER("rw-------", "rwx------"),
  BY_UMASK("rw-rw-rw-", "rwxrwxrwx");

  private final String file;
  private final String folder;

  Access(String file, String folder) {
    this.file = file;
    this.folder = folder;
  }

  /** For what is made in a folder, which needn't exist yet: a private one has private contents. */
  static Access within(Path folder) throws IOException {
    Set<PosixFilePermission> mode = Files.getPosixFilePermissions(Volumes.existingPart(folder));
    return mode.contains(GROUP_EXECUTE) || mode.contains(OTHERS_EXECUTE) ? BY_UMASK : OWNER;
  }

  FileAttribute<?> ofFile() {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(file));
  }

  FileAttribute<?> ofFolder() {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(folder));
  }
}
