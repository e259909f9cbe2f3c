package org.evbuf.gateway;

import java.io.IOException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** The file of a Unix socket, which outlives the process that listened on it. */
final class SocketFile {
  private static final int TYPE_BITS = 0xF000;
  private static final int SOCKET_TYPE = 0xC000;
  private static final int SETGID = 0x400;

  private SocketFile() {}

  /** Leaves any other file, and a socket that is listened on, for the bind to refuse. */
  static void removeIfAbandoned(Path path) throws IOException {
    if (!isSocket(path)) {
      return;
    }
    try (SocketChannel probe = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      probe.configureBlocking(false);
      probe.connect(UnixDomainSocketAddress.of(path));
    } catch (ConnectException nobodyListens) {
      Files.delete(path);
    }
  }

  /** Only its user may connect, and its group if the folder gave it that by its setgid bit. */
  static void restrict(Path path) throws IOException {
    int folder = (int) Files.getAttribute(path.toAbsolutePath().resolveSibling(""), "unix:mode");
    String mode = (folder & SETGID) == 0 ? "rw-------" : "rw-rw----";
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
  }

  private static boolean isSocket(Path path) throws IOException {
    return Files.exists(path, LinkOption.NOFOLLOW_LINKS)
        && ((int) Files.getAttribute(path, "unix:mode", LinkOption.NOFOLLOW_LINKS) & TYPE_BITS)
            == SOCKET_TYPE;
  }
}
