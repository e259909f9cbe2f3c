package org.evbuf.bench.cluster;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The bytes that lie unread in this machine's TCP sockets at one moment. */
public final class SocketTable {
  /** For a process whose sockets don't matter. */
  public static final SocketTable NONE = new SocketTable();

  private static final String NOTHING_UNREAD = "00000000";
  private static final int INODE_COLUMN = 9;

  /** By the name that a process's link to the socket has. */
  private final Object2LongOpenHashMap<String> unreadBytes = new Object2LongOpenHashMap<>();

  private SocketTable() {}

  public static SocketTable read() {
    SocketTable table = new SocketTable();
    for (String name : List.of("tcp", "tcp6")) {
      try (Stream<String> rows = Files.lines(Path.of("/proc/net", name))) {
        rows.skip(1).forEach(table::add);
      } catch (NoSuchFileException notBuiltIn) {
        // Then it has no such sockets.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return table;
  }

  /** A row begins {@code number: local:port remote:port state unsent:unread}. */
  private void add(String row) {
    int at = 0;
    for (int colon = 0; colon < 4; colon++) {
      at = row.indexOf(':', at) + 1;
    }
    if (!row.startsWith(NOTHING_UNREAD, at)) {
      unreadBytes.put(
          "socket:[" + row.strip().split(" +", -1)[INODE_COLUMN] + "]",
          Long.parseLong(row, at, at + NOTHING_UNREAD.length(), 16));
    }
  }

  /** Those of the process that has this folder in /proc. */
  long unreadBytesOf(Path process) throws IOException {
    if (unreadBytes.isEmpty()) {
      return 0;
    }
    long sum = 0;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(process.resolve("fd"))) {
      for (Path file : files) {
        try {
          sum += unreadBytes.getLong(Files.readSymbolicLink(file).toString());
        } catch (NoSuchFileException closed) {
          // It was closed after the listing.
        }
      }
    }
    return sum;
  }
}
