package org.evbuf.protocol.net;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.IdentityHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Netty's epoll handler, except that a socket with input is reported and not read. Netty would read
 * every such socket before it ran anything else. Since epoll is level-triggered, a socket that is
 * left alone is simply found again by the next poll.
 */
final class DeferredReads implements IoHandler {
  private static final EpollIoEvent INPUT = () -> EpollIoOps.EPOLLIN;
  private static final EpollIoEvent OUTPUT = () -> EpollIoOps.EPOLLOUT;
  private static final FastThreadLocal<DeferredReads> OF_LOOP = new FastThreadLocal<>();

  private final IoHandler epoll;
  private final IdentityHashMap<IoHandle, Socket> sockets = new IdentityHashMap<>();

  DeferredReads(IoHandler epoll) {
    this.epoll = epoll;
  }

  /** From now on, each poll that finds input on the channel gives {@code onInput} what reads it. */
  static void defer(Channel channel, Consumer<Runnable> onInput) {
    Socket socket = OF_LOOP.get().sockets.get((IoHandle) channel.unsafe());
    if (socket != null) {
      socket.onInput = onInput;
    }
  }

  @Override
  public void initialize() {
    OF_LOOP.set(this);
    epoll.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return epoll.run(context);
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    Socket socket = new Socket((EpollIoHandle) handle);
    socket.registration = epoll.register(socket);
    sockets.put(handle, socket);
    return socket.registration;
  }

  @Override
  public void wakeup() {
    epoll.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return epoll.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    epoll.prepareToDestroy();
  }

  @Override
  public void destroy() {
    epoll.destroy();
  }

  private final class Socket implements EpollIoHandle, Runnable {
    final EpollIoHandle channel;
    @Nullable IoRegistration registration;
    @Nullable Consumer<Runnable> onInput;

    Socket(EpollIoHandle channel) {
      this.channel = channel;
    }

    @Override
    public void handle(IoRegistration from, IoEvent event) {
      EpollIoOps ops = ((EpollIoEvent) event).ops();
      // A socket that has ended is drained at once, as Netty closes it after that.
      if (onInput == null
          || !ops.contains(EpollIoOps.EPOLLIN)
          || ops.contains(EpollIoOps.EPOLLRDHUP)
          || ops.contains(EpollIoOps.EPOLLERR)) {
        channel.handle(from, event);
        return;
      }
      onInput.accept(this);
      if (ops.contains(EpollIoOps.EPOLLOUT) && from.isValid()) {
        channel.handle(from, OUTPUT);
      }
    }

    @Override
    public void run() {
      if (registration != null && registration.isValid()) {
        channel.handle(registration, INPUT);
      }
    }

    @Override
    public FileDescriptor fd() {
      return channel.fd();
    }

    @Override
    public void registered() {
      channel.registered();
    }

    @Override
    public void unregistered() {
      sockets.remove(channel);
      channel.unregistered();
    }

    @Override
    public void close() throws Exception {
      channel.close();
    }
  }
}
