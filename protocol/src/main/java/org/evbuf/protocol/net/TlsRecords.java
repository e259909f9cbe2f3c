package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and decrypts an open link's bytes, with the engine of its finished handshake.
 *
 * <p>Netty's own handler takes a buffer and a promise for each 16 KB record, and writes a few
 * records to a system call. This one writes up to 240 KiB at once, and decrypts a whole read
 * straight into the buffer from which its frames are handled
 * (journal/decisions/cost-of-an-event.md).
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write fails the later ones, or the read.
final class TlsRecords extends ChannelDuplexHandler {
  private static final int RECORD_BYTES = 16 << 10;

  /** More than an engine adds to a record. */
  private static final int RECORD_OVERHEAD_BYTES = 128;

  private static final int MAX_RECORDS_PER_BUFFER = 15;

  private final SSLEngine engine;
  private final IntFunction<ByteBuf> plainBuffers;

  /** The JDK's engine wants room for a whole record, however little it has to put there. */
  private int minRoomBytes;

  /** The start of a record, which the JDK's engine takes only once it is whole. */
  private @Nullable ByteBuf unfinished;

  /** {@code plainBuffers} gives an empty buffer to decrypt into, of at least so many bytes. */
  TlsRecords(SSLEngine engine, IntFunction<ByteBuf> plainBuffers) {
    this.engine = engine;
    this.plainBuffers = plainBuffers;
  }

  /** Takes the place of the handler that made the handshake. No record may be on its way here. */
  static void takeOver(ChannelPipeline pipeline, IntFunction<ByteBuf> plainBuffers) {
    SslHandler handshaker = pipeline.get(SslHandler.class);
    TlsRecords records =
        new TlsRecords(ReferenceCountUtil.retain(handshaker.engine()), plainBuffers);
    pipeline.addAfter(pipeline.context(handshaker).name(), null, records).remove(handshaker);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws SSLException {
    ByteBuf plain = (ByteBuf) message;
    try {
      ByteBuffer rest = plain.nioBuffer();
      while (rest.hasRemaining()) {
        ByteBuf records = encrypt(context, rest);
        if (!rest.hasRemaining()) {
          context.write(records, promise);
          return;
        }
        // While the socket takes each at once, the next gets the same memory, still in the cache.
        context.writeAndFlush(records);
      }
      context.write(Unpooled.EMPTY_BUFFER, promise);
    } finally {
      plain.release();
    }
  }

  /**
   * Encrypts as much as one buffer takes. Given nothing, it takes all that the engine has to say.
   */
  private ByteBuf encrypt(ChannelHandlerContext context, ByteBuffer plain) throws SSLException {
    int bytes = Math.min(plain.remaining(), MAX_RECORDS_PER_BUFFER * RECORD_BYTES);
    int capacity = minRoomBytes + bytes + (1 + bytes / RECORD_BYTES) * RECORD_OVERHEAD_BYTES;
    ByteBuf records = context.alloc().directBuffer(capacity, capacity);
    try {
      ByteBuffer room = records.internalNioBuffer(0, capacity);
      int leftAfterwards = plain.remaining() - bytes;
      SSLEngineResult result;
      do {
        result = engine.wrap(plain, room);
        records.writerIndex(records.writerIndex() + result.bytesProduced());
      } while (result.bytesProduced() > 0 && (bytes == 0 || plain.remaining() > leftAfterwards));
      if (records.isReadable()) {
        return records.retain();
      } else if (result.getStatus() != SSLEngineResult.Status.BUFFER_OVERFLOW || minRoomBytes > 0) {
        throw new SSLException("cannot encrypt: " + result);
      }
      minRoomBytes = engine.getSession().getPacketBufferSize();
      return encrypt(context, plain);
    } finally {
      records.release();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
    ByteBuf records = (ByteBuf) message;
    if (unfinished != null) {
      ByteBuf joined = unfinished.writeBytes(records);
      unfinished = null;
      records.release();
      records = joined;
    }
    try {
      ByteBuffer rest = records.nioBuffer();
      for (boolean more = true; more && context.channel().isOpen(); ) {
        more = decrypt(context, rest);
      }
      if (rest.hasRemaining() && context.channel().isOpen()) {
        unfinished = context.alloc().directBuffer(rest.remaining()).writeBytes(rest);
      }
    } finally {
      records.release();
    }
  }

  /** Fills one buffer and passes it on. Returns whether there may be more. */
  private boolean decrypt(ChannelHandlerContext context, ByteBuffer records) throws SSLException {
    ByteBuf plain = plainBuffers.apply(2 * RECORD_BYTES);
    try {
      ByteBuffer room = plain.nioBuffer(0, plain.writableBytes());
      SSLEngineResult result;
      do {
        result = engine.unwrap(records, room);
        plain.writerIndex(plain.writerIndex() + result.bytesProduced());
        if (result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_WRAP) {
          // It answers a change of keys, or throws for a damaged record.
          context.writeAndFlush(encrypt(context, ByteBuffer.allocate(0)));
        }
      } while (result.bytesConsumed() > 0 && records.hasRemaining() && room.hasRemaining());
      boolean full =
          !room.hasRemaining() || result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW;
      if (plain.isReadable()) {
        context.fireChannelRead(plain.retain());
      } else if (full) {
        throw new SSLException("a record is too large");
      }
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        throw new SSLException("the other end has left TLS");
      }
      return full;
    } finally {
      plain.release();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    ReferenceCountUtil.release(unfinished);
    unfinished = null;
    ReferenceCountUtil.release(engine);
  }
}
