package org.evbuf.bench.farm;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.evbuf.client.EvbufClient;

/**
 * This machine's paths to the nodes. Each is proved with a real handshake and call, and then kept
 * in use, as some networks forget a pair of machines that has been silent for half a minute.
 */
final class NodePaths implements AutoCloseable {
  private static final int AT_ONCE = 32;
  private static final long WARM_EVERY_MS = 15_000;
  private static final long RETRY_MS = 200;

  private final Farm farm;
  private final EvbufClient client;
  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(AT_ONCE, new DefaultThreadFactory("farm-path", true));

  NodePaths(Farm farm) throws IOException {
    this.farm = farm;
    client = EvbufClient.connect(farm.operator());
  }

  /**
   * Returns the nodes that don't answer, even once the rush of all machines' handshakes is over.
   */
  List<Integer> open(List<Integer> nodes) throws InterruptedException {
    List<Integer> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled);
    return unreached(unreached(shuffled, Duration.ZERO), farm.patience().dividedBy(3));
  }

  private List<Integer> unreached(List<Integer> nodes, Duration patience)
      throws InterruptedException {
    Instant giveUp = Instant.now().plus(patience);
    Set<Integer> reached = ConcurrentHashMap.newKeySet();
    threads.invokeAll(
        nodes.stream()
            .<Callable<Boolean>>map(
                node -> () -> reach(farm.hosts().get(node), giveUp) && reached.add(node))
            .toList());
    return nodes.stream().filter(node -> !reached.contains(node)).sorted().toList();
  }

  private boolean reach(String address, Instant giveUp) throws InterruptedException {
    while (true) {
      try {
        client.admin().clockMs(address).get();
        long firstMs = ThreadLocalRandom.current().nextLong(WARM_EVERY_MS);
        var unused =
            threads.scheduleAtFixedRate(
                () -> keepWarm(address), firstMs, WARM_EVERY_MS, TimeUnit.MILLISECONDS);
        return true;
      } catch (ExecutionException e) {
        if (Instant.now().isAfter(giveUp)) {
          return false;
        }
        Thread.sleep(RETRY_MS);
      }
    }
  }

  private void keepWarm(String address) {
    var unused = client.admin().clockMs(address);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    client.close();
  }
}
