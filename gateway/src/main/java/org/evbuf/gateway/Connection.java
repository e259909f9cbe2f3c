package org.evbuf.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.evbuf.client.EvbufException;
import org.evbuf.gateway.Verb.Overlap;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's pipeline: commands wait, run, and are answered in the order they came. Nothing here
 * blocks. A client that sends too fast stops being read, and one that reads too slowly has no more
 * commands started, so either delays only itself.
 *
 * <p>A client that writes a whole pipeline before it reads does both, and each side would wait for
 * the other. So its replies may pile up further, and past that its commands are refused.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  static final int MAX_UNANSWERED_COMMANDS = 16_384;
  static final int MAX_UNANSWERED_BYTES = 32 << 20;

  private static final int MAX_UNREAD_BYTES = 4 << 20;
  private static final int MAX_UNREAD_BYTES_BACKLOGGED = 32 << 20;
  private static final int MAX_UNREAD_BYTES_DEADLOCKED = 48 << 20;
  private static final int DEADLOCK_MS = 1_500;
  private static final Result READ_FIRST =
      Result.of(Answer.FULL, "Nothing was done: read the earlier replies, then send it again.");

  /** What a connection may hold even when the gateway's memory is exhausted. */
  private static final int ALLOWANCE_BYTES = 2 * MemoryBudget.SMALL_BYTES;

  private static final int MEMORY_POLL_MS = 10;
  private static final int PASSWORD_CHECK_MS = 1_000;
  private static final int PACE_CHECK_MS = 2_000;
  private static final int LEAST_BYTES_PER_CHECK = 256 << 10;
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private record Running(Command command, CompletableFuture<Result> result) {}

  private final Channel channel;
  private final Session session;
  private final MemoryBudget memory;
  private final GatewayCounts counts;
  private final BooleanSupplier startsPuts;
  private final Outbox outbox;
  private final CommandReader reader;

  /** Goes before the decoder. */
  final Inlet inlet;

  private final ArrayDeque<Command> waiting = new ArrayDeque<>();
  private final ArrayDeque<Running> running = new ArrayDeque<>();

  /** Results come one by one on the client's thread, and share one wake-up of ours. */
  private final AtomicBoolean awoken = new AtomicBoolean();

  private long unansweredBytes;
  private boolean unreadable;
  private boolean progressed;

  /** What it has yet to send of its command by the next check of its pace. */
  private long owedBytes;

  /** The first running command's reply, while it waits for room to read its next page. */
  private @Nullable PagedResult unfinished;

  /** The reply for which it has the gateway's spare page, until that page is sent. */
  private @Nullable PagedResult onSparePage;

  private boolean polling;
  private long sends;
  private boolean watchingForDeadlock;
  private boolean deadlocked;

  Connection(
      Channel channel,
      Session session,
      GatewayCounts counts,
      LongAdder receivedBytes,
      BooleanSupplier startsPuts) {
    this.startsPuts = startsPuts;
    this.channel = channel;
    this.counts = counts;
    this.session = session;
    memory = session.memory;
    reader = new CommandReader(memory, session);
    inlet =
        new Inlet(
            memory,
            reader,
            bytes -> {
              receivedBytes.add(bytes);
              owedBytes -= bytes;
            });
    outbox = new Outbox(channel, memory, this::onSent);
  }

  /** Closes a connection that has held a slot or memory, and done nothing, since the last call. */
  void closeIfStalled() {
    boolean stuck =
        outbox.bytes() > 0 || (reader.isInsideCommand() && channel.config().isAutoRead());
    if (!session.isAuthenticated() || (stuck && !progressed)) {
      close("it has stalled");
    }
    progressed = !stuck;
  }

  /** On a timer, so that a command costs no hash, and a waiting claim ends too. */
  private void closeIfOutdated() {
    if (session.isOutdated()) {
      close("its password has been replaced");
    }
  }

  /** Room is taken before a command has arrived, so a slow sender could keep all others waiting. */
  private void closeIfInTheWay() {
    if (owedBytes > 0 && reader.holdsRoom() && memory.isAwaited()) {
      close("it sends its command too slowly, while others wait for memory");
    } else if (inlet.holdsAndWaits()) {
      // Batches that have paused could otherwise hold all memory, and wait for each other.
      close("it paused inside a batch, for whose rest there is now no memory");
    }
    owedBytes = reader.holdsRoom() && channel.config().isAutoRead() ? LEAST_BYTES_PER_CHECK : 0;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    checkEvery(PASSWORD_CHECK_MS, this::closeIfOutdated);
    checkEvery(PACE_CHECK_MS, this::closeIfInTheWay);
  }

  /** Until the connection closes. */
  void checkEvery(long ms, Runnable check) {
    Future<?> checks = channel.eventLoop().scheduleWithFixedDelay(check, ms, ms, MILLISECONDS);
    channel.closeFuture().addListener(closed -> checks.cancel(false));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    if (unreadable || !channel.isActive()) {
      bytes.skipBytes(bytes.readableBytes());
      return;
    }
    Command command = reader.read(bytes);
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
    session.close();
    reader.discard();
    outbox.discard();
    returnSparePageIfSent();
    waiting.forEach(each -> memory.release(each.bytes()));
    waiting.clear();
    for (Running each : running) {
      each.result()
          .thenAccept(
              result -> {
                memory.release(each.command().bytes());
                result.undelivered();
              });
    }
    running.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // TLS wraps what it throws.
    boolean wrapped = cause instanceof DecoderException && cause.getCause() != null;
    Throwable reason = wrapped ? cause.getCause() : cause;
    if (reason instanceof EvbufException) {
      close("its reply can't be finished: " + reason.getMessage());
    } else if (!(reason instanceof CorruptedFrameException)) {
      // Only the type: the message of a TLS failure may quote a password sent without TLS.
      close(Objects.requireNonNullElse(reason, cause).getClass().getSimpleName());
    } else if (!unreadable) {
      // The next command's start can't be found, so all further bytes are dropped. The commands
      // before it are still answered.
      unreadable = true;
      reader.discard();
      Result farewell =
          out -> {
            out.error("ERR", "Protocol error: " + reason.getMessage());
            session.quitting = true;
          };
      enqueue(new Command(null, List.of(), Map.of(), 0, farewell));
      advance();
    }
  }

  private void enqueue(Command command) {
    progressed = true;
    owedBytes = 0;
    unansweredBytes += command.bytes();
    waiting.add(command);
    if (memory.isExhausted()
        && unansweredBytes + outbox.bytes() > ALLOWANCE_BYTES
        && waiting.size() > 1) {
      close("the gateway's memory is exhausted");
    } else if (!session.isAuthenticated()) {
      advance(); // Run an AUTH before the next command is read, because the size limit depends on
      // being authenticated.
    } else if (isBacklogged()) {
      channel.config().setAutoRead(false);
    } else if (command.overlap() == Overlap.PUTS && !session.quitting) {
      startWaiting(); // While its values are in the processor's cache.
    }
  }

  private void wake() {
    if (channel.isActive() && !awoken.getAndSet(true)) {
      // Through the pipeline, so that running out of memory for a reply closes the connection.
      channel.eventLoop().execute(() -> channel.pipeline().fireUserEventTriggered(awoken));
    }
  }

  private void onSent() {
    progressed = true;
    sends++;
    deadlocked = false;
    returnSparePageIfSent();
    if (!waiting.isEmpty() || unfinished != null || !channel.config().isAutoRead()) {
      wake();
    }
  }

  private void advance() {
    if (!channel.isActive()) {
      return;
    }
    boolean answering = !session.quitting;
    while (answering) {
      startWaiting();
      answering = answerFinished() && !session.quitting;
    }
    channel.config().setAutoRead(!isBacklogged() && !session.quitting);
    if (!channel.config().isAutoRead()) {
      owedBytes = 0;
    }
    outbox.flush();
    if (session.quitting && outbox.bytes() == 0) {
      channel.close();
    } else if (channel.isActive() && unfinished != null && hasRoomForReplies()) {
      fetchPage(unfinished);
    }
    watchForDeadlock();
  }

  private boolean isBacklogged() {
    return inlet.waitsForRoom()
        || unansweredBytes >= MAX_UNANSWERED_BYTES
        || waiting.size() + running.size() >= MAX_UNANSWERED_COMMANDS
        || (memory.isShort() && unansweredBytes + outbox.bytes() > 0);
  }

  private boolean hasRoomForReplies() {
    if (memory.isShort()) {
      return outbox.bytes() == 0;
    } else if (deadlocked) {
      return outbox.bytes() < MAX_UNREAD_BYTES_DEADLOCKED;
    }
    return outbox.bytes() < (isBacklogged() ? MAX_UNREAD_BYTES_BACKLOGGED : MAX_UNREAD_BYTES);
  }

  private boolean isBlockedBothWays() {
    return channel.isActive() && isBacklogged() && !hasRoomForReplies();
  }

  /** Refusals are short, and let the client finish writing. If they too pile up, it is closed. */
  private void watchForDeadlock() {
    if (watchingForDeadlock || !isBlockedBothWays()) {
      return;
    }
    watchingForDeadlock = true;
    long sendsBefore = sends;
    Runnable check =
        () -> {
          watchingForDeadlock = false;
          if (sends == sendsBefore && isBlockedBothWays()) {
            if (deadlocked) {
              close("it sends commands and reads no replies");
            }
            deadlocked = true;
          }
          wake();
        };
    channel.eventLoop().schedule(check, DEADLOCK_MS, MILLISECONDS);
  }

  private void startWaiting() {
    while (!waiting.isEmpty() && hasRoomForReplies() && mayStart(waiting.element().overlap())) {
      Command next = waiting.remove();
      running.add(running(next, start(next)));
    }
  }

  private CompletableFuture<Result> start(Command next) {
    Result refusal = next.refusal();
    // Puts still run: their answers are as short as a refusal, and the retry of a saved fragment
    // must not be refused.
    if (refusal != null || (deadlocked && next.overlap() != Overlap.PUTS)) {
      return CompletableFuture.completedFuture(Objects.requireNonNullElse(refusal, READ_FIRST));
    }
    return session.start(next);
  }

  private Running running(Command command, CompletableFuture<Result> result) {
    result.whenComplete((done, failure) -> wake());
    return new Running(command, result);
  }

  private boolean mayStart(Overlap overlap) {
    if (overlap == Overlap.PUTS && !startsPuts.getAsBoolean()) {
      return false;
    }
    return running.isEmpty()
        || (running.element().command().overlap() == overlap
            && running.size() < overlap.mostAtOnce);
  }

  /** Whether there were any. */
  private boolean answerFinished() {
    if (!isFirstFinished()) {
      return false;
    }
    RespWriter replies = new RespWriter(session.respVersion, session.failsOnNestedError);
    int runningBefore = running.size();
    try {
      while (isFirstFinished()) {
        Result result = running.element().result().join();
        result.writeTo(replies);
        if (result instanceof PagedResult paged && !paged.isComplete()) {
          unfinished = paged;
        } else {
          Command answered = running.remove().command();
          unansweredBytes -= answered.bytes();
          replies.inherit(answered.bytes());
        }
      }
    } finally {
      counts.commands.add(runningBefore - running.size());
      replies.errors().forEach(counts::onError);
      outbox.add(replies);
    }
    progressed = true;
    return true;
  }

  private boolean isFirstFinished() {
    return unfinished == null && !running.isEmpty() && running.element().result().isDone();
  }

  private void fetchPage(PagedResult paged) {
    if (memory.tryTakeFromReserve(EventFragments.PAGE_BYTES) || tryTakeSparePage(paged)) {
      unfinished = null;
      Running first = running.remove();
      running.addFirst(running(first.command(), paged.fetch()));
    } else if (!polling) {
      polling = true;
      Runnable again =
          () -> {
            polling = false;
            wake();
          };
      channel.eventLoop().schedule(again, MEMORY_POLL_MS, MILLISECONDS);
    }
  }

  private boolean tryTakeSparePage(PagedResult paged) {
    boolean taken = outbox.bytes() == 0 && memory.tryTakeSparePage(EventFragments.PAGE_BYTES);
    onSparePage = taken ? paged : onSparePage;
    return taken;
  }

  private void returnSparePageIfSent() {
    PagedResult paged = onSparePage;
    if (paged != null
        && (!channel.isActive()
            || (outbox.bytes() == 0 && (paged.equals(unfinished) || paged.isComplete())))) {
      onSparePage = null;
      memory.returnSparePage();
    }
  }

  private void close(String reason) {
    unreadable = true;
    counts.droppedConnections.increment();
    LOG.info("closed the connection from {}: {}", channel.remoteAddress(), reason);
    channel.close();
  }
}
