package org.evbuf.warmup;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;

/** Has this JVM load the classes that a node needs to restart and to serve over TLS. */
public final class ClassLoading {
  private static final int NODES = 3;
  private static final int EVENTS = 100;
  private static final Duration STEP = Duration.ofMillis(100);

  private static final Duration LIMIT = Duration.ofMinutes(1);

  private ClassLoading() {}

  /** Takes a few seconds, in a temporary cluster. */
  public static void run() throws IOException, InterruptedException {
    Deadline deadline = Deadline.after(LIMIT);
    Credentials secured = Objects.requireNonNull(Credentials.inMemory(true).get(Role.NODE));
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      if (!cluster.form(NODES, secured, deadline::passed)) {
        throw new IOException("the temporary cluster didn't form in time");
      }
      try (Load load = new ClientLoad(cluster)) {
        finishSome(load, deadline);
        cluster.restartOne();
        finishSome(load, deadline);
      }
    }
  }

  private static void finishSome(Load load, Deadline deadline)
      throws IOException, InterruptedException {
    for (long goal = load.finished() + EVENTS; load.finished() < goal; ) {
      if (deadline.passed()) {
        throw new IOException("the temporary cluster didn't finish its events in time");
      }
      load.run(STEP);
    }
  }
}
