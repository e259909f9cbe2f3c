package org.evbuf.bench.pipeline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.Transport;

/** One thread with its links. Only that thread may send or dial. */
@SuppressWarnings("FutureReturnValueIgnored") // The timers end with the loop.
final class Switchboard implements AutoCloseable {
  private static final long REDIAL_MS = 200;
  private static final long HELLO_EVERY_MS = 10_000;

  final EventLoop loop = Transport.newNativeLoops(1, "pipeline").next();

  private final Transport transport;
  private final BiConsumer<Link, Message> receiver;
  private final Set<Link> unflushed = new LinkedHashSet<>();

  Switchboard(Credentials credentials, BiConsumer<Link, Message> receiver) {
    transport = new Transport(loop, credentials);
    this.receiver = receiver;
  }

  /** Random bytes, which a link sends without a copy. */
  static ByteBuf noise(int bytes) {
    byte[] noise = new byte[bytes];
    new SplittableRandom().nextBytes(noise);
    return Unpooled.unreleasableBuffer(Unpooled.directBuffer(bytes).writeBytes(noise)).asReadOnly();
  }

  /** Call from another thread. */
  void listen(int port) throws IOException {
    transport.listen(
        new InetSocketAddress(port),
        new Link.Listener() {
          @Override
          public void onFrame(Link link, ByteBuf frame) {
            receiver.accept(link, Message.CODEC.read(frame));
          }

          @Override
          public void onClosed(Link link, Link.Ending ending, String reason) {}
        });
  }

  /** Any thread may ask. */
  <T> CompletableFuture<T> call(Supplier<T> step) {
    return CompletableFuture.supplyAsync(step, loop);
  }

  /** It leaves with whatever else this turn of the loop sends on the link. */
  void send(Link link, Message message) {
    link.send(Message.CODEC, message);
    if (unflushed.isEmpty()) {
      loop.execute(this::flush);
    }
    unflushed.add(link);
  }

  private void flush() {
    unflushed.forEach(Link::flush);
    unflushed.clear();
  }

  Line dial(String address, int workers) {
    return new Line(address, new Message.Hello(workers));
  }

  @Override
  public void close() {
    transport.close();
    loop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  /** A link to a node, which is dialled again whenever it ends. */
  final class Line implements Link.Listener {
    final CompletableFuture<Void> opened = new CompletableFuture<>();

    private final String address;
    private final Message.Hello hello;
    private Link link;

    private Line(String address, Message.Hello hello) {
      this.address = address;
      this.hello = hello;
      link = transport.dial(address, this);
      send(hello);
      long firstMs = ThreadLocalRandom.current().nextLong(HELLO_EVERY_MS);
      loop.scheduleAtFixedRate(
          () -> send(new Message.Hello(0)), firstMs, HELLO_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    void send(Message message) {
      Switchboard.this.send(link, message);
    }

    /** In packets of its own, as if from a machine of its own. */
    void sendAlone(Message message) {
      link.send(Message.CODEC, message);
      link.flush();
    }

    @Override
    public void onFrame(Link from, ByteBuf frame) {
      Message message = Message.CODEC.read(frame);
      if (message instanceof Message.Hello) {
        opened.complete(null);
      } else {
        receiver.accept(from, message);
      }
    }

    @Override
    public void onClosed(Link closed, Link.Ending ending, String reason) {
      if (!loop.isShuttingDown()) {
        loop.schedule(this::redial, REDIAL_MS, TimeUnit.MILLISECONDS);
      }
    }

    private void redial() {
      link = transport.dial(address, this);
      send(hello);
    }
  }
}
