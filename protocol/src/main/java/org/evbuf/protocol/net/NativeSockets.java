package org.evbuf.protocol.net;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;

/**
 * Netty's epoll transport. Only this class and {@link DeferredReads} name it, since clients come
 * without its jars.
 */
final class NativeSockets {
  private NativeSockets() {}

  static boolean available() {
    return Epoll.isAvailable();
  }

  static IoHandlerFactory handlers() {
    IoHandlerFactory epoll = EpollIoHandler.newFactory();
    return loop -> new DeferredReads(epoll.newHandler(loop));
  }

  static SocketChannel newSocket() {
    return new EpollSocketChannel();
  }

  static ServerChannel newPort() {
    return new EpollServerSocketChannel();
  }
}
