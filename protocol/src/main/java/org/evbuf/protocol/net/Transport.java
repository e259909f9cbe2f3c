package org.evbuf.protocol.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Release;

/**
 * Links over TCP, for clients and nodes alike, on one event loop. Any number of transports may
 * share a loop. {@link #dial} and the links belong to the loop's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's addListener and close return futures.
public final class Transport implements Link.Dialer, Link.Deputy, AutoCloseable {
  /** Not the adaptive default, which on Java 25 cost up to six times the processor time. */
  static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

  /** Not the common pool, which a worker's own parallel streams may hold for minutes. */
  static final Executor KEY_EXCHANGES =
      Executors.newFixedThreadPool(
          Math.min(4, Runtime.getRuntime().availableProcessors()),
          new DefaultThreadFactory("evbuf-tls", true));

  static final KeyExchangeTurns TURNS = new KeyExchangeTurns();

  private static final BackgroundLogger LOG = new BackgroundLogger(Transport.class);
  private static final int ACCEPT_BACKLOG = 8192;
  private static final int FIRST_CONNECT_MS = 250;
  private static final int SWEEPS_TO_RENEW_LINKS = 10;
  private static final int SWEEPS_BETWEEN_REMINDERS = 30;
  private static final Executor LOOKUPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("evbuf-lookup", true));

  interface Resolver {
    List<InetSocketAddress> resolve(String address) throws UnknownHostException;
  }

  final EventLoop loop;
  final Credentials credentials;
  final Bounds bounds;
  final HandshakePlaces<SocketLink> strangers;
  final Quota clients;
  final ClientMemory clientMemory;
  final MemoryBudget memory;
  final UnfinishedFrames clientsFrames;
  final UnfinishedFrames peersFrames;
  volatile LongSupplier clusterId = () -> 0;
  volatile List<IoThread> ioThreads = List.of();
  volatile Release release = Release.OWN;
  volatile Resolver resolver = Addresses::resolveAll;

  private final Set<SocketLink> links = new HashSet<>();
  private final List<Channel> ports = new CopyOnWriteArrayList<>();
  private final Future<?> sweeps;
  private int cutOffsSinceSweep;
  private int sweepsWithOtherSet;
  private boolean closed;

  /** The loop must be one of {@link #newLoops} or {@link #newNativeLoops}. */
  public Transport(EventLoop loop, Credentials credentials) {
    this(loop, credentials, MemoryBudget.unlimited());
  }

  /** For a node, whose links draw on its budget. */
  public Transport(EventLoop loop, Credentials credentials, MemoryBudget memory) {
    this(loop, credentials, Bounds.STANDARD, memory);
  }

  Transport(EventLoop loop, Credentials credentials, Bounds bounds, MemoryBudget memory) {
    this(loop, credentials, bounds, memory, new Quota(bounds.clients()), new ClientMemory(memory));
  }

  private Transport(
      EventLoop loop,
      Credentials credentials,
      Bounds bounds,
      MemoryBudget memory,
      Quota clients,
      ClientMemory clientMemory) {
    this.loop = loop;
    this.credentials = credentials;
    this.bounds = bounds;
    strangers = new HandshakePlaces<>(bounds.strangers());
    this.clients = clients;
    this.clientMemory = clientMemory;
    this.memory = memory;
    clientsFrames = new UnfinishedFrames(memory, MemoryBudget.Use.CLIENTS_FRAMES);
    peersFrames = new UnfinishedFrames(memory, MemoryBudget.Use.PEERS_FRAMES);
    sweeps =
        loop.scheduleWithFixedDelay(
            this::sweep, bounds.sweepMs(), bounds.sweepMs(), TimeUnit.MILLISECONDS);
  }

  /** A transport on another loop, which keeps to this one's bounds together with it. */
  Transport sibling(EventLoop other) {
    return new Transport(other, credentials, bounds, memory, clients, clientMemory);
  }

  /** Event loops on daemon threads, which the caller shuts down. */
  public static EventLoopGroup newLoops(int threads, String name) {
    return newLoops(threads, name, NioIoHandler.newFactory());
  }

  /**
   * Likewise, but on Linux's epoll directly where Netty's library for it loads. Only on these does
   * input wait for {@link Link#read}. Clients don't use them, as Java 24 and later warn of native
   * code that no flag has allowed.
   */
  public static EventLoopGroup newNativeLoops(int threads, String name) {
    return NativeSockets.available()
        ? newLoops(threads, name, NativeSockets.handlers())
        : newLoops(threads, name);
  }

  private static EventLoopGroup newLoops(int threads, String name, IoHandlerFactory handlers) {
    return new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory(name, true), handlers);
  }

  /** For the {@link Denials} of a node. It is asked on the loop's thread. */
  public void nameCluster(LongSupplier clusterId) {
    this.clusterId = clusterId;
  }

  boolean onNio() {
    return ((IoEventLoop) loop).isIoType(NioIoHandler.class);
  }

  @Override
  public Link dial(String address, Link.Listener listener) {
    return dialSocket(address, listener);
  }

  @Override
  public Link dialFor(Role client, String address, Link.Listener listener) {
    SocketLink link = dialSocket(address, listener);
    link.actFor(client);
    return link;
  }

  @Override
  public Link dialBulk(String address, Link.Listener listener) {
    return dialBulkSocket(address, listener);
  }

  SocketLink dialBulkSocket(String address, Link.Listener listener) {
    SocketLink link = dialSocket(address, listener);
    link.announceBulk();
    return link;
  }

  private SocketLink dialSocket(String address, Link.Listener listener) {
    SocketLink link = new SocketLink(this, listener, address, null);
    links.add(link);
    try {
      String host = Addresses.parse(address).getHostString();
      boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
      (numeric ? loop : LOOKUPS).execute(() -> lookUpAndConnect(link, address));
    } catch (IllegalArgumentException e) {
      link.end(String.valueOf(e.getMessage()));
    }
    if (closed) {
      link.close();
    }
    return link;
  }

  private void lookUpAndConnect(SocketLink link, String address) {
    try {
      List<InetSocketAddress> targets = resolver.resolve(address);
      post(() -> connect(link, targets, FIRST_CONNECT_MS));
    } catch (UnknownHostException e) {
      post(() -> link.end("unknown host " + e.getMessage()));
    }
  }

  /** For a step of another thread, which may come after the transport and its loop have ended. */
  void post(Runnable step) {
    post(loop, step);
  }

  /** Likewise, but the step waits until something else wakes the loop. */
  void postLazily(Runnable step) {
    post(((SingleThreadEventLoop) loop)::lazyExecute, step);
  }

  private static void post(Executor loop, Runnable step) {
    try {
      loop.execute(step);
    } catch (RejectedExecutionException e) {
      LOG.debug("A link was still in use when its loop ended", e);
    }
  }

  /**
   * Tries each in turn, as a node listens on only one of its name's addresses. One that is silent
   * goes to the back, and the next is given longer.
   */
  private void connect(SocketLink link, List<InetSocketAddress> targets, int patienceMs) {
    if (!links.contains(link)) {
      return;
    }
    List<InetSocketAddress> rest = new ArrayList<>(targets.subList(1, targets.size()));
    new Bootstrap()
        .group(loop)
        .channelFactory(() -> onNio() ? new NioSocketChannel() : NativeSockets.newSocket())
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, rest.isEmpty() ? 0 : patienceMs)
        .handler(initializer(link::attach))
        .connect(targets.get(0))
        .addListener(
            connected -> {
              if (connected.cause() instanceof ConnectTimeoutException) {
                rest.add(targets.get(0));
                post(() -> connect(link, rest, patienceMs + FIRST_CONNECT_MS));
              } else if (!connected.isSuccess()) {
                // A socket that can't even be made is reported on another thread.
                String reason = String.valueOf(connected.cause().getMessage());
                post(
                    rest.isEmpty()
                        ? () -> link.end(reason)
                        : () -> connect(link, rest, patienceMs));
              }
            });
  }

  /**
   * Accepts links until closed, and returns the address that it is bound to. The listener gets no
   * frame or end of a link before its handshake is over. This blocks, so the loop's thread may not
   * call it.
   *
   * @throws IllegalArgumentException if the address is beyond loopback and there are no credentials
   */
  public InetSocketAddress listen(InetSocketAddress address, Link.Listener listener)
      throws IOException {
    credentials.checkMayListenOn(address);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(() -> onNio() ? new NioServerSocketChannel() : NativeSockets.newPort())
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(initializer(socket -> accept(socket, listener)))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on %s: %s"
              .formatted(NetUtil.toSocketAddressString(address), bound.cause().getMessage()),
          bound.cause());
    }
    ports.add(bound.channel());
    return (InetSocketAddress) bound.channel().localAddress();
  }

  private void accept(SocketChannel socket, Link.Listener listener) {
    InetSocketAddress caller = socket.remoteAddress();
    SocketLink link =
        new SocketLink(this, listener, NetUtil.toSocketAddressString(caller), caller.getAddress());
    links.add(link);
    link.attach(socket);
  }

  private static ChannelInitializer<SocketChannel> initializer(Consumer<SocketChannel> action) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel socket) {
        action.accept(socket);
      }
    };
  }

  /**
   * Stops listening and closes every link. Another thread waits for that, so that it may then shut
   * the loop down with no socket half accepted.
   */
  @Override
  public void close() {
    if (loop.inEventLoop()) {
      closed = true;
      sweeps.cancel(false);
      ports.forEach(Channel::close);
      List.copyOf(links).forEach(Link::close);
    } else if (!loop.isShuttingDown()) {
      loop.submit(this::close).awaitUninterruptibly();
    }
  }

  void forget(SocketLink link) {
    links.remove(link);
  }

  /** Takes over a link from a sibling. Returns false if it is closed. */
  boolean adopt(SocketLink link) {
    links.add(link);
    return !closed;
  }

  /** Logs the first of each sweep and counts the rest, so that nobody can flood the log. */
  void noteCutOff(String address, String reason) {
    if (cutOffsSinceSweep++ == 0) {
      LOG.warn("Closed the link with {}: {}", address, reason);
    }
  }

  private void sweep() {
    // A short command has ended by now, and would never win back the time.
    NativeXxh3.loadInBackground();
    if (cutOffsSinceSweep > 1) {
      LOG.warn("Closed {} more links for what their other ends did", cutOffsSinceSweep - 1);
    }
    cutOffsSinceSweep = 0;
    clientsFrames.sweep();
    peersFrames.sweep();
    if (credentials.secured()) {
      followCredentials();
    }
  }

  /** Ends outdated links a few at a time, so that their successors cause no storm of handshakes. */
  private void followCredentials() {
    links.stream()
        .filter(SocketLink::isOutdated)
        .limit(1 + links.size() / SWEEPS_TO_RENEW_LINKS)
        .toList()
        .forEach(link -> link.end("its credentials have been replaced"));
    List<SocketLink> behind = links.stream().filter(SocketLink::isOfOtherSet).toList();
    sweepsWithOtherSet = behind.isEmpty() ? 0 : sweepsWithOtherSet + 1;
    if (sweepsWithOtherSet % SWEEPS_BETWEEN_REMINDERS == SWEEPS_BETWEEN_REMINDERS - 1) {
      LOG.warn(
          "Links that use the other set of credentials: {}, such as the {} {}",
          behind.size(),
          behind.get(0).role(),
          behind.get(0));
    }
  }
}
