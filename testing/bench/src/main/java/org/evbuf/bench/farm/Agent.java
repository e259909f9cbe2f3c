package org.evbuf.bench.farm;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.evbuf.bench.cluster.ProcessCluster;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.protocol.net.Addresses;

/** One machine's part in a run. However it ends, it leaves no process and no data. */
public final class Agent {
  private static final Duration SILENCE = Duration.ofSeconds(60);
  private static final int DIAL_MS = 5000;
  private static final int REDIAL_MS = 250;

  private final Farm farm;
  private final int machine;

  /** What a node's machine or one of the load's does. Calls come on several threads. */
  interface Duty extends AutoCloseable {
    Signal answer(Signal call) throws IOException, InterruptedException;

    @Override
    void close();
  }

  /** Removes what an earlier run left in the folders. */
  public Agent(Farm farm, int machine) throws IOException {
    if (machine < 0 || machine >= farm.hosts().size()) {
      throw new BenchException(
          "--index must be 0 to " + (farm.hosts().size() - 1) + ", not " + machine);
    }
    this.farm = farm;
    this.machine = machine;
    ProcessCluster.removeFolder(farm.data());
    OutFolder.prepare(farm.out());
  }

  /**
   * Obeys the coordinator until it says stop.
   *
   * @throws BenchException if the run was not played to its end
   */
  public void run() throws IOException, InterruptedException {
    Signal hello = new Signal.Hello(machine, farm.fingerprint());
    ExecutorService threads =
        Executors.newCachedThreadPool(new DefaultThreadFactory("farm-call", true));
    try (SignalLink link = dial();
        Duty duty =
            new PipelineDuty(
                farm,
                machine,
                machine < farm.nodes()
                    ? new NodeDuty(farm, machine, link)
                    : new LoadDuty(farm, link))) {
      Runtime.getRuntime().addShutdownHook(new Thread(duty::close, "farm-cleanup"));
      link.send(hello);
      String failure = obey(link, duty, threads);
      if (!failure.isEmpty()) {
        throw new BenchException(failure);
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private SignalLink dial() throws IOException, InterruptedException {
    String address = farm.hosts().get(farm.coordinator());
    InetSocketAddress named = Addresses.parse(address);
    Instant giveUp = Instant.now().plus(farm.patience());
    while (true) {
      Socket socket = new Socket();
      try {
        socket.connect(new InetSocketAddress(named.getHostString(), named.getPort()), DIAL_MS);
        return new SignalLink(socket);
      } catch (IOException e) {
        socket.close();
        if (Instant.now().isAfter(giveUp)) {
          throw new BenchException(
              "can't reach the coordinator at " + address + ": " + e.getMessage(), e);
        }
        Thread.sleep(REDIAL_MS);
      }
    }
  }

  /** Returns why the run failed, or an empty text. */
  private static String obey(SignalLink link, Duty duty, ExecutorService threads) {
    try {
      while (true) {
        SignalLink.Received next = link.receive(SILENCE, SignalLink.MAX_BYTES);
        if (next.signal() instanceof Signal.Stop stop) {
          return stop.failure();
        }
        threads.execute(() -> link.send(next.call(), answer(duty, next.signal())));
      }
    } catch (IOException e) {
      return "the coordinator is gone: " + SignalLink.reasonFor(e);
    }
  }

  private static Signal answer(Duty duty, Signal call) {
    try {
      return duty.answer(call);
    } catch (BenchException e) {
      return new Signal.Failed(String.valueOf(e.getMessage()));
    } catch (IOException | InterruptedException | RuntimeException e) {
      return new Signal.Failed(e.toString());
    }
  }
}
