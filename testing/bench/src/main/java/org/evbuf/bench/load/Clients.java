package org.evbuf.bench.load;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final Map<String, EvbufClient> byName = new HashMap<>();
  private final EvbufClient operator;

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
    return byName.computeIfAbsent(
        "readout " + place + " " + readout,
        unused ->
            readoutThreads.connect(options.withQueueBytes(MIN_QUEUE_BYTES + 2 * memoryBytes)));
  }

  /** A worker, an archiver or a scanner. */
  synchronized EvbufClient named(String role, int number) {
    return byName.computeIfAbsent(role + " " + number, unused -> otherThreads.connect(options));
  }

  @Override
  public synchronized void close() {
    operator.close();
    byName.values().forEach(EvbufClient::close);
    readoutThreads.close();
    otherThreads.close();
  }
}
