package org.evbuf.testkit;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.Transport;

/** Asks one node one thing at a time, each on a new link, with no routing and no retries. */
public final class Caller implements AutoCloseable {
  private static final int TIMEOUT_S = 30;

  private final EventLoopGroup loops = Transport.newLoops(1, "evbuf-caller");
  private final EventLoop loop = loops.next();
  private final Transport transport;

  public Caller(Credentials credentials) {
    transport = new Transport(loop, credentials);
  }

  public Reply call(String address, Request request) throws IOException {
    Reply reply = send(address, request);
    while (reply instanceof Reply.Ticket ticket && request instanceof Request.Order order) {
      reply = send(address, new Request.Ticketed(order, ticket, Long.MAX_VALUE));
    }
    return reply;
  }

  private Reply send(String address, Request request) throws IOException {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    Link.Listener listener =
        new Link.Listener() {
          @Override
          public void onFrame(Link link, ByteBuf frame) {
            Response response = Response.CODEC.decode(ByteBufUtil.getBytes(frame));
            if (response.id() != Response.UNASKED) {
              reply.complete(response.reply());
              link.close();
            }
          }

          @Override
          public void onClosed(Link link, Link.Ending ending, String reason) {
            reply.completeExceptionally(new IOException(ending + ", " + reason));
          }
        };
    loop.execute(
        () -> {
          Link link = transport.dial(address, listener);
          link.send(Call.CODEC, new Call(1, 0, request));
          link.flush();
        });
    try {
      return reply.orTimeout(TIMEOUT_S, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      throw new IOException(address + " didn't answer " + request + ": " + e.getCause(), e);
    }
  }

  @Override
  public void close() {
    transport.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
