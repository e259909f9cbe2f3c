package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.security.cert.CertificateEncodingException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.MemoryBudget.Use;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.LevelException;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.protocol.wire.Release;
import org.jspecify.annotations.Nullable;

/** A link over TCP. It goes from opening to open to closed, or straight to closed. */
@SuppressWarnings("FutureReturnValueIgnored") // Failed writes end the link; closing can't fail.
final class SocketLink implements Link {
  private static final BackgroundLogger LOG = new BackgroundLogger(SocketLink.class);
  private static final long PROGRESS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private enum State {
    OPENING,
    OPEN,
    CLOSED
  }

  /** These two change once, if the link moves to an {@link IoThread}. */
  private volatile Transport transport;

  private Listener listener;
  private final String address;

  /** Null if we dialled. */
  private final @Nullable InetAddress caller;

  private final Inbox inbox = new Inbox(Transport.ALLOCATOR, new Reader());
  private final Outbox outbox = new Outbox(Transport.ALLOCATOR, this::holdUnsent, this::end);
  private final Deque<Outbox> relayed = new ArrayDeque<>(0);
  private final ReadSizer readSizer = new ReadSizer(inbox);
  private final Handshake handshake;
  private final Future<?> handshakeDeadline;
  private @Nullable Channel channel;
  private boolean countsAsClient;

  /** A dialled link's, once the other end has asked for TLS. */
  private KeyExchangeTurns.@Nullable Turn turn;

  private boolean awaitsTurn;

  /** What reads the socket, once it has had input. */
  private @Nullable Runnable input;

  /** The listener has heard of input, and has not read since. */
  private boolean reported;

  private State state = State.OPENING;

  /** A {@link RelayedLink} reads it from another thread. */
  private volatile int level;

  private boolean flushWanted;
  private boolean waitingForRoom;
  private boolean paused;
  private boolean fromClient;
  private boolean heldBack;
  private final AtomicLong unfinishedBytes = new AtomicLong();
  private final AtomicLong unsentBytes = new AtomicLong();
  private long relayedBytes;
  private long receivedBytes;

  /** When the unfinished frame began, or its progress was last reported. */
  private long progressNanos;

  SocketLink(Transport transport, Listener listener, String address, @Nullable InetAddress caller) {
    this.transport = transport;
    this.listener = listener;
    this.address = address;
    this.caller = caller;

    level = transport.release.highestLevel();
    handshake = new Handshake(transport.credentials, transport.release, new Opener());
    int limitMs = transport.bounds.handshakeMs();
    handshakeDeadline =
        transport.loop.schedule(
            () -> end("no handshake within " + limitMs + " ms"), limitMs, TimeUnit.MILLISECONDS);
  }

  /** Makes a link that has just been dialled a client's, also for the bounds on memory. */
  void actFor(Role client) {
    handshake.actFor(client);
    if (state != State.CLOSED) {
      countMemoryAsClients();
    }
  }

  /** It must hold nothing yet. */
  private void countMemoryAsClients() {
    fromClient = true;
    transport.clientMemory.add(this);
  }

  /** Tells the other end of a link that has just been dialled that it will carry payloads. */
  void announceBulk() {
    handshake.announceBulk();
  }

  Transport transport() {
    return transport;
  }

  /**
   * Gives the socket to an I/O thread, and the listener a {@link RelayedLink} in its place. The
   * other end is waiting for its welcome, so no frame is under way.
   */
  private void moveToIoThread(Runnable then) {
    channel()
        .deregister()
        .addListener(
            left -> {
              if (state == State.OPENING && channel().isActive()) {
                moveTo(IoThreads.leastUsed(transport.ioThreads, role()), then);
              } else {
                end("closed by the other end");
              }
            });
  }

  private void moveTo(IoThread thread, Runnable then) {
    RelayedLink.FarEnd farEnd =
        new RelayedLink(thread, listener, role(), forwarded(), address).farEnd;
    farEnd.attach(this);
    listener = farEnd;
    input = null;
    reported = false;
    handshakeDeadline.cancel(false);
    transport.forget(this);
    transport = thread.transport;
    transport.post(
        () -> {
          // On its own loop, a channel is registered at once.
          if (transport.loop.register(channel()).isSuccess() && transport.adopt(this)) {
            DeferredReads.defer(channel(), this::onInput);
            then.run();
          } else {
            end("its thread could not take it");
          }
        });
  }

  /** Takes over a channel that is about to connect, or has just been accepted. */
  void attach(SocketChannel socket) {
    channel = socket;
    socket.config().setAllocator(Transport.ALLOCATOR).setRecvByteBufAllocator(readSizer);
    socket.config().setTcpNoDelay(true).setKeepAlive(true);
    socket.pipeline().addLast(new Events());
    if (state == State.CLOSED) {
      socket.close();
    } else if (caller != null) {
      transport
          .strangers
          .enter(this, caller)
          .ifPresent(ousted -> ousted.cutOff("too many connections are in their handshake"));
      if (state != State.CLOSED && !transport.onNio()) {
        DeferredReads.defer(socket, this::onInput);
      }
    }
  }

  private void onInput(Runnable reader) {
    if (!reported) {
      reported = true;
      input = reader;
      listener.onReadable(this);
    }
  }

  @Override
  public boolean read() {
    if (!transport.loop.inEventLoop()) {
      // It has moved since it reported input.
      return false;
    }
    reported = false;
    if (input == null || state == State.CLOSED) {
      return false;
    }
    input.run();
    return readSizer.takeFilled() && channel().config().isAutoRead();
  }

  @Override
  public boolean opening() {
    return state == State.OPENING;
  }

  @Override
  public boolean exchangingKeys() {
    return opening() && (awaitsTurn || hasTlsHandler());
  }

  @Override
  public boolean awaitsTurn() {
    return awaitsTurn;
  }

  private boolean hasTlsHandler() {
    return channel != null && channel.pipeline().get(SslHandler.class) != null;
  }

  private void endTurn() {
    if (turn != null) {
      Transport.TURNS.end(turn);
    }
  }

  @Override
  public <T> void send(Codec<T> codec, T message) {
    if (state != State.CLOSED) {
      try {
        outbox.add(codec, level, message);
      } catch (OutOfMemoryError e) {
        endAfter(e);
      }
    }
  }

  @Override
  public int level() {
    return level;
  }

  @Override
  public Release release() {
    return handshake.otherRelease();
  }

  @Override
  public void flush() {
    flushWanted = true;
    if (state == State.OPEN) {
      try {
        outbox.lowerTo(level);
        outbox.flushTo(channel());
        while (!relayed.isEmpty()) {
          relayed.element().lowerTo(level);
          relayed.remove().flushTo(channel());
        }
      } catch (LevelException e) {
        end(String.valueOf(e.getMessage()));
      } catch (OutOfMemoryError e) {
        endAfter(e);
      }
    }
  }

  /** Sends frames that another thread has encoded. */
  void relay(Outbox frames) {
    if (state == State.CLOSED) {
      frames.discard();
    } else {
      relayed.add(frames);
      frames.alsoTell(
          bytes -> {
            relayedBytes += bytes;
            holdUnsent(bytes);
          });
      flush();
    }
  }

  @Override
  public long queuedBytes() {
    return outbox.queuedBytes() + relayedBytes;
  }

  @Override
  public long receivedBytes() {
    return receivedBytes;
  }

  @Override
  public void pause(boolean paused) {
    this.paused = paused;
    updateReading();
  }

  /** As {@link #pause}, for a full queue. It holds for peers too. */
  void holdBack(boolean heldBack) {
    this.heldBack = heldBack;
    updateReading();
  }

  boolean isHeldBack() {
    return heldBack;
  }

  @Override
  public Role role() {
    return handshake.role();
  }

  @Override
  public boolean forwarded() {
    return handshake.isForAClient();
  }

  @Override
  public String address() {
    return address;
  }

  @Override
  public void close() {
    end("closed by this end");
  }

  boolean isOutdated() {
    return state == State.OPEN && handshake.isOutdated();
  }

  boolean isOfOtherSet() {
    return state == State.OPEN && handshake.isOfOtherSet();
  }

  /** For one of the two uses of a client's link. */
  long heldBytes(Use use) {
    return (use == Use.REPLIES ? unsentBytes : unfinishedBytes).get();
  }

  /** The unfinished frame may now have all the memory that it needs. */
  void onRoom() {
    waitingForRoom = false;
    try {
      inbox.grow();
    } catch (OutOfMemoryError e) {
      endAfter(e);
    }
    updateReading();
  }

  /**
   * No JVM flag ends a process that is out of direct memory, and an event loop only logs the error,
   * with its task half done. A link's end frees its buffers, and is a fault that all users handle.
   */
  void endAfter(OutOfMemoryError error) {
    end(error.toString());
    LOG.error("Closed the {} for lack of memory", this, error);
  }

  /** Ends the link for something that the other end did. */
  void cutOff(String reason) {
    if (state != State.CLOSED) {
      transport.noteCutOff(address, reason);
      end(reason);
    }
  }

  void end(String reason) {
    end(state == State.OPEN ? Ending.BROKEN : Ending.UNREACHABLE, reason);
  }

  private void end(Ending ending, String reason) {
    if (state == State.CLOSED) {
      return;
    }
    boolean listenerKnowsIt = caller == null || state == State.OPEN;
    // At once, though the channel may let go of its writes later.
    count(unfinishedBytes, useOfFrames(), -unfinishedBytes.get());
    count(unsentBytes, useOfUnsent(), -unsentBytes.get());
    state = State.CLOSED;
    handshakeDeadline.cancel(false);
    endTurn();
    leaveQuota();
    transport.forget(this);
    transport.clientMemory.remove(this);
    inbox.discard();
    outbox.discard();
    while (!relayed.isEmpty()) {
      relayed.remove().discard();
    }
    if (channel != null) {
      // From the head of the pipeline, as TLS would keep unread replies while it says goodbye.
      ChannelHandlerContext first = channel.pipeline().firstContext();
      (first != null ? first : channel).close();
    }
    if (listenerKnowsIt) {
      transport.loop.execute(() -> listener.onClosed(this, ending, reason));
    }
  }

  private void leaveQuota() {
    if (caller != null) {
      transport.strangers.leave(this, caller);
      if (countsAsClient) {
        countsAsClient = false;
        transport.clients.giveBack(caller);
      }
    }
  }

  private Use useOfFrames() {
    return fromClient ? Use.CLIENTS_FRAMES : Use.PEERS_FRAMES;
  }

  private Use useOfUnsent() {
    return fromClient ? Use.REPLIES : Use.PACKETS;
  }

  private UnfinishedFrames unfinishedFrames() {
    return fromClient ? transport.clientsFrames : transport.peersFrames;
  }

  private void holdUnsent(int bytes) {
    count(unsentBytes, useOfUnsent(), bytes);
    if (fromClient) {
      updateReading();
    }
  }

  private void count(AtomicLong own, Use use, long bytes) {
    if (bytes != 0 && state != State.CLOSED) {
      own.addAndGet(bytes);
      transport.memory.add(use, bytes);
      if (bytes > 0) {
        transport.clientMemory.reclaim();
      }
    }
  }

  private void reportProgress() {
    if (state == State.OPEN && inbox.hasUnfinished()) {
      long nowNanos = System.nanoTime();
      if (nowNanos - progressNanos >= PROGRESS_NANOS) {
        progressNanos = nowNanos;
        listener.onFrameProgress(this);
      }
    }
  }

  private void updateReading() {
    if (state == State.OPEN) {
      boolean repliesPileUp = queuedBytes() > transport.bounds.pauseBytes();
      boolean clientWaits = fromClient && (paused || repliesPileUp);
      channel().config().setAutoRead(!heldBack && !waitingForRoom && !clientWaits);
    }
  }

  private Channel channel() {
    return Objects.requireNonNull(channel);
  }

  @Override
  public String toString() {
    return "link " + (caller == null ? "to " : "from ") + address;
  }

  private final class Opener implements Handshake.Effects {
    @Override
    public void send(Handshake.Message message) {
      byte[] frame = Handshake.CODEC.encode(message);
      channel().writeAndFlush(Unpooled.buffer().writeInt(frame.length).writeBytes(frame));
    }

    @Override
    public void startTls() {
      if (caller == null) {
        awaitsTurn = true;
        turn = Transport.TURNS.await(address, () -> transport.post(this::addTlsHandler));
      } else {
        addTlsHandler();
      }
    }

    private void addTlsHandler() {
      if (state == State.CLOSED) {
        return;
      }
      awaitsTurn = false;
      // Signatures take long enough that a storm of new links would hold up the loop.
      SslHandler tls =
          handshake.sslContext().newHandler(Transport.ALLOCATOR, Transport.KEY_EXCHANGES);
      tls.setHandshakeTimeoutMillis(0);
      readSizer.expect(ReadSizer.Content.TLS_HANDSHAKE);
      channel().pipeline().addFirst(tls);
      if (caller != null) {
        transport.strangers.onHello(SocketLink.this);
        // Later, as the handler may still have handshake records to write before the Welcome.
        tls.handshakeFuture()
            .addListener(done -> transport.post(() -> onTlsDone(done.isSuccess())));
      }
    }

    private void onTlsDone(boolean succeeded) {
      if (!succeeded) {
        end("TLS failed");
      } else if (state == State.OPENING && channel().isActive()) {
        handshake.onTlsOpened();
      }
    }

    @Override
    public byte[] peerCertificate() {
      SslHandler tls = channel().pipeline().get(SslHandler.class);
      try {
        return tls.engine().getSession().getPeerCertificates()[0].getEncoded();
      } catch (SSLPeerUnverifiedException | CertificateEncodingException e) {
        return new byte[0];
      }
    }

    @Override
    public void stopTls() {
      channel().pipeline().remove(SslHandler.class);
      readSizer.expect(ReadSizer.Content.FRAMES);
    }

    @Override
    public boolean admit(Role proved) {
      leaveQuota();
      countsAsClient = proved != Role.NODE && caller != null && transport.clients.take(caller);
      return proved == Role.NODE || countsAsClient;
    }

    @Override
    public void settle(Runnable rest) {
      if (transport.ioThreads.isEmpty()) {
        rest.run();
      } else {
        moveToIoThread(rest);
      }
    }

    @Override
    public long clusterId() {
      return transport.clusterId.getAsLong();
    }

    @Override
    public void openToTurnAway(String mismatch) {
      transport.noteCutOff(address, mismatch);
      listener = new OutdatedClients(mismatch, transport.clusterId);
      open(role(), level);
    }

    @Override
    public void open(Role proved, int shared) {
      if (state == State.CLOSED) {
        return;
      }
      level = shared;
      if (caller != null && proved != Role.NODE) {
        countMemoryAsClients();
      }
      if (hasTlsHandler()) {
        TlsRecords.takeOver(channel().pipeline(), readSizer::forFrames);
        readSizer.expect(ReadSizer.Content.TLS_RECORDS);
      }

      state = State.OPEN;
      handshakeDeadline.cancel(false);
      endTurn();
      if (flushWanted) {
        flush();
      }
    }

    @Override
    public void fail(Ending ending, String reason) {
      if (caller != null) {
        transport.noteCutOff(address, reason);
      }
      end(ending, reason);
    }
  }

  private final class Reader implements Inbox.Reader {
    @Override
    public int maxFrameBytes() {
      return state == State.OPEN ? Limits.MAX_FRAME_BYTES : Handshake.MAX_FRAME_BYTES;
    }

    @Override
    public boolean onFrame(ByteBuf frame, boolean moreFollows) {
      if (state == State.OPEN) {
        readSizer.onFrame(frame.readableBytes());
        listener.onFrame(SocketLink.this, frame);
      } else if (state == State.OPENING) {
        if (awaitsTurn) {
          throw new MalformedException("a frame in the clear, where TLS was to begin");
        }
        handshake.onFrame(frame);
        // Otherwise bytes sent in the clear could pass for the first ones under TLS.
        if (moreFollows && state == State.OPENING) {
          throw new MalformedException("bytes out of turn in the handshake");
        }
      }
      return state != State.CLOSED;
    }

    @Override
    public void onUnfinished(int frameBytes) {
      progressNanos = System.nanoTime();
      waitingForRoom = true;
      unfinishedFrames().ask(SocketLink.this, frameBytes);
      updateReading();
    }

    @Override
    public void onFinished() {
      waitingForRoom = false;
      unfinishedFrames().giveBack(SocketLink.this);
      updateReading();
    }

    @Override
    public void onHeld(int bytes) {
      count(unfinishedBytes, useOfFrames(), bytes);
    }
  }

  private final class Events extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (caller == null) {
        handshake.greet();
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      try {
        if (state != State.CLOSED) {
          receivedBytes += bytes.readableBytes();
          inbox.accept(bytes);
          reportProgress();
        }
      } catch (MalformedException e) {
        cutOff(String.valueOf(e.getMessage()));
      } finally {
        bytes.release();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      end("closed by the other end");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      Throwable cause = error.getCause() instanceof IOException inner ? inner : error;
      if (cause instanceof SSLException && state == State.OPENING) {
        end(Ending.DENIED, "TLS failed: " + cause.getMessage());
        return;
      }
      if (!(cause instanceof IOException)) {
        LOG.error("Closing the {} after an unexpected error", SocketLink.this, error);
      }
      end(cause.toString());
    }
  }
}
