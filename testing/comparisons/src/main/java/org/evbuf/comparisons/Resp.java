package org.evbuf.comparisons;

import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;

/** A minimal pipelining RESP2 connection, for one thread. */
final class Resp {
  private final InputStream in;
  private final OutputStream out;
  private final byte[] buffer = new byte[1 << 18];
  private int position;
  private int limit;

  Resp(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    in = socket.getInputStream();
    out = new BufferedOutputStream(socket.getOutputStream(), 1 << 20);
  }

  /** Queues a command; nothing is certain to be sent before {@link #flush}. */
  void send(Object... words) throws IOException {
    out.write(ascii("*" + words.length + "\r\n"));
    for (Object word : words) {
      byte[] bytes = word instanceof byte[] raw ? raw : ascii(word.toString());
      out.write(ascii("$" + bytes.length + "\r\n"));
      out.write(bytes);
      out.write('\r');
      out.write('\n');
    }
  }

  void flush() throws IOException {
    out.flush();
  }

  Object call(Object... words) throws IOException {
    send(words);
    flush();
    return read();
  }

  /** The next reply: a String, Long, byte[], Object[]. Null is an empty array; an error throws. */
  Object read() throws IOException {
    int type = next();
    StringBuilder line = new StringBuilder();
    for (int c = next(); c != '\r'; c = next()) {
      line.append((char) c);
    }
    next();
    if (type == '+') {
      return line.toString();
    }
    if (type == '-') {
      throw new IOException(line.toString());
    }
    long number = Long.parseLong(line, 0, line.length(), 10);
    if (type == ':') {
      return number;
    }
    if (number < 0) {
      return new Object[0];
    }
    if (type == '$') {
      return bulk((int) number);
    }
    Object[] items = new Object[(int) number];
    for (int i = 0; i < items.length; i++) {
      items[i] = read();
    }
    return items;
  }

  private byte[] bulk(int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      fill();
      int count = Math.min(length - done, limit - position);
      System.arraycopy(buffer, position, bytes, done, count);
      position += count;
      done += count;
    }
    next();
    next();
    return bytes;
  }

  private int next() throws IOException {
    fill();
    return buffer[position++];
  }

  private void fill() throws IOException {
    if (position < limit) {
      return;
    }
    position = 0;
    limit = in.read(buffer);
    if (limit < 0) {
      throw new EOFException();
    }
  }

  private static byte[] ascii(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }
}
