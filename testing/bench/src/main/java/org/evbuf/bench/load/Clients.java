package org.evbuf.bench.load;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.evbuf.client.Admin;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.ClientThreads;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.net.Credentials;

/** One share's clients. They outlive the warm-up, so the run starts on open connections. */
public final class Clients implements AutoCloseable {
  /** How long the client library retries a call. */
  public static final Duration DEADLINE = Duration.ofSeconds(5);

  private static final long MIN_QUEUE_BYTES = 64 << 20;
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** On a small machine that only makes load, one thread would be the limit. */
  private static final int THREADS = Math.max(Math.min(2, CORES), CORES / 4);

  // Apart, so that checking a backlog's bytes never delays the answer to a put.
  private final ClientThreads readoutThreads = new ClientThreads(THREADS);
  private final ClientThreads otherThreads = new ClientThreads(THREADS);
  private final ClientOptions options;
  private final Map<String, Client> byName = new HashMap<>();
  private final List<Client> spare = new ArrayList<>();
  private final EvbufClient operator;
  private double growth = 1;

  /** Only a readout has a queue. */
  private record Client(EvbufClient client, long queueBytes) {}

  public Clients(ClientOptions options) {
    this.options = options.withDeadline(DEADLINE);
    operator = EvbufClient.connect(this.options);
  }

  /** The credentials are the operator's file, or empty. */
  public static ClientOptions optionsFor(List<String> addresses, String credentials)
      throws IOException {
    ClientOptions options = ClientOptions.of(addresses);
    return credentials.isEmpty()
        ? options
        : options.withCredentials(Credentials.load(Path.of(credentials)));
  }

  public Admin admin() {
    return operator.admin();
  }

  /**
   * A readout of the run at this place in the workload. Its queue refuses puts only long after it
   * has outgrown its memory, which keeps an overload from exhausting the heap.
   */
  synchronized EvbufClient readout(int place, int readout, long memoryBytes) {
    long queueBytes = MIN_QUEUE_BYTES + (long) (2 * growth * memoryBytes);
    return take(
        "readout " + place + " " + readout,
        MIN_QUEUE_BYTES + 2 * memoryBytes,
        () -> new Client(readoutThreads.connect(options.withQueueBytes(queueBytes)), queueBytes));
  }

  /** A worker, an archiver or a scanner. */
  synchronized EvbufClient named(String role, int number) {
    return take(role + " " + number, 0, () -> new Client(otherThreads.connect(options), 0));
  }

  private EvbufClient take(String name, long queueBytes, Supplier<Client> fresh) {
    return byName.computeIfAbsent(
            name,
            unused -> {
              Client taken =
                  spare.stream()
                      .filter(each -> each.queueBytes >= queueBytes)
                      .filter(each -> (each.queueBytes == 0) == (queueBytes == 0))
                      .min(Comparator.comparingLong(Client::queueBytes))
                      .orElseGet(fresh);
              spare.remove(taken);
              return taken;
            })
        .client;
  }

  /**
   * Lets the next workload's clients be these, with their connections, whatever their numbers.
   *
   * @param laterFactor by how much the rate may yet rise after that one
   */
  public synchronized void handOn(double laterFactor) {
    growth = laterFactor;
    spare.addAll(byName.values());
    byName.clear();
  }

  @Override
  public synchronized void close() {
    operator.close();
    handOn(1);
    spare.forEach(each -> each.client.close());
    readoutThreads.close();
    otherThreads.close();
  }
}
