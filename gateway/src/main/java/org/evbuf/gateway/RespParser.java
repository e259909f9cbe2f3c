package org.evbuf.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;

/**
 * Parses arrays of bulk strings, the only form that a command has, from bytes that come in any
 * pieces. It keeps none of them. Netty's decoder makes three objects for each word, which cost more
 * than a small fragment's bytes do (journal/decisions/gateway-cost.md).
 */
final class RespParser {
  interface Listener {
    void beginCommand(int words);

    void beginWord(int length);

    /** Must read or skip so many bytes of the word. */
    void fill(ByteBuffer in, int length);

    /** Returns whether parsing should go on. */
    boolean endWord();
  }

  private enum Expecting {
    TYPE,
    LENGTH,
    LENGTH_LF,
    WORD,
    WORD_CR,
    WORD_LF
  }

  /** So that a length fits an int. */
  private static final int MAX_DIGITS = 9;

  private final Listener listener;
  private Expecting expecting = Expecting.TYPE;
  private int wordsLeft;
  private int digits;

  /** The length so far, and then what is left of the word. */
  private int length;

  RespParser(Listener listener) {
    this.listener = listener;
  }

  /**
   * Reads until the bytes end or the listener has had enough.
   *
   * @throws CorruptedFrameException after which no further command can be found
   */
  void parse(ByteBuf in) {
    // Netty checks its count of references for each byte, and a view doesn't.
    int start = in.readerIndex();
    ByteBuffer view = in.nioBuffer().slice();
    try {
      parse(view);
    } finally {
      in.readerIndex(start + view.position());
    }
  }

  private void parse(ByteBuffer in) {
    while (in.hasRemaining()) {
      switch (expecting) {
        case TYPE -> onType(in.get());
        case LENGTH -> onLength(in.get());
        case LENGTH_LF -> {
          checkLineEnd(in.get(), '\n');
          endLength();
        }
        case WORD -> {
          int arrived = Math.min(length, in.remaining());
          listener.fill(in, arrived);
          length -= arrived;
          expecting = length == 0 ? Expecting.WORD_CR : Expecting.WORD;
        }
        case WORD_CR -> {
          checkLineEnd(in.get(), '\r');
          expecting = Expecting.WORD_LF;
        }
        case WORD_LF -> {
          checkLineEnd(in.get(), '\n');
          expecting = Expecting.TYPE;
          wordsLeft--;
          if (!listener.endWord()) {
            return;
          }
        }
      }
    }
  }

  /** Without inline commands, a web page can't smuggle one to loopback in an HTTP request. */
  private void onType(byte next) {
    if (next == (wordsLeft == 0 ? '*' : '$')) {
      expecting = Expecting.LENGTH;
      digits = 0;
      length = 0;
    } else if (wordsLeft > 0 || (next != '\r' && next != '\n')) {
      // A blank line is how `redis-cli --pipe` ends its input.
      throw new CorruptedFrameException("a command must be an array of bulk strings");
    }
  }

  private void onLength(byte next) {
    if (next >= '0' && next <= '9' && digits++ < MAX_DIGITS) {
      length = 10 * length + next - '0';
    } else if (next == '\r' && digits > 0) {
      expecting = Expecting.LENGTH_LF;
    } else {
      throw new CorruptedFrameException("a length must be 1 to " + MAX_DIGITS + " digits");
    }
  }

  private void endLength() {
    if (wordsLeft > 0) {
      listener.beginWord(length);
      expecting = Expecting.WORD;
    } else if (length > 0) {
      listener.beginCommand(length);
      wordsLeft = length;
      expecting = Expecting.TYPE;
    } else {
      throw new CorruptedFrameException("a command can't be empty");
    }
  }

  private static void checkLineEnd(byte next, char expected) {
    if (next != expected) {
      throw new CorruptedFrameException("a line must end in CR LF");
    }
  }
}
