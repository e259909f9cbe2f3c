package org.evbuf.protocol.net;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;

/**
 * Writes the small files that a later start relies on. A reader finds the old contents or the new,
 * and once a call has returned, a power cut takes neither the file nor the folders above it.
 */
public final class DurableFiles {
  private static final String PRIVATE = "rw-------";
  private static final String AS_THE_UMASK_ALLOWS = "rw-rw-rw-";
  private static final String OWNER = "unix:uid";
  private static final Integer ROOT = 0;

  private interface Preparation {
    void apply(Path draft) throws IOException;
  }

  private DurableFiles() {}

  /** With the mode that any new file gets. */
  public static void write(Path file, byte[] bytes) throws IOException {
    replace(file, bytes, AS_THE_UMASK_ALLOWS, draft -> {});
  }

  /** Nobody else can open it, at any time. */
  public static void writeSecret(Path file, byte[] bytes) throws IOException {
    replace(file, bytes, PRIVATE, draft -> {});
  }

  /** Everybody can read it, whatever the umask. */
  public static void writePublic(Path file, byte[] bytes) throws IOException {
    replace(
        file,
        bytes,
        PRIVATE,
        draft ->
            Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-r--r--")));
  }

  /** For a service alone. If root writes it, it goes to the owner of {@code servicesFile}. */
  public static void writeFor(Path servicesFile, Path file, byte[] bytes) throws IOException {
    replace(
        file,
        bytes,
        PRIVATE,
        draft -> {
          if (ROOT.equals(Files.getAttribute(draft, OWNER, NOFOLLOW_LINKS))) {
            Files.setAttribute(
                draft, OWNER, Files.getAttribute(servicesFile, OWNER), NOFOLLOW_LINKS);
          }
        });
  }

  /**
   * Syncs a folder and those above it, which may be new. Above its mount point none is new, and a
   * file system there may have no fsync.
   */
  public static void syncNames(Path folder) throws IOException {
    Object device = Files.getAttribute(folder, "unix:dev");
    for (Path each = folder.toRealPath();
        each != null
            && device.equals(Files.getAttribute(each, "unix:dev"))
            && Files.isWritable(each)
            && Files.isReadable(each);
        each = each.getParent()) {
      try (FileChannel directory = FileChannel.open(each)) {
        directory.force(true);
      }
    }
  }

  private static void replace(Path file, byte[] bytes, String mode, Preparation preparation)
      throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    if (!Files.isDirectory(folder)) {
      Files.createDirectories(folder);
    }
    Path draft = folder.resolve(".new-" + UUID.randomUUID());
    try (FileChannel out =
        FileChannel.open(
            draft,
            Set.of(CREATE_NEW, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)))) {
      preparation.apply(draft);
      Channels.newOutputStream(out).write(bytes);
      out.force(true);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    syncNames(folder);
  }
}
