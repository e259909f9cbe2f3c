package org.evbuf.protocol.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;

/**
 * A credentials file of any format: a header, a line for people, then a record in Base64. Line
 * endings, blank lines and spaces around a line don't matter, nor does wrapping of the Base64.
 */
final class KeyringFile {
  private static final String HEADER = "evbuf credentials, format ";

  private static final Pattern FIRST_LINE = Pattern.compile(HEADER + "([0-9]{1,9})");

  private static final int MAX_BYTES = 1 << 20;

  private final Path path;
  private final int format;
  private final String base64;

  private KeyringFile(Path path, int format, String base64) {
    this.path = path;
    this.format = format;
    this.base64 = base64;
  }

  static String textOf(int format, String note, byte[] content) {
    return HEADER
        + format
        + "\n"
        + note
        + "\n"
        + Base64.getEncoder().encodeToString(content)
        + "\n";
  }

  static KeyringFile read(Path path) throws IOException {
    if (!Files.isRegularFile(path)) {
      throw new NoSuchFileException(path.toString(), null, "there is no credentials file here");
    }
    List<String> lines = Files.size(path) > MAX_BYTES ? List.of() : TextFile.lines(path);
    Matcher header = FIRST_LINE.matcher(lines.isEmpty() ? "" : lines.get(0));
    if (!header.matches()) {
      throw new IOException(path + " is not a credentials file");
    }
    String base64 = lines.stream().skip(2).collect(Collectors.joining());
    return new KeyringFile(path, Integer.parseInt(header.group(1)), base64);
  }

  int format() {
    return format;
  }

  <T> T decode(Codec<T> codec) throws IOException {
    try {
      return codec.decode(Base64.getDecoder().decode(base64));
    } catch (IllegalArgumentException | MalformedException e) {
      throw new IOException("the credentials in " + path + " are damaged", e);
    }
  }
}
