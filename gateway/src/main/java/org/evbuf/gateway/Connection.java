package org.evbuf.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.redis.RedisCodecException;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.codec.redis.RedisMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.evbuf.gateway.Verb.Overlap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's pipeline: commands wait, run, and are answered in the order they came. Nothing here
 * blocks. A client that sends too fast stops being read, and one that reads too slowly has no more
 * commands started, so either delays only itself.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Connection extends SimpleChannelInboundHandler<RedisMessage> {
  static final int MAX_UNANSWERED_COMMANDS = 16_384;
  static final int MAX_UNANSWERED_BYTES = 32 << 20;

  private static final int WRITE_BYTES = 256 << 10;
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private record Waiting(Command command, @Nullable Verb verb) {
    Overlap overlap() {
      return verb == null ? Overlap.NONE : verb.overlap();
    }
  }

  private record Running(Command command, Overlap overlap, CompletableFuture<Result> result) {}

  private final Channel channel;
  private final Session session;
  private final Semaphore memoryBytes;
  private final CommandReader reader;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private final ArrayDeque<Running> running = new ArrayDeque<>();

  /** Results come one by one on the client's thread, and share one wake-up of ours. */
  private final AtomicBoolean awoken = new AtomicBoolean();

  private long unansweredBytes;
  private boolean unreadable;
  private boolean progressed;

  Connection(Channel channel, Session session, Semaphore memoryBytes) {
    this.channel = channel;
    this.session = session;
    this.memoryBytes = memoryBytes;
    reader = new CommandReader(memoryBytes, session);
  }

  /** Closes a connection that has held a slot or memory, and done nothing, since the last call. */
  void closeIfStalled() {
    boolean stuck =
        !channel.isWritable() || (reader.isInsideCommand() && channel.config().isAutoRead());
    if (!session.isAuthenticated() || (stuck && !progressed)) {
      LOG.info("closed the stalled connection from {}", channel.remoteAddress());
      channel.close();
    }
    progressed = !stuck;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, RedisMessage piece) {
    // The decoder hands on all that it has, even after an error or a close.
    Command command = unreadable || !channel.isActive() ? null : reader.accept(piece);
    if (command != null) {
      enqueue(command);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    advance();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object signal) {
    awoken.set(false);
    advance();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    wake();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    session.claimWait.cancel(false);
    reader.discard();
    waiting.forEach(each -> memoryBytes.release(each.command().borrowedBytes()));
    waiting.clear();
    for (Running each : running) {
      each.result()
          .thenAccept(
              result -> {
                memoryBytes.release(each.command().borrowedBytes());
                result.undelivered();
              });
    }
    running.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Decoders wrap what they throw.
    Throwable reason = cause instanceof DecoderException ? cause.getCause() : cause;
    if (!(reason instanceof RedisCodecException)) {
      // Only the type: the message of a TLS failure may quote a password sent without TLS.
      String type = Objects.requireNonNullElse(reason, cause).getClass().getSimpleName();
      LOG.info("closed the connection from {}: {}", channel.remoteAddress(), type);
      channel.close();
    } else if (!unreadable) {
      // The next command's start can't be found, so all further bytes are dropped. The commands
      // before it are still answered.
      unreadable = true;
      reader.discard();
      channel.pipeline().remove(RedisDecoder.class);
      Result farewell =
          out -> {
            out.error("ERR", "Protocol error: " + reason.getMessage());
            session.quitting = true;
          };
      enqueue(new Command(List.of(), 0, 0, farewell));
      advance();
    }
  }

  private void enqueue(Command command) {
    progressed = true;
    unansweredBytes += command.bytes();
    Verb verb = command.refusal() == null ? Verb.named(command.words().get(0)) : null;
    waiting.add(new Waiting(command, verb));
    if (!session.isAuthenticated()) {
      advance(); // An AUTH must count before the size of the next command is judged.
    } else if (isBacklogged()) {
      channel.config().setAutoRead(false);
    }
  }

  private void wake() {
    if (channel.isActive() && !awoken.getAndSet(true)) {
      // Through the pipeline, so that running out of memory for a reply closes the connection.
      channel.eventLoop().execute(() -> channel.pipeline().fireUserEventTriggered(awoken));
    }
  }

  private void advance() {
    if (!channel.isActive() || session.quitting) {
      return;
    }
    do {
      startWaiting();
    } while (answerFinished() && !session.quitting);
    if (session.quitting) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    } else {
      channel.flush();
    }
    channel.config().setAutoRead(!isBacklogged() && !session.quitting);
  }

  private boolean isBacklogged() {
    return unansweredBytes >= MAX_UNANSWERED_BYTES
        || waiting.size() + running.size() >= MAX_UNANSWERED_COMMANDS;
  }

  private void startWaiting() {
    while (!waiting.isEmpty() && channel.isWritable() && mayStart(waiting.element().overlap())) {
      Waiting next = waiting.remove();
      Result refusal = next.command().refusal();
      CompletableFuture<Result> result =
          refusal == null
              ? session.start(next.verb(), next.command().words())
              : CompletableFuture.completedFuture(refusal);
      running.add(new Running(next.command(), next.overlap(), result));
      if (!result.isDone()) {
        result.thenRun(this::wake);
      }
    }
  }

  private boolean mayStart(Overlap overlap) {
    return running.isEmpty()
        || (running.element().overlap() == overlap && running.size() < overlap.mostAtOnce);
  }

  /** Whether there were any. */
  private boolean answerFinished() {
    if (!isFirstFinished()) {
      return false;
    }
    ByteBuf replies = channel.alloc().ioBuffer();
    try {
      while (isFirstFinished() && replies.readableBytes() < WRITE_BYTES) {
        running.element().result().join().writeTo(new RespWriter(replies, session.respVersion));
        Command answered = running.remove().command();
        unansweredBytes -= answered.bytes();
        memoryBytes.release(answered.borrowedBytes());
      }
      channel.write(replies.retain());
    } finally {
      replies.release();
    }
    progressed = true;
    return true;
  }

  private boolean isFirstFinished() {
    return !running.isEmpty() && running.element().result().isDone();
  }
}
