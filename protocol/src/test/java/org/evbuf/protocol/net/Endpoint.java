package org.evbuf.protocol.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;

/** A transport on a loop of its own, with a record of what its listener heard. */
final class Endpoint implements Link.Listener, AutoCloseable {
  static final Codec<byte[]> BYTES = Codec.of(byte[].class);

  record Frame(Link link, byte[] bytes) {}

  record Close(Link link, Link.Ending ending, String reason) {}

  final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
  final BlockingQueue<Close> closes = new LinkedBlockingQueue<>();
  final Transport transport;
  volatile BiConsumer<Link, byte[]> onFrame = (link, bytes) -> frames.add(new Frame(link, bytes));

  /** If set, it takes the frames in place of {@link #onFrame}. */
  volatile Consumer<ByteBuf> onRawFrame;

  volatile Consumer<Link> onReadable = Endpoint::readAll;

  private final EventLoopGroup loops;

  Endpoint(Credentials credentials) {
    this(credentials, Bounds.STANDARD, MemoryBudget.unlimited());
  }

  Endpoint(Credentials credentials, Bounds bounds, MemoryBudget memory) {
    loops =
        credentials.role() == Role.NODE
            ? Transport.newNativeLoops(1, "test")
            : Transport.newLoops(1, "test");
    transport = new Transport(loops.next(), credentials, bounds, memory);
  }

  /** Listens on a free loopback port. */
  String listen() throws IOException {
    InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return "127.0.0.1:" + transport.listen(any, this).getPort();
  }

  Endpoint echoing() {
    onFrame = Endpoint::sendNow;
    return this;
  }

  static void readAll(Link link) {
    for (boolean more = true; more; ) {
      more = link.read();
    }
  }

  static void sendNow(Link link, byte[] bytes) {
    link.send(BYTES, bytes);
    link.flush();
  }

  /** Dials, and sends while the link is still connecting. */
  Link dialAndSend(String address, byte[]... messages) {
    return call(
        () -> {
          Link link = transport.dial(address, this);
          for (byte[] message : messages) {
            link.send(BYTES, message);
          }
          link.flush();
          return link;
        });
  }

  <T> T call(Callable<T> onLoop) {
    return loops.submit(onLoop).syncUninterruptibly().getNow();
  }

  void run(Runnable onLoop) {
    loops.submit(onLoop).syncUninterruptibly();
  }

  Frame nextFrame() throws InterruptedException {
    Frame frame = frames.poll(30, SECONDS);
    assertThat(frame).as("a frame; closes so far: %s", closes).isNotNull();
    return frame;
  }

  Close nextClose() throws InterruptedException {
    Close close = closes.poll(30, SECONDS);
    assertThat(close).as("a close").isNotNull();
    return close;
  }

  @Override
  public void onReadable(Link link) {
    onReadable.accept(link);
  }

  @Override
  public void onFrame(Link link, ByteBuf frame) {
    if (onRawFrame != null) {
      onRawFrame.accept(frame);
    } else {
      onFrame.accept(link, BYTES.decode(frame));
    }
  }

  @Override
  public void onClosed(Link link, Link.Ending ending, String reason) {
    closes.add(new Close(link, ending, reason));
  }

  @Override
  public void close() {
    transport.close();
    loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }
}
