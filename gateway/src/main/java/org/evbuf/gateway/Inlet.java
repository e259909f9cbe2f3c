package org.evbuf.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator;
import java.util.ArrayDeque;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a connection's bytes back while a batch waits for the room for its keys. It passes a buffer
 * on again until that has been read to its end.
 */
final class Inlet extends ChannelInboundHandlerAdapter {
  private static final int MAX_READ_BYTES = 256 << 10;

  /** A batch asks for room once so much has followed its first word, or possibly all of it. */
  static final int START_BYTES = 8 << 10;

  /** A start and one of these for each of 4,096 waiting connections leave room for a batch. */
  private static final int MAX_HELD_READ_BYTES = 24 << 10;

  /** A sender that is silent so long gives its booked room back, which costs it only a new turn. */
  private static final int SILENT_MS = 50;

  private final MemoryBudget memory;
  private final CommandReader reader;
  private final IntConsumer onReceived;
  private final ArrayDeque<ByteBuf> unparsed = new ArrayDeque<>();
  private MemoryBudget.@Nullable Turn turn;
  private MemoryBudget.@Nullable Turn checkedTurn;
  private long countedBytes;
  private long reads;
  private boolean watchingForSilence;

  Inlet(MemoryBudget memory, CommandReader reader, IntConsumer onReceived) {
    this.memory = memory;
    this.reader = reader;
    this.onReceived = onReceived;
  }

  static RecvByteBufAllocator readBuffers(MemoryBudget memory) {
    return new AdaptiveRecvByteBufAllocator(64, 2048, MAX_READ_BYTES) {
      @Override
      @SuppressWarnings("deprecation") // Netty has no other type for this method.
      public Handle newHandle() {
        return new DelegatingHandle(super.newHandle()) {
          @Override
          public ByteBuf allocate(ByteBufAllocator buffers) {
            int most = memory.isHalfUsed() ? MAX_HELD_READ_BYTES : MAX_READ_BYTES;
            return buffers.ioBuffer(Math.min(guess(), most));
          }
        };
      }
    };
  }

  boolean waitsForRoom() {
    return turn != null;
  }

  /** Whether it has waited for more room since the last call, and holds some all the while. */
  boolean holdsAndWaits() {
    boolean sameWait = turn != null && turn.equals(checkedTurn);
    checkedTurn = turn;
    return sameWait && reader.holdsRoom();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    onReceived.accept(bytes.readableBytes());
    reads++;
    unparsed.add(bytes);
    passOn(context);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    count(context.channel().isActive() && reader.isInsideCommand() ? heldBytes() : 0);
    context.fireChannelReadComplete();
    watchForSilence(context);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The check ends with the command.
  private void watchForSilence(ChannelHandlerContext context) {
    if (watchingForSilence || !reader.hasBookedRoom()) {
      return;
    }
    watchingForSilence = true;
    long readsBefore = reads;
    Runnable check =
        () -> {
          watchingForSilence = false;
          if (reads == readsBefore
              && memory.isHalfUsed()
              && reader.hasBookedRoom()
              && context.channel().config().isAutoRead()) {
            reader.giveBackRoom();
          }
          watchForSilence(context);
        };
    context.executor().schedule(check, SILENT_MS, MILLISECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (turn != null) {
      memory.cancel(turn);
    }
    dropUnparsed();
    count(0);
    context.fireChannelInactive();
  }

  private void passOn(ChannelHandlerContext context) {
    while (turn == null && !unparsed.isEmpty()) {
      if (reader.wantedBytes() == 0) {
        context.fireChannelRead(unparsed.element().retain());
        if (!unparsed.element().isReadable()) {
          unparsed.remove().release();
        }
      } else if (hasStartArrived()) {
        askForRoom(context, reader.wantedBytes());
      } else {
        compact();
        return;
      }
    }
  }

  private boolean hasStartArrived() {
    long arrivedBytes = unparsed.stream().mapToLong(ByteBuf::readableBytes).sum();
    return arrivedBytes >= Math.min(START_BYTES, reader.leastBytesLeft());
  }

  private void askForRoom(ChannelHandlerContext context, int bytes) {
    turn =
        memory.takeForKeys(
            bytes,
            reader.holdsRoom(),
            () -> context.executor().execute(() -> onTurn(context, bytes)));
    if (turn == null) {
      reader.onRoomTaken();
    } else {
      context.channel().config().setAutoRead(false);
    }
  }

  /** A start that trickles in must not hold a read buffer for each byte. */
  private void compact() {
    ByteBuf start = Unpooled.copiedBuffer(unparsed.toArray(ByteBuf[]::new));
    dropUnparsed();
    unparsed.add(start);
  }

  private void dropUnparsed() {
    unparsed.forEach(ByteBuf::release);
    unparsed.clear();
  }

  private void onTurn(ChannelHandlerContext context, int bytes) {
    turn = null;
    if (!context.channel().isActive()) {
      memory.release(bytes);
      return;
    }
    reader.onRoomTaken();
    passOn(context);
    channelReadComplete(context);
  }

  private long heldBytes() {
    return unparsed.stream().mapToLong(ByteBuf::capacity).sum();
  }

  private void count(long bytes) {
    memory.addUnparsed(bytes - countedBytes);
    countedBytes = bytes;
  }
}
