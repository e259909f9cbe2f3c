package org.evbuf.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.HostCertificate;
import org.evbuf.protocol.net.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a few read-only paths from one thread that never waits for a client. A connection gets one
 * answer and a few seconds. With credentials it speaks TLS only, and asks for a password.
 */
final class HttpServer implements AutoCloseable {
  static final int MAX_CONNECTIONS = 256;

  /** The one path that needs no password, as load balancers and supervisors have none. */
  static final String HEALTH = "/health";

  static final String METRICS = "/metrics";

  private static final long CONNECTION_MS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);

  record Content(HttpResponseStatus status, String type, byte[] body) {
    static Content ok(String type, byte[] body) {
      return new Content(HttpResponseStatus.OK, type, body);
    }

    static Content json(ObjectMapper mapper, Object value) {
      try {
        return ok("application/json", mapper.writeValueAsBytes(value));
      } catch (JsonProcessingException impossible) {
        throw new UncheckedIOException(impossible);
      }
    }

    static Content health(Optional<String> illness) {
      return illness
          .map(cause -> text(HttpResponseStatus.SERVICE_UNAVAILABLE, cause))
          .orElseGet(() -> text(HttpResponseStatus.OK, "ok"));
    }

    static Content text(HttpResponseStatus status, String line) {
      return new Content(status, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
    }
  }

  private final Credentials credentials;
  private final Optional<HostCertificate> tls;
  private final Map<String, Supplier<Content>> paths;
  private final Map<InetAddress, Deque<Channel>> connections = new HashMap<>();
  private final EventLoopGroup loop;
  private final InetSocketAddress bound;

  /** Completes once its thread or its listening socket is gone, by a close or by an error. */
  final CompletableFuture<Void> ended = new CompletableFuture<>();

  /** Starts listening. The suppliers run on the server's thread, so they may not block. */
  HttpServer(
      InetSocketAddress address, Credentials credentials, Map<String, Supplier<Content>> paths)
      throws IOException {
    this(address, credentials, paths, null);
  }

  /** Also serves {@link #METRICS}, to which it adds the time that its certificate has left. */
  HttpServer(
      InetSocketAddress address,
      Credentials credentials,
      Map<String, Supplier<Content>> paths,
      @Nullable Supplier<Metrics> metrics)
      throws IOException {
    credentials.checkMayListenOn(address);
    this.credentials = credentials;
    tls = credentials.hostCertificate(address);
    this.paths = new HashMap<>(paths);
    if (metrics != null) {
      this.paths.put(METRICS, () -> scrape(metrics.get()));
    }
    loop = Transport.newLoops(1, "evbuf-http");
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel socket) {
                    accept(socket);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
      throw new IOException(
          "cannot listen on %s: %s"
              .formatted(NetUtil.toSocketAddressString(address), binding.cause().getMessage()),
          binding.cause());
    }
    int port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    bound = new InetSocketAddress(address.getAddress(), port);
    binding.channel().closeFuture().addListener(closed -> ended.complete(null));
    loop.terminationFuture().addListener(done -> ended.complete(null));
  }

  private Content scrape(Metrics metrics) {
    tls.ifPresent(
        host ->
            metrics.gauge(
                "certificate_left_seconds",
                "Time until this host's certificate ends.",
                (double) Instant.now().until(host.end(), ChronoUnit.SECONDS)));
    return metrics.content();
  }

  /** Without a trailing slash. */
  String url() {
    return (credentials.secured() ? "https://" : "http://")
        + NetUtil.toSocketAddressString(
            NetUtil.toAddressString(bound.getAddress()), bound.getPort());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing follows from how a close went.
  private void accept(SocketChannel socket) {
    InetAddress caller = socket.remoteAddress().getAddress();
    Deque<Channel> own = connections.computeIfAbsent(caller, any -> new ArrayDeque<>());
    own.add(socket);
    Future<?> deadline = loop.schedule(() -> socket.close(), CONNECTION_MS, TimeUnit.MILLISECONDS);
    socket
        .closeFuture()
        .addListener(
            closed -> {
              deadline.cancel(false);
              own.remove(socket);
              connections.values().removeIf(Deque::isEmpty);
            });
    // Refusing the newcomer would let one client lock all others out.
    if (connections.values().stream().mapToInt(Deque::size).sum() > MAX_CONNECTIONS) {
      connections.values().stream()
          .max(Comparator.comparingInt(Deque::size))
          .ifPresent(greediest -> greediest.remove().close());
    }
    tls.ifPresent(host -> socket.pipeline().addLast(host.newHandler(socket.alloc())));
    socket.pipeline().addLast(new HttpServerCodec(), new Exchange());
  }

  private Content answer(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return Content.text(HttpResponseStatus.BAD_REQUEST, "The request is malformed or too long.");
    }
    String path = new QueryStringDecoder(request.uri()).rawPath();
    if (credentials.secured() && !path.equals(HEALTH)) {
      Optional<Role> role = passwordOf(request).flatMap(credentials::roleOfPassword);
      if (role.isEmpty()) {
        return Content.text(HttpResponseStatus.UNAUTHORIZED, "Give the observer's password.");
      } else if (!new Request.Status().allows(role.get())) {
        return Content.text(HttpResponseStatus.FORBIDDEN, "Only observers and operators may look.");
      }
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return Content.text(HttpResponseStatus.METHOD_NOT_ALLOWED, "Everything here is read-only.");
    }
    Supplier<Content> content = paths.get(path);
    return content == null
        ? Content.text(
            HttpResponseStatus.NOT_FOUND,
            "No such path. There are: " + String.join(" ", new TreeSet<>(paths.keySet())))
        : content.get();
  }

  /** Basic authentication, under any user name: the password alone tells the role. */
  private static Optional<String> passwordOf(HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    String scheme = "Basic ";
    if (!header.regionMatches(true, 0, scheme, 0, scheme.length())) {
      return Optional.empty();
    }
    try {
      String pair =
          new String(Base64.getDecoder().decode(header.substring(scheme.length())), UTF_8);
      return Optional.of(pair.substring(pair.indexOf(':') + 1));
    } catch (IllegalArgumentException notBase64) {
      return Optional.empty();
    }
  }

  private static FullHttpResponse responseOf(Content content) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, content.status, Unpooled.wrappedBuffer(content.body));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, content.type)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, content.body.length)
        .set(HttpHeaderNames.CONNECTION, "close")
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.ALLOW, "GET, HEAD")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; base-uri 'none'")
        .set("x-content-type-options", "nosniff");
    if (content.status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"evbuf\"");
    }
    return response;
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Answers a connection's first request, and discards whatever else it sends. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private final class Exchange extends SimpleChannelInboundHandler<HttpRequest> {
    private boolean answered;

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
      if (!answered) {
        answered = true;
        context.channel().config().setAutoRead(false);
        context.writeAndFlush(responseOf(answer(request))).addListener(ChannelFutureListener.CLOSE);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      LOG.debug("Dropping an HTTP client", error);
      context.close();
    }
  }
}
