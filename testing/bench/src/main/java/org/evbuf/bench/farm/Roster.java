package org.evbuf.bench.farm;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.protocol.net.Addresses;
import org.jspecify.annotations.Nullable;

/** Admits the agents of one run as they dial in. */
final class Roster implements AutoCloseable {
  private static final int MAX_HELLO_BYTES = 1024;
  private static final Duration HELLO_WAIT = Duration.ofSeconds(20);
  private static final int EXIT_WAIT_S = 10;

  private final Farm farm;
  private final byte[] fingerprint;
  private final Events events;
  private final ServerSocket server;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("farm-link", true));
  private final Map<Integer, Machine> machines = new TreeMap<>();
  private boolean open = true;

  /** Called on the machine's own thread. */
  interface Events {
    void onJoin(Machine machine);

    void onSignal(Machine machine, Signal signal);
  }

  Roster(Farm farm, Events events) throws IOException {
    this.farm = farm;
    this.events = events;
    fingerprint = farm.fingerprint();
    int port = Addresses.parse(farm.hosts().get(farm.coordinator())).getPort();
    try {
      server = new ServerSocket(port, farm.hosts().size());
    } catch (IOException e) {
      throw new BenchException("can't listen on port " + port + ": " + e.getMessage(), e);
    }
  }

  /** Waits for all machines, or until the farm's patience ends, and then admits no more. */
  synchronized List<Machine> gather() throws IOException, InterruptedException {
    threads.execute(this::accept);
    long giveUpNanos = System.nanoTime() + farm.patience().toNanos();
    while (open && machines.size() < farm.hosts().size() && System.nanoTime() - giveUpNanos < 0) {
      TimeUnit.NANOSECONDS.timedWait(this, giveUpNanos - System.nanoTime());
    }
    // Agents of the next run may be dialling already, and must find nobody yet.
    open = false;
    server.close();
    return List.copyOf(machines.values());
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = server.accept();
        threads.execute(() -> serve(socket));
      }
    } catch (IOException closed) {
      // All have come that will.
    }
  }

  private void serve(Socket socket) {
    try (SignalLink link = new SignalLink(socket)) {
      if (link.receive(HELLO_WAIT, MAX_HELLO_BYTES).signal() instanceof Signal.Hello hello) {
        Machine machine = admit(hello, link);
        if (machine != null) {
          machine.listen(signal -> events.onSignal(machine, signal));
        }
      }
    } catch (IOException notAnAgent) {
      // Whatever else dials this port is ignored.
    }
  }

  private synchronized @Nullable Machine admit(Signal.Hello hello, SignalLink link) {
    String refusal;
    if (!MessageDigest.isEqual(hello.fingerprint(), fingerprint)) {
      refusal = "the coordinator was given another workload, scale, list of hosts or credentials";
    } else if (machines.containsKey(hello.machine())) {
      refusal = "another machine has the index " + hello.machine();
    } else if (!open) {
      refusal = "the run has begun without this machine";
    } else {
      Machine machine = new Machine(farm, hello.machine(), link);
      machines.put(machine.number, machine);
      events.onJoin(machine);
      notifyAll();
      return machine;
    }
    link.send(new Signal.Stop(refusal));
    return null;
  }

  /** Tells every agent to end, and returns at once. */
  synchronized void stop(String failure) {
    open = false;
    machines.values().forEach(machine -> machine.stop(failure));
    notifyAll();
  }

  /** Waits a while for the agents to have cleaned up. */
  @Override
  public void close() throws IOException {
    server.close();
    CompletableFuture<?>[] exits;
    synchronized (this) {
      exits =
          machines.values().stream()
              .map(machine -> machine.gone)
              .toArray(CompletableFuture<?>[]::new);
    }
    CompletableFuture.allOf(exits).completeOnTimeout(null, EXIT_WAIT_S, TimeUnit.SECONDS).join();
    threads.shutdownNow();
  }
}
