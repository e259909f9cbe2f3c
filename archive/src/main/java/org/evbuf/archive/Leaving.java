package org.evbuf.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file gives up its name before a mover removes it. Its supposed copy may be the file itself,
 * through a link or a second mount, and only a real one outlasts that.
 */
final class Leaving {
  private static final Pattern SUFFIX = Pattern.compile("\\.[-0-9a-f]+\\.leaving(\\.h5|\\.json)?$");

  private Leaving() {}

  /** Returns where the file is now. It keeps its extension, by which readers look for it. */
  static Path begin(Path file) throws IOException {
    String own = nameOf(file);
    String name = own + "." + UUID.randomUUID() + ".leaving" + own.substring(own.lastIndexOf('.'));
    return Files.move(file, file.resolveSibling(name), ATOMIC_MOVE);
  }

  /** Whether a mover or its command has it. A second upload could spoil what the first stores. */
  static boolean isBeingShipped(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return !tryLock(channel, true) || isNamedByACommand(file);
    }
  }

  /** One that runs as another user, or in a session of its own, can outlive its mover. */
  static boolean isNamedByACommand(Path file) {
    Matcher suffix = SUFFIX.matcher(file.toString());
    return suffix.find()
        && ProcessHandle.allProcesses()
            .anyMatch(process -> process.info().commandLine().orElse("").contains(suffix.group()));
  }

  /** The lock lasts until the channel is closed. */
  static boolean tryLock(FileChannel channel, boolean shared) throws IOException {
    try {
      return channel.tryLock(0, Long.MAX_VALUE, shared) != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  /** Gives the file its name back, if it was leaving, and returns where it is now. */
  static Path undo(Path file) throws IOException {
    if (!SUFFIX.matcher(file.toString()).find()) {
      return file;
    }
    Files.deleteIfExists(draftBeside(file));
    // Another user's mover may have left that one.
    var unused = draftElsewhere(file).toFile().delete();
    return Files.move(file, file.resolveSibling(nameOf(file)), ATOMIC_MOVE);
  }

  /** What a command gets in place of a leaving file. No reader takes it for an archive's. */
  static Path draftBeside(Path leaving) {
    return Path.of(leaving + ArchiveFolder.PARTIAL).toAbsolutePath();
  }

  /** Its place if the file's folder is short of room. */
  static Path draftElsewhere(Path leaving) {
    return Path.of(
        System.getProperty("java.io.tmpdir"), leaving.getFileName() + ArchiveFolder.PARTIAL);
  }

  /** The file's own name, whether it is leaving or not. */
  static String nameOf(Path file) {
    return SUFFIX.matcher(String.valueOf(file.getFileName())).replaceFirst("");
  }
}
