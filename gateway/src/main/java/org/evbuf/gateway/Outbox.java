package org.evbuf.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;

/**
 * One connection's unsent replies. They are copied once, into the channel's own memory, a slice at
 * a time and only while it has room. Only the connection's thread calls it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's addListener returns its future.
final class Outbox {
  private static final int SLICE_BYTES = 256 << 10;

  private final Channel channel;
  private final MemoryBudget memory;
  private final Runnable onSent;
  private final ArrayDeque<byte[]> pieces = new ArrayDeque<>();
  private long bytes;

  /** How much of the first piece the channel has. */
  private int offset;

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
      ByteBuf slice = channel.alloc().ioBuffer(nextSliceBytes());
      long freedBytes = fill(slice);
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
    pieces.forEach(piece -> free(RespWriter.heapBytesOf(piece)));
    pieces.clear();
    offset = 0;
  }

  private int nextSliceBytes() {
    int size = -offset;
    for (byte[] piece : pieces) {
      size += piece.length;
      if (size >= SLICE_BYTES) {
        return SLICE_BYTES;
      }
    }
    return size;
  }

  /** Returns what the pieces that it has finished held of the heap. */
  private long fill(ByteBuf slice) {
    long freedBytes = 0;
    while (slice.isWritable() && !pieces.isEmpty()) {
      byte[] piece = pieces.element();
      int length = Math.min(piece.length - offset, slice.writableBytes());
      slice.writeBytes(piece, offset, length);
      offset += length;
      if (offset == piece.length) {
        freedBytes += RespWriter.heapBytesOf(pieces.remove());
        offset = 0;
      }
    }
    return freedBytes;
  }

  private void free(long freedBytes) {
    bytes -= freedBytes;
    memory.release(freedBytes);
  }
}
