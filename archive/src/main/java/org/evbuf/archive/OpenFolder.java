package org.evbuf.archive;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A folder by its descriptor. Calls reach the folder that was opened, even if its volume is moved,
 * covered or unmounted meanwhile, and its path leads elsewhere.
 */
final class OpenFolder implements Closeable {
  private final Path path;
  private final SecureDirectoryStream<Path> entries;
  private final List<OpenFolder> opened = new ArrayList<>();

  private OpenFolder(Path path, SecureDirectoryStream<Path> entries) {
    this.path = path;
    this.entries = entries;
  }

  @SuppressWarnings("StreamResourceLeak") // The result closes it.
  static OpenFolder at(Path folder) throws IOException {
    return new OpenFolder(folder, (SecureDirectoryStream<Path>) Files.newDirectoryStream(folder));
  }

  static void force(Path folder) throws IOException {
    try (OpenFolder open = at(folder)) {
      open.force();
    }
  }

  /** Makes its entries durable. */
  void force() throws IOException {
    try (var channel = (FileChannel) entries.newByteChannel(Path.of("."), Set.of(READ))) {
      channel.force(true);
    }
  }

  /** Where it was when it was opened. */
  Path path() {
    return path;
  }

  /** Opens a folder at or below this one, until this is closed. */
  OpenFolder open(Path folder) throws IOException {
    if (folder.equals(path)) {
      return this;
    }
    Path relative = path.relativize(folder);
    OpenFolder below = new OpenFolder(folder, entries.newDirectoryStream(relative, NOFOLLOW_LINKS));
    opened.add(below);
    return below;
  }

  /** Nothing if there is no such file. */
  Optional<byte[]> read(Path relative) throws IOException {
    try (InputStream in = Channels.newInputStream(entries.newByteChannel(relative, Set.of(READ)))) {
      return Optional.of(in.readAllBytes());
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  void rename(Path name, OpenFolder to, Path newName) throws IOException {
    entries.move(name, to.entries, newName);
  }

  @Override
  public void close() throws IOException {
    for (OpenFolder below : opened) {
      below.close();
    }
    entries.close();
  }
}
