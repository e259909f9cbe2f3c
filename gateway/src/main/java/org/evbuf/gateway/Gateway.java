package org.evbuf.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import jdk.net.ExtendedSocketOptions;
import org.evbuf.client.ClientThreads;
import org.evbuf.client.ClusterFollower;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.HostCertificate;
import org.evbuf.protocol.net.Transport;

/**
 * Serves the Redis protocol in front of {@link EvbufClient}s, so that programs in any language get
 * its routing, batching and retries. It keeps no state that a restart could lose: a claim is its
 * token, and works through any gateway. {@link Verb} lists the commands.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's addListener returns its future.
public final class Gateway implements AutoCloseable {
  private static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());

  /** Each has links of its own to the nodes, and needs a core beside that of its connections. */
  static final int CLIENTS = Math.min(4, (Runtime.getRuntime().availableProcessors() + 1) / 2);

  /** The default for a Unix socket is under three events, and doesn't grow as TCP's does. */
  private static final int UNIX_SEND_BYTES = 1 << 20;

  /** What a channel takes of its connection's replies at a time. */
  private static final WriteBufferWaterMark WRITE_BYTES =
      new WriteBufferWaterMark(256 << 10, 512 << 10);

  /** A client whose machine has died sends no word of it. Probes find it out in 30 s. */
  private static final int KEEPALIVE_IDLE_S = 15;

  private static final int KEEPALIVE_INTERVAL_S = 5;
  private static final int KEEPALIVE_PROBES = 3;

  /** Redis clients know this wording. */
  private static final String TOO_MANY = "-ERR max number of clients reached\r\n";

  private final GatewayOptions options;
  private final Optional<HostCertificate> tls;
  private final ClientThreads clientThreads = new ClientThreads(CLIENTS);
  private final ClientPool clients;
  final EventLoopGroup loops = Transport.newLoops(THREADS, "evbuf-gateway");
  private final Semaphore connections;
  private final Map<Long, RelayedLoop> workerLoops = new ConcurrentHashMap<>();
  final MemoryBudget memory;
  private final LongAdder receivedBytes = new LongAdder();
  private final GatewayCounts counts = new GatewayCounts();
  private final InetSocketAddress address;

  /** Opens once a thread or the listening socket is gone. */
  private final CountDownLatch broken = new CountDownLatch(1);

  private volatile boolean closing;
  private volatile boolean startsPuts = true;

  private Gateway(
      GatewayOptions options,
      Optional<HostCertificate> tls,
      Function<ClientThreads, EvbufClient> connect)
      throws IOException {
    this.options = options;
    this.tls = tls;
    clients = new ClientPool(CLIENTS, () -> connect.apply(clientThreads));
    connections = new Semaphore(options.maxConnections());
    memory = new MemoryBudget(options.memoryBytes());
    try {
      String where = NetUtil.toSocketAddressString(options.address());
      address = (InetSocketAddress) listen(overTcp(), options.address(), where);
      if (options.socket().isPresent()) {
        Path path = options.socket().get();
        SocketFile.removeIfAbandoned(path);
        listen(overUnix(), UnixDomainSocketAddress.of(path), path.toString());
        SocketFile.restrict(path);
      }
    } catch (IOException e) {
      close();
      throw e;
    }
    loops.forEach(loop -> loop.terminationFuture().addListener(ended -> broken.countDown()));
    clientThreads.anyEnded().thenRun(broken::countDown);
  }

  /** Returns once it listens. The cluster need not be up yet. */
  public static Gateway start(GatewayOptions options) throws IOException {
    Gateway gateway = start(options, threads -> threads.connect(options.cluster()));
    gateway.clients.keepInTouch(gateway.loops);
    return gateway;
  }

  static Gateway start(GatewayOptions options, Function<ClientThreads, EvbufClient> connect)
      throws IOException {
    return new Gateway(options, tlsOf(options), connect);
  }

  private static Optional<HostCertificate> tlsOf(GatewayOptions options) throws IOException {
    return options.cluster().credentials().hostCertificate(options.address());
  }

  public InetSocketAddress address() {
    return address;
  }

  /** What its clients have sent since it started. */
  public long receivedBytes() {
    return receivedBytes.sum();
  }

  /** Fails if the cluster doesn't answer. Like a new connection, it moves on to one formed anew. */
  public CompletableFuture<?> askCluster() {
    ClusterFollower cluster = clients.first();
    EvbufClient asked = cluster.current();
    return asked
        .busy()
        .whenCompleteAsync(
            (signal, failure) -> ClientPool.moveOnIfReplaced(cluster, asked, failure), loops);
  }

  public GatewayCounts counts() {
    return counts;
  }

  public int connections() {
    return options.maxConnections() - connections.availablePermits();
  }

  /** The commands and replies that it holds in memory. */
  public long heldBytes() {
    return memory.usedBytes();
  }

  /**
   * Blocks until the gateway is closed. Its own threads don't keep a process alive.
   *
   * @throws IOException if it can't serve any more, and should be closed and started again
   */
  public void awaitClose() throws InterruptedException, IOException {
    broken.await();
    if (!closing) {
      throw new IOException("the gateway has lost one of its threads, or its listening socket");
    }
    loops.terminationFuture().await();
  }

  /**
   * For a process that is ending, which couldn't report their refusals: further puts wait, and are
   * never answered. Those under way end as usual.
   */
  public void startNoMorePuts() {
    startsPuts = false;
  }

  /** Drops every connection. Their unanswered commands are in doubt. */
  @Override
  public void close() {
    closing = true;
    loops.shutdownGracefully(0, 1000, MILLISECONDS).awaitUninterruptibly();
    clients.close();
    clientThreads.close();
  }

  private static ServerBootstrap overUnix() {
    return new ServerBootstrap()
        .channel(NioServerDomainSocketChannel.class)
        .childOption(ChannelOption.SO_SNDBUF, UNIX_SEND_BYTES);
  }

  private static ServerBootstrap overTcp() {
    return new ServerBootstrap()
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEPALIVE_IDLE_S)
        .childOption(
            NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), KEEPALIVE_INTERVAL_S)
        .childOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), KEEPALIVE_PROBES);
  }

  private SocketAddress listen(ServerBootstrap server, SocketAddress at, String where)
      throws IOException {
    server
        .group(loops)
        // The adaptive default zeroes new memory for many of the large reads.
        .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
        .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_BYTES)
        .childOption(ChannelOption.RECVBUF_ALLOCATOR, Inlet.readBuffers(memory))
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                accept(channel);
              }
            });
    ChannelFuture bound = server.bind(at).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + where + ": " + bound.cause().getMessage(), bound.cause());
    }
    bound.channel().closeFuture().addListener(closed -> broken.countDown());
    return bound.channel().localAddress();
  }

  private void accept(Channel channel) {
    Credentials credentials = options.cluster().credentials();
    if (!(channel instanceof NioDomainSocketChannel)) {
      tls.ifPresent(host -> channel.pipeline().addLast(host.newHandler(channel.alloc())));
    }
    if (!connections.tryAcquire()) {
      counts.refusedConnections.increment();
      channel
          .writeAndFlush(Unpooled.copiedBuffer(TOO_MANY, US_ASCII))
          .addListener(ChannelFutureListener.CLOSE);
      return;
    }
    Session session =
        new Session(
            clients,
            channel.eventLoop(),
            new OpenConnection(channel),
            channel.remoteAddress() instanceof InetSocketAddress from
                ? from.getHostString()
                : "localhost",
            credentials,
            memory,
            workerLoops);
    Connection connection =
        new Connection(channel, session, counts, receivedBytes, () -> startsPuts);
    connection.checkEvery(options.patience().toMillis(), connection::closeIfStalled);
    channel
        .closeFuture()
        .addListener(
            closed -> {
              connections.release();
              if (!closing) {
                session.writer.onDisconnected(session.client.relay(), session.name());
              }
            });
    channel.pipeline().addLast(connection.inlet, connection);
  }
}
