package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.protocol.wire.Release;
import org.jspecify.annotations.Nullable;

/** A link of the deciding loop, whose socket an {@link IoThread} serves. */
final class RelayedLink implements Link {
  /** What a queued frame counts for besides its bytes, so that tiny ones are bounded too. */
  private static final int FRAME_OVERHEAD_BYTES = 1024;

  private static final int BYTES_PER_READ = 512 << 10;

  final FarEnd farEnd = new FarEnd();

  private final IoThread thread;
  private final Listener listener;
  private final Role role;
  private final boolean forwarded;
  private final String address;
  private final Queue<ByteBuf> arrived = new ConcurrentLinkedQueue<>();
  private final AtomicLong arrivedBytes = new AtomicLong();
  private final AtomicLong unsentBytes = new AtomicLong();

  /** The listener has heard of input, or soon will, and has not read since. */
  private final AtomicBoolean reported = new AtomicBoolean();

  private @Nullable Outbox unflushed;
  private boolean paused;
  private boolean closed;

  RelayedLink(IoThread thread, Listener listener, Role role, boolean forwarded, String address) {
    this.thread = thread;
    this.listener = listener;
    this.role = role;
    this.forwarded = forwarded;
    this.address = address;
    thread.countLinks(role, 1);
  }

  void dial() {
    thread.transport.post(() -> farEnd.attach(thread.transport.dialBulkSocket(address, farEnd)));
  }

  @Override
  public boolean read() {
    reported.set(false);
    for (int bytes = 0; bytes < BYTES_PER_READ && !arrived.isEmpty(); ) {
      ByteBuf frame = arrived.remove();
      int frameBytes = costOf(frame);
      bytes += frameBytes;
      try {
        if (!closed) {
          listener.onFrame(this, frame);
        }
      } catch (MalformedException e) {
        end(socket -> socket.cutOff(String.valueOf(e.getMessage())));
      } finally {
        frame.release();
        countArrived(-frameBytes);
      }
    }
    thread.resumeSoon();
    return !arrived.isEmpty();
  }

  private static int costOf(ByteBuf frame) {
    return FRAME_OVERHEAD_BYTES + frame.readableBytes();
  }

  private void countArrived(int bytes) {
    arrivedBytes.addAndGet(bytes);
    queuedOnThread().addAndGet(bytes);
  }

  private AtomicLong queuedOnThread() {
    return role == Role.NODE ? thread.peerBytes : thread.clientBytes;
  }

  @Override
  public <T> void send(Codec<T> codec, T message) {
    if (closed) {
      return;
    } else if (unflushed == null) {
      unflushed =
          new Outbox(
              Transport.ALLOCATOR, unsentBytes::addAndGet, reason -> farEnd.socket().end(reason));
    }
    try {
      unflushed.add(codec, level(), message);
    } catch (OutOfMemoryError e) {
      end(socket -> socket.endAfter(e));
    }
  }

  @Override
  public int level() {
    SocketLink socket = farEnd.socket;
    return socket == null ? thread.transport.release.highestLevel() : socket.level();
  }

  @Override
  public Release release() {
    return farEnd.socket().release();
  }

  @Override
  public void flush() {
    Outbox frames = unflushed;
    if (frames != null) {
      unflushed = null;
      thread.transport.post(() -> farEnd.socket().relay(frames));
    }
  }

  @Override
  public long queuedBytes() {
    return unsentBytes.get();
  }

  @Override
  public void pause(boolean paused) {
    if (this.paused != paused) {
      this.paused = paused;
      thread.transport.post(() -> farEnd.socket().pause(paused));
    }
  }

  @Override
  public Role role() {
    return role;
  }

  @Override
  public boolean forwarded() {
    return forwarded;
  }

  @Override
  public String address() {
    return address;
  }

  @Override
  public void close() {
    end(SocketLink::close);
  }

  private void end(Consumer<SocketLink> how) {
    if (!closed) {
      closed = true;
      if (unflushed != null) {
        unflushed.discard();
        unflushed = null;
      }
      thread.transport.post(() -> how.accept(farEnd.socket()));
    }
  }

  private void onClosed(Ending ending, String reason) {
    while (!arrived.isEmpty()) {
      read();
    }
    close();
    thread.countLinks(role, -1);
    listener.onClosed(this, ending, reason);
  }

  /** The part that belongs to the I/O thread. */
  final class FarEnd implements Listener {
    private volatile @Nullable SocketLink socket;
    private boolean lastHadPayloads;

    void attach(SocketLink socket) {
      this.socket = socket;
    }

    SocketLink socket() {
      return Objects.requireNonNull(socket);
    }

    boolean sendsPuts() {
      return role != Role.NODE && lastHadPayloads;
    }

    boolean hasRoom() {
      return arrivedBytes.get() < IoThread.LINK_BYTES
          && queuedOnThread().get() < (sendsPuts() ? IoThread.PUT_BYTES : IoThread.CALL_BYTES);
    }

    @Override
    public void onReadable(Link link) {
      thread.onReadable(this);
    }

    @Override
    public void onFrame(Link link, ByteBuf frame) {
      if (role != Role.NODE && thread.clientBytes.get() > IoThread.MAX_BYTES) {
        socket().cutOff("it sent more calls at once than there is room for");
        return;
      }
      ByteBuf kept = ReadSizer.keep(frame);
      try {
        ByteBuf checked = thread.checker.check(role, kept);
        lastHadPayloads = checked != null;
        countArrived(costOf(kept));
        arrived.add((checked != null ? checked : kept).retain());
      } finally {
        kept.release();
      }
      if (!reported.getAndSet(true)) {
        thread.tell(() -> listener.onReadable(RelayedLink.this));
      }
    }

    @Override
    public void onFrameProgress(Link link) {
      thread.tell(() -> listener.onFrameProgress(RelayedLink.this));
    }

    @Override
    public void onClosed(Link link, Ending ending, String reason) {
      thread.forget(this);
      thread.tell(() -> RelayedLink.this.onClosed(ending, reason));
    }
  }
}
