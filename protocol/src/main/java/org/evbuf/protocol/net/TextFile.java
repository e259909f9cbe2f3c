package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads a file that may have been through an editor. */
final class TextFile {
  private TextFile() {}

  /** Its lines, without a byte order mark, blank lines, or spaces around a line. */
  static List<String> lines(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8)
        .replace("\uFEFF", "")
        .lines()
        .map(String::strip)
        .filter(line -> !line.isEmpty())
        .toList();
  }
}
