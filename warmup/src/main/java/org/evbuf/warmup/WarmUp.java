package org.evbuf.warmup;

import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import javax.management.JMException;
import org.evbuf.gateway.Gateway;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.HeapPacer;
import org.evbuf.server.node.JvmFlags;
import org.evbuf.server.node.MachineShare;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.node.Wiring;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile a server's code before real data needs it. It runs a synthetic load through a
 * temporary cluster in this process, by the public client and real sockets, until the compiler has
 * nearly nothing left to do. It is the least urgent work of all, so it ends as soon as the server
 * has any real work, which then compiles the rest.
 *
 * <p>A failure costs only speed, so it is logged and the server goes on.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration STEP = Duration.ofMillis(500);

  /** How often in a step it looks for real work. */
  private static final int CHECKS_PER_STEP = 5;

  private static final int STEP_OF_RESTART = 3;

  /** The compiler's time is booked when a method is done, which can take over a second. */
  private static final int QUIET_STEPS = 6;

  private static final int QUIET_PERCENT = 20;

  /** With fewer, as during the failover, the compiler may be idle only for lack of calls. */
  private static final int MIN_STEP_EVENTS = 50;

  /**
   * Only the collector frees the temporary nodes' buffers. A concurrent cycle takes young objects
   * for live, so it takes two to promote their last garbage, and a third to find it.
   */
  private static final int COLLECTIONS = 3;

  /** More than idle workers and health checks send to a gateway. */
  private static final long REAL_LOAD_BYTES = 1 << 20;

  /** Readouts that were waiting for a restarted node have reached it within this time. */
  private static final Duration REDIAL = Duration.ofSeconds(3);

  private final Duration limit;
  private final Duration delay;

  private final CountDownLatch done;

  /** Only the warm-up's own thread uses it. */
  private boolean gaveWay;

  /** It first waits for real work for the {@code delay}. A limit of zero means no warm-up. */
  WarmUp(Duration limit, Duration delay) {
    this.limit = limit;
    this.delay = delay;
    done = new CountDownLatch(limit.isZero() ? 0 : 1);
  }

  /**
   * Starts a process's node, and then warms it up in the background for as long as its {@link
   * JvmFlags} allow. The node follows its groups at once, but asks not to be made their owner, and
   * says that it isn't ready, until that has ended.
   */
  public static Node startNode(NodeOptions options, Wiring wiring) throws IOException {
    return new OfNodes(List.of(options)).start(options, wiring);
  }

  /** Likewise for all the nodes of a process. It begins when the last has started. */
  public static final class OfNodes {
    private final int count;
    private final WarmUp warmUp;
    private final List<BooleanSupplier> worked = new ArrayList<>();

    public OfNodes(List<NodeOptions> nodes) {
      count = nodes.size();
      boolean restarts =
          nodes.stream().anyMatch(node -> Files.exists(DataFolder.fileIn(node.dataFolder())));
      warmUp = new WarmUp(allowedTime(), restarts ? REDIAL : Duration.ZERO);
    }

    /** Several threads may call it at once. */
    public Node start(NodeOptions options, Wiring wiring) throws IOException {
      Node node = Node.start(options, wiring, warmUp::running);
      onStarted(node, options.credentials());
      return node;
    }

    private synchronized void onStarted(Node node, Credentials credentials) {
      worked.add(hasWorked(node));
      if (worked.size() == count) {
        HeapPacer.start();
        warmUp.start(
            credentials,
            3,
            sparing("org/evbuf/client", ClientLoad::new),
            () -> worked.stream().anyMatch(BooleanSupplier::getAsBoolean));
      }
    }
  }

  /**
   * Whether the node has had real work since this call. Readouts that wait for its groups to elect
   * owners count, as their handshakes and those elections need the processor.
   */
  static BooleanSupplier hasWorked(Node node) {
    NodeWork atStart = NodeWork.of(node.report());
    return () -> node.hasReadouts() || !NodeWork.of(node.report()).equals(atStart);
  }

  /** Returns once a process's gateway, which serves meanwhile, is warm. */
  public static void awaitGateway(Gateway gateway, Credentials credentials)
      throws InterruptedException {
    WarmUp warmUp = new WarmUp(allowedTime(), Duration.ZERO);
    warmUp.start(
        credentials,
        1,
        sparing("org/evbuf/server", GatewayLoad::new),
        () -> gateway.receivedBytes() >= REAL_LOAD_BYTES);
    warmUp.await();
  }

  /** The compiler's time is short, so it gets none for a package that only the warm-up runs. */
  private static Load.Starter sparing(String unused, Load.Starter starter) {
    return cluster -> {
      try {
        OptimisingCompiler.exclude(unused, "org/evbuf/warmup");
      } catch (JMException e) {
        throw new IOException("the JVM takes no directives for its compilers", e);
      }
      return starter.start(cluster);
    };
  }

  private static Duration allowedTime() {
    return Duration.ofSeconds(Integer.getInteger(JvmFlags.WARM_UP_S, 0));
  }

  boolean running() {
    return done.getCount() > 0;
  }

  void await() throws InterruptedException {
    done.await();
  }

  void start(Credentials like, int nodes, Load.Starter starter, BooleanSupplier realWork) {
    if (running()) {
      Thread thread =
          new Thread(() -> run(() -> rehearse(like, nodes, starter, realWork)), "evbuf-warmup");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void run(Callable<Long> rehearsal) {
    LOG.info("Warming up");
    long startNs = System.nanoTime();
    try {
      long events = MutedThreads.call(rehearsal);
      long tookS = (System.nanoTime() - startNs) / 1_000_000_000;
      if (gaveWay) {
        LOG.info("The warm-up gave way to real work after {} s", tookS);
        return;
      }
      if (OptimisingCompiler.shouldStop(MachineShare.coresOfProcess(), events)) {
        OptimisingCompiler.stop();
      }
      for (int i = 0; i < COLLECTIONS; i++) {
        System.gc();
      }
      LOG.info("Warmed up in {} s, on {} events", tookS, events);
    } catch (ExecutionException | InterruptedException e) {
      LOG.warn("The warm-up failed, so the first seconds under load will be slow", e.getCause());
    } catch (IOException | JMException e) {
      LOG.warn("The optimising compiler could not be stopped, and may delay puts in a burst", e);
    } finally {
      done.countDown();
    }
  }

  /** Returns how many events went all the way through. */
  private long rehearse(Credentials like, int nodes, Load.Starter starter, BooleanSupplier realWork)
      throws IOException, InterruptedException {
    Thread.sleep(delay.toMillis());
    BooleanSupplier recordingIsOver = overAfterLimit(realWork);
    if (!recordingIsOver.getAsBoolean()) {
      ClassRecord.makeIfMissing(recordingIsOver);
    }
    BooleanSupplier over = overAfterLimit(realWork);
    if (over.getAsBoolean()) {
      return 0;
    }
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      if (!cluster.form(nodes, like, over)) {
        return 0;
      }
      try (Load load = starter.start(cluster)) {
        // The compiler's total after each of the latest steps in which events got through.
        Deque<Long> compiledMs = new ArrayDeque<>();
        for (int step = 0; !isQuiet(compiledMs) && !over.getAsBoolean(); step++) {
          if (step == STEP_OF_RESTART && nodes > 1) {
            cluster.restartOne();
          }
          long finished = load.finished();
          for (int i = 0; i < CHECKS_PER_STEP && !over.getAsBoolean(); i++) {
            load.run(STEP.dividedBy(CHECKS_PER_STEP));
          }
          cluster.checkRunning();
          if (load.finished() - finished < MIN_STEP_EVENTS) {
            compiledMs.clear();
          } else if (compiledMs.size() > QUIET_STEPS) {
            compiledMs.removeFirst();
          }
          compiledMs.addLast(compiler.getTotalCompilationTime());
        }
        return load.finished();
      }
    }
  }

  private BooleanSupplier overAfterLimit(BooleanSupplier realWork) {
    Deadline deadline = Deadline.after(limit);
    return () -> {
      gaveWay = gaveWay || realWork.getAsBoolean();
      return gaveWay || deadline.passed();
    };
  }

  private static boolean isQuiet(Deque<Long> compiledMs) {
    return compiledMs.size() > QUIET_STEPS
        && 100 * (compiledMs.getLast() - compiledMs.getFirst())
            < QUIET_PERCENT * QUIET_STEPS * STEP.toMillis();
  }
}
