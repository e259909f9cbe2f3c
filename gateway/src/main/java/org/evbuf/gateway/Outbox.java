package org.evbuf.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;

/**
 * One connection's unsent replies. The channel copies what it is given, so it gets a slice at a
 * time, and only while it has room. Only the connection's thread calls it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's addListener returns its future.
final class Outbox {
  private static final int SLICE_BYTES = 256 << 10;

  private final Channel channel;
  private final MemoryBudget memory;
  private final Runnable onSent;
  private final ArrayDeque<ByteBuf> pieces = new ArrayDeque<>();
  private long bytes;

  Outbox(Channel channel, MemoryBudget memory, Runnable onSent) {
    this.channel = channel;
    this.memory = memory;
    this.onSent = onSent;
  }

  /** Zero only once the socket has taken everything. */
  long bytes() {
    return bytes;
  }

  void add(RespWriter replies) {
    pieces.addAll(replies.pieces());
    bytes += replies.heapBytes();
    memory.take(replies.heapBytes() - replies.inheritedBytes());
  }

  void flush() {
    while (!pieces.isEmpty() && channel.isWritable()) {
      ByteBuf piece = pieces.element();
      ByteBuf slice = piece.readRetainedSlice(Math.min(SLICE_BYTES, piece.readableBytes()));
      int freedBytes = piece.isReadable() ? 0 : pieces.remove().capacity();
      channel
          .write(slice)
          .addListener(
              written -> {
                free(freedBytes);
                if (written.isSuccess()) {
                  onSent.run();
                } else {
                  channel.close();
                }
              });
    }
    channel.flush();
  }

  void discard() {
    pieces.forEach(piece -> free(piece.capacity()));
    pieces.clear();
  }

  private void free(int freedBytes) {
    bytes -= freedBytes;
    memory.release(freedBytes);
  }
}
