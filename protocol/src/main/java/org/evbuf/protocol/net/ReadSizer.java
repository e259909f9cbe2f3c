package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/** Chooses where a link's next read goes, and how much it reads before other links get a turn. */
final class ReadSizer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int READ_BYTES = 256 << 10;
  private static final int SHORT_READ_BYTES = 16 << 10;
  private static final int MAX_DIRECT_READ_BYTES = 1 << 20;
  private static final int MANY_FRAMES = 256;
  private static final int READS_PER_TURN = 4;

  /** What the socket's bytes are. */
  enum Content {
    FRAMES,
    TLS_HANDSHAKE,
    TLS_RECORDS
  }

  private static final ReadBuffers.OfLoop FOR_FRAMES = new ReadBuffers.OfLoop();
  private static final ReadBuffers.OfLoop FOR_RECORDS = new ReadBuffers.OfLoop();

  private final Inbox inbox;
  private Content content = Content.FRAMES;
  private boolean filled;
  private int framesSinceRead;
  private boolean lastFrameWasLarge;

  ReadSizer(Inbox inbox) {
    super(READS_PER_TURN);
    this.inbox = inbox;
  }

  /** See {@link ReadBuffers#keep}. */
  static ByteBuf keep(ByteBuf frame) {
    return FOR_FRAMES.get().keep(frame);
  }

  void expect(Content content) {
    this.content = content;
  }

  /** Whether the last read filled its buffer, so that more is likely to be waiting. */
  boolean takeFilled() {
    boolean was = filled;
    filled = false;
    return was;
  }

  void onFrame(int bytes) {
    lastFrameWasLarge = bytes > READ_BYTES;
    framesSinceRead++;
  }

  private ByteBuf nextBuffer(ByteBufAllocator allocator) {
    // A frame costs work whatever its size, so a link that sends many tiny ones gets shorter reads.
    int bytes = framesSinceRead > MANY_FRAMES ? SHORT_READ_BYTES : READ_BYTES;
    framesSinceRead = 0;
    return switch (content) {
      case FRAMES -> forFrames(SHORT_READ_BYTES, bytes);
      // Netty's handler may keep the buffer.
      case TLS_HANDSHAKE -> allocator.directBuffer(SHORT_READ_BYTES);
      case TLS_RECORDS -> FOR_RECORDS.get().lend(bytes);
    };
  }

  /** Where decrypted bytes go. */
  ByteBuf forFrames(int minBytes) {
    return forFrames(minBytes, READ_BYTES);
  }

  private ByteBuf forFrames(int minBytes, int sharedBytes) {
    ByteBuf rest = inbox.lend(minBytes, MAX_DIRECT_READ_BYTES);
    // The start of a large frame is copied to a buffer of its own, so little of it is read here.
    return rest != null ? rest : FOR_FRAMES.get().lend(lastFrameWasLarge ? minBytes : sharedBytes);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return READ_BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return nextBuffer(allocator);
      }

      @Override
      public void lastBytesRead(int bytes) {
        super.lastBytesRead(bytes);
        filled = bytes == attemptedBytesRead();
      }
    };
  }
}
