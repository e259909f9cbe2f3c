package org.evbuf.archive;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Where a {@link Mover} takes files. */
sealed interface Destination {
  /**
   * Removes a file once it is safe here, and says whether no other mover was first.
   *
   * @param name its path within the folder that is being emptied
   */
  boolean take(Volumes from, Path name) throws IOException;

  /** No other mover is the cause, even if the file is gone. */
  final class UploadFailure extends IOException {
    private static final long serialVersionUID = 1;

    private UploadFailure(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  /** Another archive's folder. */
  record Folder(ArchiveFolder to) implements Destination {
    @Override
    public boolean take(Volumes from, Path name) throws IOException {
      Path file = from.given().resolve(name);
      Path copy = copy(file, name);
      // Another mover may also be taking the copy back.
      Path leaving = Leaving.begin(file);
      if (!Files.exists(copy) || Files.exists(copy.resolveSibling(leaving.getFileName()))) {
        Leaving.undo(leaving);
        throw new IOException(copy + " is the same file, or has been taken away");
      }
      return Files.deleteIfExists(leaving);
    }

    /** An equal file that is already there is written again, since its sync may have failed. */
    private Path copy(Path file, Path name) throws IOException {
      if (file.toRealPath().startsWith(Volumes.realPath(to.resolve(Path.of(""))))) {
        throw new IOException("a link leads to it, and it is in the other folder already");
      }
      Path copy = to.resolve(name);
      if (Files.exists(copy) && Files.mismatch(file, copy) >= 0) {
        throw new IOException(copy + " is there already, with other bytes");
      }
      to.addCopy(copy, file);
      return copy;
    }
  }

  /**
   * Storage that only a command knows, and that may hold the very folder that is being emptied.
   *
   * @param spareBytes the room that a folder needs, beyond two copies of a file, to get one
   */
  record Remote(Shipper shipper, long spareBytes) implements Destination {
    Remote(Shipper shipper) {
      this(shipper, 1 << 20);
    }

    @Override
    public boolean take(Volumes from, Path name) throws IOException {
      Path file = from.given().resolve(name);
      if (Files.isSymbolicLink(file)
          || (int) Files.getAttribute(file, "unix:nlink") > 1
          || !Files.isWritable(file)) {
        // The command may be about to overwrite the file's other name, and so the file itself.
        // And only a writable file can be locked.
        new ArchiveFolder(from, OpenFolder::force).addCopy(file, file);
      }
      try (FileChannel channel =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        return Leaving.tryLock(channel, false) && ship(file, channel, name);
      }
    }

    private boolean ship(Path file, FileChannel bytes, Path name) throws IOException {
      Path leaving = Leaving.begin(file);
      try {
        upload(leaving, bytes, name);
        if (Files.exists(file, NOFOLLOW_LINKS)) {
          throw new IOException("its place in the storage is this one, or another mover has it");
        }
        Files.deleteIfExists(leaving);
        return true;
      } finally {
        if (Files.exists(leaving) && !Leaving.isNamedByACommand(leaving)) {
          Leaving.undo(leaving);
        }
      }
    }

    /** The command never gets the only name of the only copy: it may remove that, and then fail. */
    private void upload(Path leaving, FileChannel bytes, Path name) throws IOException {
      Path draft = draftOf(leaving, bytes);
      try {
        shipper.ship(draft, name);
      } catch (IOException failure) {
        throw new UploadFailure(failure);
      }
      Files.deleteIfExists(draft);
    }

    /** Only shipping can empty a full spool, so one of these must do. */
    private Path draftOf(Path leaving, FileChannel bytes) throws IOException {
      Path beside = Leaving.draftBeside(leaving);
      // The command may need room too.
      boolean roomy = Files.getFileStore(leaving).getUsableSpace() >= 2 * bytes.size() + spareBytes;
      if (roomy && copied(bytes, beside, Access.within(beside.resolveSibling("")))) {
        return beside;
      }
      Path elsewhere = Leaving.draftElsewhere(leaving);
      return copied(bytes, elsewhere, Access.OWNER) ? elsewhere : Files.createLink(beside, leaving);
    }

    /** From the open channel, since closing another would end its lock. */
    private static boolean copied(FileChannel bytes, Path to, Access access) throws IOException {
      try (Draft draft = new Draft(to, access)) {
        Channels.newInputStream(bytes.position(0)).transferTo(draft);
        draft.makeDurable();
        return true;
      } catch (IOException noRoom) {
        if (Files.exists(to)) {
          Files.delete(to);
        }
        return false;
      }
    }
  }
}
