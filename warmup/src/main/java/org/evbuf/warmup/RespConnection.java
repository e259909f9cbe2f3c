package org.evbuf.warmup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * A blocking client of version 2 of the Redis protocol. It avoids Netty, whose code would otherwise
 * be compiled for handlers that a gateway doesn't have.
 */
final class RespConnection implements Closeable {
  private static final int TIMEOUT_MS = 30_000;
  private static final byte[] LINE_END = {'\r', '\n'};

  private final Socket socket;
  private final InputStream in;
  private final OutputStream out;
  private int unanswered;

  RespConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(TIMEOUT_MS);
    in = new BufferedInputStream(socket.getInputStream());
    out = new BufferedOutputStream(socket.getOutputStream());
  }

  /** A word is a byte array, or anything else as its text. */
  void send(Object... words) throws IOException {
    writeLine(("*" + words.length).getBytes(US_ASCII));
    for (Object word : words) {
      byte[] bytes = word instanceof byte[] raw ? raw : word.toString().getBytes(US_ASCII);
      writeLine(("$" + bytes.length).getBytes(US_ASCII));
      writeLine(bytes);
    }
    out.flush();
    unanswered++;
  }

  private void writeLine(byte[] bytes) throws IOException {
    out.write(bytes);
    out.write(LINE_END);
  }

  /** Waits for the replies that are due. An array is a list, and anything else is its text. */
  List<Object> replies() throws IOException {
    List<Object> replies = read(unanswered);
    unanswered = 0;
    return replies;
  }

  private List<Object> read(int count) throws IOException {
    List<Object> values = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int type = in.read();
      String line = readLine();
      if (type == '*') {
        values.add(read(Integer.parseInt(line)));
      } else if (type == '$' && !line.equals("-1")) {
        values.add(new String(in.readNBytes(Integer.parseInt(line)), US_ASCII));
        in.skipNBytes(LINE_END.length);
      } else {
        values.add(line);
      }
    }
    return values;
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.read(); next != '\r'; next = in.read()) {
      if (next < 0) {
        throw new EOFException("the temporary gateway closed a connection");
      }
      line.append((char) next);
    }
    in.skipNBytes(1);
    return line.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
