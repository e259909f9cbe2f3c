package org.evbuf.gateway;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Writes replies end to end into pieces on the heap, and doesn't copy large values. Netty's encoder
 * isn't used because it makes three buffers for each value, and lacks the map and the null of
 * version 3.
 */
final class RespWriter {
  /** JavaScript's clients round a greater integer, as they give it as a double. */
  static final long MAX_EXACT_INTEGER = (1L << 53) - 1;

  /** Roughly what a piece costs on the heap beyond its bytes. */
  private static final int PIECE_OVERHEAD_BYTES = 24;

  private static final byte[] CRLF = {'\r', '\n'};
  private static final byte[] EMPTY = {};
  private static final int PIECE_BYTES = 8 << 10;
  private static final int LARGE_VALUE_BYTES = 256;
  private static final int LONGEST_NUMBER_LINE = (":" + Long.MAX_VALUE + "\r\n").length();

  private final int version;
  private final boolean failsOnNestedError;
  private final List<byte[]> pieces = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private final byte[] numberLine = new byte[LONGEST_NUMBER_LINE];

  /** Begins with what has been written since the last piece. */
  private byte[] draft = EMPTY;

  private int drafted;
  private long piecesBytes;
  private long inheritedBytes;
  private char errorType = '-';

  /** For version 2 or 3 of the Redis protocol. */
  RespWriter(int version) {
    this(version, false);
  }

  RespWriter(int version, boolean failsOnNestedError) {
    this.version = version;
    this.failsOnNestedError = failsOnNestedError;
  }

  /** One of several outcomes in a reply. An error is a status, if it would hide the others. */
  void outcome(Result result) {
    errorType = failsOnNestedError ? '+' : '-';
    result.writeTo(this);
    errorType = '-';
  }

  /** All that has been written. */
  List<byte[]> pieces() {
    finish();
    return pieces;
  }

  long heapBytes() {
    finish();
    return piecesBytes;
  }

  static int heapBytesOf(byte[] piece) {
    return piece.length + PIECE_OVERHEAD_BYTES;
  }

  /** Takes over memory that was counted for what has been written, which is thus counted once. */
  void inherit(long bytes) {
    inheritedBytes += bytes;
  }

  long inheritedBytes() {
    return inheritedBytes;
  }

  void append(RespWriter other) {
    endPiece();
    other.pieces().forEach(this::add);
    errors.addAll(other.errors);
  }

  /** The name of each error that has been written. */
  List<String> errors() {
    return errors;
  }

  RespWriter status(String text) {
    return line('+', text);
  }

  /** A line that is the same in each version, with its type and its end. */
  RespWriter encoded(byte[] line) {
    write(line);
    return this;
  }

  /** The message may quote a user's bytes, which must not end the line. */
  RespWriter error(String name, String message) {
    errors.add(name);
    return line(errorType, name + " " + message.replace('\r', ' ').replace('\n', ' '));
  }

  RespWriter integer(long value) {
    return value < 0 ? line(':', Long.toString(value)) : line(':', value);
  }

  /** A token or a worker's id, which must arrive exactly. A large one is a decimal string. */
  RespWriter id(long id) {
    return id >= 0 && id <= MAX_EXACT_INTEGER ? integer(id) : text(Long.toString(id));
  }

  /** A Redis integer is signed, so event numbers travel as decimal strings. */
  RespWriter event(long event) {
    return text(Long.toUnsignedString(event));
  }

  RespWriter text(String text) {
    return bytes(text.getBytes(StandardCharsets.UTF_8));
  }

  RespWriter bytes(byte[] value) {
    line('$', value.length);
    if (value.length >= LARGE_VALUE_BYTES) {
      endPiece();
      add(value);
    } else {
      write(value);
    }
    write(CRLF);
    return this;
  }

  RespWriter nil() {
    return version == 2 ? line('$', "-1") : line('_', "");
  }

  RespWriter array(int count) {
    return line('*', count);
  }

  /** In version 2, an array in which names and values alternate. */
  RespWriter map(int pairs) {
    return version == 2 ? array(2 * pairs) : line('%', pairs);
  }

  /** A whole number, or a list or map of such values. Anything else goes as its text. */
  RespWriter value(Object value) {
    if (value instanceof Long || value instanceof Integer) {
      integer(((Number) value).longValue());
    } else if (value instanceof Map<?, ?> pairs) {
      map(pairs.size());
      pairs.forEach((name, each) -> text(name.toString()).value(each));
    } else if (value instanceof List<?> items) {
      array(items.size());
      items.forEach(this::value);
    } else {
      text(value.toString());
    }
    return this;
  }

  RespWriter integers(int[] values) {
    array(values.length);
    for (int value : values) {
      integer(value);
    }
    return this;
  }

  private void finish() {
    endPiece();
    draft = EMPTY;
  }

  private void endPiece() {
    if (drafted > 0) {
      add(Arrays.copyOf(draft, drafted));
      drafted = 0;
    }
  }

  private void add(byte[] piece) {
    pieces.add(piece);
    piecesBytes += heapBytesOf(piece);
  }

  private void write(byte[] bytes) {
    write(bytes, 0, bytes.length);
  }

  private void write(byte[] bytes, int start, int length) {
    if (drafted + length > PIECE_BYTES) {
      endPiece();
    }
    if (drafted + length > draft.length) {
      draft = Arrays.copyOf(draft, 2 * (drafted + length));
    }
    System.arraycopy(bytes, start, draft, drafted, length);
    drafted += length;
  }

  /** For a number that isn't negative. A fragment has two, so each is one write, and no string. */
  private RespWriter line(char type, long number) {
    int start = numberLine.length;
    numberLine[--start] = '\n';
    numberLine[--start] = '\r';
    long rest = number;
    do {
      numberLine[--start] = (byte) ('0' + rest % 10);
      rest /= 10;
    } while (rest > 0);
    numberLine[--start] = (byte) type;
    write(numberLine, start, numberLine.length - start);
    return this;
  }

  private RespWriter line(char type, String text) {
    write((type + text + "\r\n").getBytes(StandardCharsets.UTF_8));
    return this;
  }
}
