package org.evbuf.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A bare Redis client that can also misbehave. A status or an error is read as its line, with the
 * sign; a bulk string as one char for each byte.
 */
final class Wire implements AutoCloseable {
  private final Socket socket;
  private final InputStream in;

  Wire(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    in = new BufferedInputStream(socket.getInputStream());
  }

  static Wire to(Gateway gateway) throws IOException {
    return new Wire(new Socket(gateway.address().getAddress(), gateway.address().getPort()));
  }

  static String encode(Object... words) {
    StringBuilder command = new StringBuilder("*" + words.length + "\r\n");
    for (Object word : words) {
      String text = word.toString();
      command.append('$').append(text.length()).append("\r\n").append(text).append("\r\n");
    }
    return command.toString();
  }

  static Map<Object, Object> mapOf(Object reply) {
    List<?> alternating = (List<?>) reply;
    Map<Object, Object> map = new LinkedHashMap<>();
    for (int i = 0; i < alternating.size(); i += 2) {
      map.put(alternating.get(i), alternating.get(i + 1));
    }
    return map;
  }

  /** Sends a line, split at its spaces, and gives the reply as text. */
  String ask(String line) throws IOException {
    return String.valueOf(call((Object[]) line.split(" ", -1)));
  }

  Object call(Object... words) throws IOException {
    send(words);
    return read();
  }

  void send(Object... words) throws IOException {
    write(encode(words));
  }

  void write(String bytes) throws IOException {
    socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
  }

  Object read() throws IOException {
    String line = line();
    return switch (line.charAt(0)) {
      case ':' -> Long.parseLong(line.substring(1));
      case '$' -> bulk(Integer.parseInt(line.substring(1)));
      case '*' -> array(Integer.parseInt(line.substring(1)));
      default -> line;
    };
  }

  boolean isAtEnd() throws IOException {
    return in.read() < 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String bulk(int length) throws IOException {
    return length < 0 ? null : new String(in.readNBytes(length), ISO_8859_1) + line();
  }

  private List<Object> array(int count) throws IOException {
    List<Object> elements = new ArrayList<>();
    while (elements.size() < count) {
      elements.add(read());
    }
    return elements;
  }

  private String line() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.append((char) next);
    }
    return line.substring(0, line.length() - 1);
  }
}
