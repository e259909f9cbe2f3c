package org.evbuf.client;

import java.time.Duration;
import java.util.List;
import org.evbuf.protocol.ClientName;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.Spelling;
import org.evbuf.protocol.net.Addresses;
import org.evbuf.protocol.net.Credentials;

/**
 * A client's settings.
 *
 * @param seeds {@code host:port} of a few nodes; the client learns the others from them
 * @param deadline how long a call is retried; a claim's wait comes on top
 * @param queueBytes the most unanswered put bytes for one node; past it, puts are {@code FULL}
 * @param name of this readout or worker in the status; if empty, {@code host:pid}
 */
public record ClientOptions(
    List<String> seeds, Credentials credentials, Duration deadline, long queueBytes, String name) {
  public static final long DEFAULT_QUEUE_BYTES = 512L << 20;

  public ClientOptions {
    seeds = List.copyOf(seeds);
    name = ClientName.of(name);
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("a client needs the address of at least one node");
    }
    seeds.forEach(Addresses::parse);
    if (credentials.role() == Role.NODE) {
      throw new IllegalArgumentException(
          "a client needs a client role's credentials, not a node's");
    }
    if (deadline.toMillis() < 1 || deadline.toDays() >= 1) {
      throw new IllegalArgumentException("the deadline must be 1 ms to a day, not " + deadline);
    }
    if (queueBytes < 2L * Limits.MAX_FRAGMENT_BYTES) {
      throw new IllegalArgumentException("the queue must hold 8 MiB or more, not " + queueBytes);
    }
  }

  /** An operator without credentials, a deadline of 5 s and queues of 512 MiB. */
  public static ClientOptions of(List<String> seeds) {
    return new ClientOptions(
        seeds, Credentials.none(Role.OPERATOR), Duration.ofSeconds(5), DEFAULT_QUEUE_BYTES, "");
  }

  /** The same, from {@code host:port[,host:port...]}. */
  public static ClientOptions of(String seeds) {
    return of(Spelling.items(seeds));
  }

  public ClientOptions withCredentials(Credentials credentials) {
    return new ClientOptions(seeds, credentials, deadline, queueBytes, name);
  }

  public ClientOptions withName(String name) {
    return new ClientOptions(seeds, credentials, deadline, queueBytes, name);
  }

  public ClientOptions withDeadline(Duration deadline) {
    return new ClientOptions(seeds, credentials, deadline, queueBytes, name);
  }

  public ClientOptions withQueueBytes(long queueBytes) {
    return new ClientOptions(seeds, credentials, deadline, queueBytes, name);
  }
}
