package org.evbuf.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evbuf.protocol.Boot;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeSnapshot;
import org.evbuf.protocol.net.IoThreads;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.MemoryBudget;
import org.evbuf.protocol.net.Transport;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.server.config.DumpReceipt;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.core.CallGate;
import org.evbuf.server.core.FrameChecker;
import org.evbuf.server.core.NodeCore;
import org.evbuf.server.peer.Markers;
import org.evbuf.server.store.OverfilledDiskException;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.support.ByteLimits;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running node: a {@link NodeCore} on an event loop, with real sockets, a real file and a real
 * clock. Any thread may call it. Its own threads are daemons, so a process should {@link #await}.
 *
 * <p>Stopping is the same as crashing, whether by {@link #close}, a failed write, a lost thread or
 * a bug: the core gets no further input, and the next start recovers from the disk. If its file was
 * deleted, it keeps that open until {@link #close}, since closing it destroys the contents.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Turns report their failures through stop().
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private static final MachineShare SHARE = MachineShare.ofThisProcess();
  private static final int IO_THREADS = SHARE.ioThreads();

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final NodeOptions options;
  private final EventLoopGroup loops = Transport.newNativeLoops(1 + IO_THREADS, "evbuf-node");
  private final SingleThreadEventLoop loop = (SingleThreadEventLoop) loops.next();
  private final MemoryBudget memory = new MemoryBudget(ByteLimits.DEFAULT.budgetBytes());
  private final Transport transport;
  private final IoThreads ioThreads;
  private final FileDisk disk;
  private final LongSupplier clockMs = steadyClock();
  private final KernelProcessors processors = new KernelProcessors(Path.of("/"), clockMs);
  private final LinkedInstallation installation = new LinkedInstallation();
  private final AtomicBoolean stopping = new AtomicBoolean();
  private final CountDownLatch stopDue = new CountDownLatch(1);
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final CountDownLatch closeCalled = new CountDownLatch(1);
  private volatile boolean serving;
  private volatile @Nullable Throwable failure;
  private volatile @Nullable NodeCore core;
  private volatile Markers markers = Markers.NONE;
  private final Runnable turn = this::turn;
  private final Runnable turnSoon = this::turnSoon;
  private final TurnPacer pacer = new TurnPacer();
  private boolean turnIsDue;
  private long turnEndCpuNs;
  private @Nullable Future<?> wake;
  private long wakeMs = Long.MAX_VALUE;

  private Node(NodeOptions options, DataFile file) {
    this.options = options;
    transport = new Transport(loop, options.credentials(), memory);
    ioThreads =
        new IoThreads(
            transport,
            Stream.generate(loops::next).limit(IO_THREADS).toList(),
            () -> CallGate.before(new FrameChecker()));
    disk = new FileDisk(file, callback -> loop.execute(() -> input(callback)), this::stop);
  }

  /**
   * Returns once the node has recovered its data and is listening.
   *
   * @throws IllegalArgumentException if a setting is wrong
   * @throws IOException if the folder, its data or the port can't be used
   */
  public static Node start(NodeOptions options) throws IOException {
    return start(options, Wiring.DIRECT);
  }

  /** As {@link #start(NodeOptions)}, with the caller's code between the node and the world. */
  public static Node start(NodeOptions options, Wiring wiring) throws IOException {
    return start(options, wiring, () -> false);
  }

  /** While {@code warming} holds, the node reports so and is handed no groups. */
  public static Node start(NodeOptions options, Wiring wiring, BooleanSupplier warming)
      throws IOException {
    NodeOptions checked = options.checked();
    long capacityBytes = checked.capacityBytes();
    if (capacityBytes != NodeOptions.AS_ON_DISK && capacityBytes < StoreSizes.MIN_CAPACITY_BYTES) {
      throw new IllegalArgumentException(
          "capacity must be at least %d MiB, not %,d bytes"
              .formatted(StoreSizes.MIN_CAPACITY_BYTES >> 20, capacityBytes));
    }
    Node node = new Node(checked, wiring.open(checked.dataFolder(), capacityBytes));
    node.startKeeper();
    try {
      node.recover(wiring, warming);
      node.transport.nameCluster(() -> node.core().map().clusterId());
      node.transport.listen(
          checked.listenAddress(), wiring.listener(node.new Guard(new CallGate(node.core()))));
    } catch (IOException | RuntimeException e) {
      node.close();
      if (e.getCause() instanceof OverfilledDiskException overfilled) {
        LOG.warn(
            "The data in {} has used up its reserves, and gets {} MiB more",
            checked.dataFolder(),
            overfilled.shortBytes() >> 20);
        DataFolder.enlarge(checked.dataFolder(), overfilled.shortBytes());
        return start(options, wiring, warming);
      }
      // A node that has stopped can't listen, which says nothing of its port.
      node.throwIfFailed();
      throw e;
    }
    node.loop.execute(node::turnSoon);
    node.serving = true;
    LOG.info("Serving {} at {}", checked.dataFolder(), checked.advertise());
    return node;
  }

  private void recover(Wiring wiring, BooleanSupplier warming) throws IOException {
    Link.Dialer dialer = new GuardedDialer(wiring.dialer(transport), wiring.dialer(ioThreads));
    Link.Deputy deputy =
        (role, address, listener) -> transport.dialFor(role, address, new Guard(listener));
    markers = wiring.markers(options.dataFolder());
    DumpReceipt dumped = DumpReceiptFile.take(options.dataFolder());
    Runnable recovery =
        () -> {
          NodeSettings settings =
              new NodeSettings(
                  options.advertise(),
                  options.zone(),
                  options.seeds(),
                  JvmFlags.indexBytes(Runtime.getRuntime().maxMemory()),
                  StoreSizes.of(disk).withRing(SHARE.ringBytes(disk.sizeBytes())),
                  ByteLimits.DEFAULT,
                  warming,
                  processors,
                  dumped,
                  options.nextOnServer(),
                  bootClock(options.advertise()),
                  installation,
                  options.credentials());
          // Clients see ids that it draws, and those must not give a fingerprint's key away.
          SecureRandom random = new SecureRandom();
          core = new NodeCore(settings, memory, disk, markers, dialer, deputy, clockMs, random);
          turnEndCpuNs = THREADS.getCurrentThreadCpuTime();
        };
    try {
      CompletableFuture.runAsync(recovery, loop).join();
    } catch (CompletionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new IOException(
          "cannot use the data in " + options.dataFolder() + ": " + describe(cause), cause);
    }
  }

  /** The wall time at the start plus the time since, so that setting the clock moves no timer. */
  private static LongSupplier steadyClock() {
    long startMs = System.currentTimeMillis();
    long startNs = System.nanoTime();
    return () -> startMs + (System.nanoTime() - startNs) / 1_000_000;
  }

  /**
   * Clones of a running machine share its boot's id but not its clock, so each node has its own.
   */
  private static Supplier<Boot> bootClock(String address) {
    try {
      String text = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
      long id = UUID.nameUUIDFromBytes((text + address).getBytes(UTF_8)).getLeastSignificantBits();
      return () -> new Boot(id, System.nanoTime() / 1_000_000);
    } catch (IOException notLinux) {
      return () -> Boot.UNKNOWN;
    }
  }

  /** Where others reach it. */
  public String address() {
    return options.advertise();
  }

  /** Waits for the event loop. Throws {@link IllegalStateException} once the node has stopped. */
  public NodeReport report() {
    return ask(NodeCore::report);
  }

  /** Whether a client that has puts to send is connected. */
  public boolean hasReadouts() {
    return ask(NodeCore::hasReadouts);
  }

  /** All that its metrics and its log need, on the same terms as {@link #report}. */
  public NodeSnapshot snapshot() {
    return ask(NodeCore::snapshot);
  }

  /** Its cached map, on the same terms as {@link #report}. */
  public ClusterMap map() {
    return ask(NodeCore::map);
  }

  /** Why it stopped by itself, if it did. */
  public Optional<Throwable> failure() {
    return Optional.ofNullable(failure);
  }

  /**
   * Waits until the node has stopped.
   *
   * @throws IOException if it stopped by itself, after a failed write or a bug
   */
  public void await() throws InterruptedException, IOException {
    stopped.await();
    throwIfFailed();
  }

  /** Whether it has stopped since its file was deleted, and so holds the only way to that. */
  public boolean keepsDeletedFile() {
    return failure instanceof DeletedDataException;
  }

  /** Whether an operator has had it stop, so as to be started with another release. */
  public boolean restarting() {
    return installation.restarting();
  }

  private void throwIfFailed() throws IOException {
    Throwable cause = failure;
    if (cause != null) {
      throw new IOException("the node stopped: " + describe(cause), cause);
    }
  }

  /** Stops the node, and returns once its port and folder are free or the caller is interrupted. */
  @Override
  public void close() {
    stop(null);
    closeCalled.countDown();
    try {
      stopped.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> T ask(Function<NodeCore, T> question) {
    try {
      if (!stopping.get()) {
        return loop.inEventLoop()
            ? question.apply(core())
            : CompletableFuture.supplyAsync(() -> question.apply(core()), loop).join();
      }
    } catch (RejectedExecutionException e) {
      stop(e);
    } catch (CompletionException e) {
      stop(e.getCause());
    }
    throw new IllegalStateException("the node at " + address() + " has stopped", failure);
  }

  private void input(Runnable step) {
    turnSoon();
    runOrStop(step);
  }

  /**
   * The loop polls its sockets, runs its tasks, and only then the turn, which so sees all input.
   */
  private void turnSoon() {
    if (!turnIsDue && !stopping.get()) {
      turnIsDue = true;
      loop.executeAfterEventLoopIteration(turn);
    }
  }

  private void turn() {
    pacer.onTurn(System.nanoTime());
    core().onReportedThrough(ioThreads.reportedThroughMs());
    runOrStop(() -> core().turn());
    ioThreads.endTurn(clockMs.getAsLong());
    if (installation.restarting()) {
      stop(null);
    }
    turnIsDue = false;
    long cpuNs = THREADS.getCurrentThreadCpuTime();
    core().recordTurn(TimeUnit.NANOSECONDS.toMillis(cpuNs - turnEndCpuNs));
    turnEndCpuNs = cpuNs;
    long dueMs = core().dueMs();
    long dueInMs = dueMs - clockMs.getAsLong();
    // A loop with a core to itself has nobody to save time for.
    if (IO_THREADS == 0) {
      // On the loop's own thread, since only a loop that doesn't poll is not woken by a packet.
      LockSupport.parkNanos(pacer.pauseNs(System.nanoTime(), dueInMs, core().putMs()));
    }
    if (dueMs <= clockMs.getAsLong()) {
      loop.execute(turnSoon);
    } else {
      wakeAt(dueMs);
    }
  }

  private void wakeAt(long dueMs) {
    if (dueMs == wakeMs) {
      return;
    }
    if (wake != null) {
      wake.cancel(false);
    }
    wakeMs = dueMs;
    wake =
        loop.schedule(
            () -> input(() -> wakeMs = Long.MAX_VALUE),
            dueMs - clockMs.getAsLong(),
            TimeUnit.MILLISECONDS);
  }

  private void runOrStop(Runnable step) {
    try {
      if (!stopping.get()) {
        step.run();
      }
    } catch (Throwable bug) {
      stop(bug);
    }
  }

  private void stop(@Nullable Throwable cause) {
    if (!stopping.compareAndSet(false, true)) {
      return;
    }
    failure = cause;
    try {
      if (cause != null) {
        LOG.error("The node at {} stops, and acknowledges nothing more", address(), cause);
      }
    } finally {
      stopDue.countDown();
    }
  }

  /**
   * Stopping waits for the loop and the disk, and so takes a thread of its own. That is started
   * now, since the reason to stop may be that no thread can be started.
   */
  private void startKeeper() {
    Thread keeper = new Thread(this::keep, "evbuf-keeper");
    keeper.setDaemon(true);
    keeper.start();
  }

  private void keep() {
    try (disk;
        processors) {
      while (!stopDue.await(1, TimeUnit.SECONDS)) {
        for (EventExecutor each : loops) {
          if (each.isShuttingDown()) {
            stop(new IllegalStateException("an event loop has ended"));
          }
        }
        if (serving) {
          disk.checkInPlace();
        }
      }
      transport.close();
      ioThreads.close();
      // Not by the future that this returns, which is completed on a new thread.
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
      loops.awaitTermination(FileDisk.CLOSE_WAIT_S, TimeUnit.SECONDS);
      if (keepsDeletedFile()) {
        closeCalled.await();
      }
      markers.release();
    } catch (IOException | InterruptedException e) {
      stop(e);
      LOG.warn("Closing {} failed", options.dataFolder(), e);
    } finally {
      stopped.countDown();
    }
  }

  private NodeCore core() {
    return Objects.requireNonNull(core);
  }

  private static String describe(Throwable cause) {
    return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }

  private final class GuardedDialer implements Link.Dialer {
    private final Link.Dialer plain;
    private final Link.Dialer bulk;

    GuardedDialer(Link.Dialer plain, Link.Dialer bulk) {
      this.plain = plain;
      this.bulk = bulk;
    }

    @Override
    public Link dial(String address, Link.Listener listener) {
      return plain.dial(address, new Guard(listener));
    }

    @Override
    public Link dialBulk(String address, Link.Listener listener) {
      return bulk.dial(address, new Guard(listener));
    }
  }

  /** Turns what happens on links into inputs. */
  private final class Guard implements Link.Listener {
    private final Link.Listener inner;

    Guard(Link.Listener inner) {
      this.inner = inner;
    }

    @Override
    public void onReadable(Link link) {
      input(() -> inner.onReadable(link));
    }

    @Override
    public void onFrame(Link link, ByteBuf frame) {
      if (stopping.get()) {
        return;
      }
      turnSoon();
      try {
        inner.onFrame(link, frame);
      } catch (MalformedException sendersFault) {
        throw sendersFault;
      } catch (Throwable bug) {
        stop(bug);
      }
    }

    @Override
    public void onFrameProgress(Link link) {
      input(() -> inner.onFrameProgress(link));
    }

    @Override
    public void onClosed(Link link, Link.Ending ending, String reason) {
      input(() -> inner.onClosed(link, ending, reason));
    }
  }
}
