package org.evbuf.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.evbuf.bench.cluster.Jvm;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.Transport;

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
    List<String> flags = ManagementFactory.getRuntimeMXBean().getInputArguments();
    Process node = Jvm.running(EchoNode.class, flags, List.of(folder.toString())).start();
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
    EventLoopGroup loops = Transport.newLoops(1, "dialler");
    try (Transport readout = new Transport(loops.next(), own)) {
      CountDownLatch echoes = new CountDownLatch(LINKS);
      Link.Listener count = LinkCost.onEachFrame(link -> echoes.countDown());
      for (int i = 0; i < LINKS; i++) {
        loops.submit(() -> sendOneByte(readout.dial(address, count))).sync();
      }
      if (!echoes.await(30, TimeUnit.SECONDS)) {
        return echoes.getCount() + " links failed, so the round gives no figure";
      }
      return "%.1f s; CPU ms a link: node %.2f, dialler %.2f"
          .formatted(
              (System.nanoTime() - startNs) / 1e9,
              (cpuMs(node) - nodeMs) / LINKS,
              (cpuMs(ProcessHandle.current()) - diallerMs) / LINKS);
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private static double cpuMs(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos() / 1e6;
  }

  private static void sendOneByte(Link link) {
    LinkCost.send(link, Unpooled.wrappedBuffer(new byte[1]), 1);
  }

  /** Prints its address, and serves until its input ends. */
  public static final class EchoNode {
    private EchoNode() {}

    public static void main(String[] arguments) throws Exception {
      Credentials own = Credentials.load(Credentials.fileOf(Path.of(arguments[0]), Role.NODE));
      EventLoopGroup loops = Transport.newNativeLoops(1, "node");
      try (Transport node = new Transport(loops.next(), own)) {
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        Link.Listener echo = LinkCost.onEachFrame(HandshakeCost::sendOneByte);
        System.out.println("127.0.0.1:" + node.listen(anyPort, echo).getPort());
        System.in.readAllBytes();
      } finally {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
      }
    }
  }
}
