package org.evbuf.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;

/**
 * Writes replies end to end into one buffer. Netty's encoder isn't used because it makes three
 * buffers for each value, and lacks the map and the null of version 3.
 *
 * @param version of the Redis protocol, 2 or 3
 */
record RespWriter(ByteBuf out, int version) {
  private static final short CRLF = '\r' << 8 | '\n';

  RespWriter status(String text) {
    return line('+', text);
  }

  /** The message may quote a user's bytes, which must not end the line. */
  RespWriter error(String name, String message) {
    return line('-', name + " " + message.replace('\r', ' ').replace('\n', ' '));
  }

  RespWriter integer(long value) {
    return line(':', Long.toString(value));
  }

  /** A Redis integer is signed, so event numbers travel as decimal strings. */
  RespWriter event(long event) {
    return text(Long.toUnsignedString(event));
  }

  RespWriter text(String text) {
    return bytes(text.getBytes(StandardCharsets.UTF_8));
  }

  RespWriter bytes(byte[] value) {
    line('$', Integer.toString(value.length));
    out.writeBytes(value).writeShort(CRLF);
    return this;
  }

  RespWriter nil() {
    return version == 2 ? line('$', "-1") : line('_', "");
  }

  RespWriter array(int count) {
    return line('*', Integer.toString(count));
  }

  /** In version 2, an array in which names and values alternate. */
  RespWriter map(int pairs) {
    return version == 2 ? array(2 * pairs) : line('%', Integer.toString(pairs));
  }

  RespWriter integers(int[] values) {
    array(values.length);
    for (int value : values) {
      integer(value);
    }
    return this;
  }

  private RespWriter line(char type, String text) {
    out.writeByte(type);
    ByteBufUtil.writeUtf8(out, text);
    out.writeShort(CRLF);
    return this;
  }
}
