package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Role;

/**
 * Measures the processor time of opening a link, at each end. A node in a new process accepts 500
 * links at once, several times: the first round is a cluster's start, and the last is warm.
 */
public final class HandshakeCost {
  private static final int LINKS = 500;
  private static final int ROUNDS = 8;

  private HandshakeCost() {}

  /** The argument is a folder of credentials. */
  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(EchoNode.class.getName(), folder.toString()));
    Process node = new ProcessBuilder(command).start();
    try {
      String address = node.inputReader(UTF_8).readLine();
      Credentials own = Credentials.load(Credentials.fileOf(folder, Role.READOUT));
      for (int round = 1; round <= ROUNDS; round++) {
        System.out.println("round " + round + ": " + measure(own, address, node.toHandle()));
      }
    } finally {
      node.destroy();
    }
  }

  private static String measure(Credentials own, String address, ProcessHandle node)
      throws InterruptedException {
    double nodeMs = cpuMs(node);
    double diallerMs = cpuMs(ProcessHandle.current());
    long startNs = System.nanoTime();
    try (Endpoint readout = new Endpoint(own, patient())) {
      for (int i = 0; i < LINKS; i++) {
        readout.dialAndSend(address, new byte[1]);
      }
      for (int i = 0; i < LINKS; i++) {
        readout.nextFrame();
      }
      return "%.1f s; CPU ms a link: node %.2f, dialler %.2f"
          .formatted(
              (System.nanoTime() - startNs) / 1e9,
              (cpuMs(node) - nodeMs) / LINKS,
              (cpuMs(ProcessHandle.current()) - diallerMs) / LINKS);
    }
  }

  private static double cpuMs(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos() / 1e6;
  }

  /** On a busy machine a round may outlast the usual deadline, and its cost is still wanted. */
  private static Bounds patient() {
    Bounds usual = Bounds.STANDARD;
    return new Bounds(
        60_000,
        usual.strangers(),
        usual.clients(),
        usual.sweepMs(),
        usual.unfinishedBytes(),
        usual.pauseBytes(),
        usual.linkBytes(),
        usual.totalBytes());
  }

  /** Prints its address, and serves until its input ends. */
  public static final class EchoNode {
    private EchoNode() {}

    public static void main(String[] arguments) throws Exception {
      Credentials own = Credentials.load(Credentials.fileOf(Path.of(arguments[0]), Role.NODE));
      try (Endpoint node = new Endpoint(own, patient()).echoing()) {
        System.out.println(node.listen());
        System.in.readAllBytes();
      }
    }
  }
}
