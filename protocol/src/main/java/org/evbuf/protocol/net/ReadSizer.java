package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/** Chooses where a link's next read goes, and how much it reads before other links get a turn. */
final class ReadSizer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int READ_BYTES = 256 << 10;
  private static final int SHORT_READ_BYTES = 16 << 10;
  private static final int MAX_DIRECT_READ_BYTES = 1 << 20;
  private static final int MANY_FRAMES = 256;
  private static final int READS_PER_TURN = 4;

  /** One for all links of a loop, so that it stays in the processor's cache. */
  private static final FastThreadLocal<ByteBuf> SHARED =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Transport.ALLOCATOR.directBuffer(READ_BYTES, READ_BYTES);
        }

        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
        }
      };

  private final Inbox inbox;
  private boolean encrypted;
  private boolean filled;
  private int framesSinceRead;

  ReadSizer(Inbox inbox) {
    super(READS_PER_TURN);
    this.inbox = inbox;
  }

  void setEncrypted(boolean encrypted) {
    this.encrypted = encrypted;
  }

  /** Whether the last read filled its buffer, so that more is likely to be waiting. */
  boolean takeFilled() {
    boolean was = filled;
    filled = false;
    return was;
  }

  void onFrame() {
    framesSinceRead++;
  }

  private ByteBuf nextBuffer(ByteBufAllocator allocator) {
    // A frame costs work whatever its size, so a link that sends many tiny ones gets shorter reads.
    int bytes = framesSinceRead > MANY_FRAMES ? SHORT_READ_BYTES : READ_BYTES;
    framesSinceRead = 0;
    if (encrypted) {
      // The TLS handler may keep the buffer.
      return allocator.directBuffer(Math.min(bytes, READ_BYTES / 2));
    }
    ByteBuf rest = inbox.lend(SHORT_READ_BYTES, MAX_DIRECT_READ_BYTES);
    return rest != null ? rest : SHARED.get().retainedSlice(0, bytes).clear();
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
