package org.evbuf.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.evbuf.client.core.ClientCore;
import org.evbuf.client.core.PutWatch;
import org.evbuf.client.core.routing.MapCache;
import org.evbuf.client.core.rpc.Loop;
import org.evbuf.protocol.net.Transport;

/** Daemon threads that many clients in one process share, along with one copy of the map. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's schedule and shutdown return futures.
public final class ClientThreads implements AutoCloseable {
  static final String NAME = "evbuf-client";

  private static final int SHUTDOWN_MS = 1_000;

  private final EventLoopGroup loops;
  private final MapCache maps = new MapCache();
  private final Map<Transport, EvbufClient> clients = new ConcurrentHashMap<>();

  public ClientThreads(int threads) {
    if (threads < 1) {
      throw new IllegalArgumentException("clients need a thread or more, not " + threads);
    }
    loops = Transport.newLoops(threads, NAME);
  }

  static EvbufClient connectAlone(ClientOptions options) {
    ClientThreads own = new ClientThreads(1);
    return own.connect(options, own::stop);
  }

  /** Returns at once, with a client that runs on one of these threads. */
  public EvbufClient connect(ClientOptions options) {
    return connect(options, () -> {});
  }

  private EvbufClient connect(ClientOptions options, Runnable afterClose) {
    EventLoop loop = loops.next();
    Transport transport = new Transport(loop, options.credentials());
    Runnable release =
        () -> {
          ExitHook.awaitCallbacks();
          Optional.ofNullable(clients.remove(transport)).ifPresent(ExitHook::remove);
          transport.close();
          afterClose.run();
        };
    ClientCore client =
        new ClientCore(
            options.name().isEmpty() ? options.withName(hostAndProcess()) : options,
            new NettyLoop(loop),
            transport,
            new SplittableRandom(),
            maps,
            reported -> awaitBriefly(loop, reported),
            release,
            new PutWatch(ExitHook::beforePut, ExitHook::afterPut));
    clients.put(transport, client);
    ExitHook.add(client, client::hasPuts, client::flushRefusals, options.deadline());
    return client;
  }

  /** Completes once one of the threads has ended, by a close or by an error. */
  public CompletableFuture<Void> anyEnded() {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    loops.forEach(loop -> loop.terminationFuture().addListener(done -> ended.complete(null)));
    return ended;
  }

  /** Closes the clients that are still open, and lets the threads end. */
  @Override
  public void close() {
    clients.values().forEach(EvbufClient::close);
    stop();
  }

  /** The JDK gives the host's name only after a look-up, which may block or fail. */
  private static String hostAndProcess() {
    long pid = ProcessHandle.current().pid();
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip() + ":" + pid;
    } catch (IOException notLinux) {
      return "process:" + pid;
    }
  }

  /** A client's own thread can't wait for itself. */
  private static void awaitBriefly(EventLoop loop, CompletableFuture<?> work) {
    if (!work.isDone() && !loop.inEventLoop()) {
      work.copy().completeOnTimeout(null, SHUTDOWN_MS, TimeUnit.MILLISECONDS).join();
    }
  }

  private void stop() {
    loops.shutdownGracefully(0, SHUTDOWN_MS, TimeUnit.MILLISECONDS);
  }

  record NettyLoop(EventLoop loop) implements Loop {
    @Override
    public long nowMs() {
      return Math.floorDiv(System.nanoTime(), 1_000_000L);
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      loop.schedule(task, delayMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public long timeOfDayMs() {
      return System.currentTimeMillis();
    }
  }
}
