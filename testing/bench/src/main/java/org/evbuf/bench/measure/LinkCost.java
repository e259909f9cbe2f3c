package org.evbuf.bench.measure;

import com.sun.management.OperatingSystemMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.Transport;
import org.evbuf.protocol.wire.Codec;

/** Measures one loopback link with and without TLS: its rate, and both ends' processor time. */
public final class LinkCost {
  private static final Codec<ByteBuf> PAYLOAD = Codec.of(ByteBuf.class);
  private static final int WINDOW_BYTES = 2 << 20;
  private static final int WARM_UP_MS = 3_000;
  private static final int MEASURE_MS = 2_000;

  private LinkCost() {}

  /** The argument is an empty folder for credentials. */
  public static void main(String[] arguments) throws Exception {
    for (boolean tls : List.of(false, true)) {
      Path folder = Path.of(arguments[0], "tls-" + tls);
      Credentials.generate(folder, tls, List.of());
      for (int frameBytes : List.of(4 << 10, 128 << 10, 4 << 20)) {
        System.out.printf(
            "TLS %-5s frames of %4d KiB: %s%n", tls, frameBytes >> 10, measure(folder, frameBytes));
      }
    }
  }

  private static String measure(Path folder, int frameBytes) throws Exception {
    EventLoopGroup loops = Transport.newLoops(2, "link-cost");
    Transport node =
        new Transport(loops.next(), Credentials.load(Credentials.fileOf(folder, Role.NODE)));
    EventLoop readoutLoop = loops.next();
    Transport readout =
        new Transport(readoutLoop, Credentials.load(Credentials.fileOf(folder, Role.READOUT)));
    int batch = Math.max(1, WINDOW_BYTES / 4 / frameBytes);
    AtomicLong frames = new AtomicLong();
    Link.Listener acknowledge =
        onEachFrame(
            link ->
                send(link, Unpooled.EMPTY_BUFFER, frames.incrementAndGet() % batch == 0 ? 1 : 0));
    int port =
        node.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), acknowledge)
            .getPort();
    ByteBuf payload = Unpooled.directBuffer(frameBytes).writeZero(frameBytes);
    Link.Listener sendMore = onEachFrame(link -> send(link, payload, batch));
    readoutLoop.execute(
        () -> send(readout.dial("127.0.0.1:" + port, sendMore), payload, 4 * batch));

    Thread.sleep(WARM_UP_MS);
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long firstFrame = frames.get();
    long firstCpuNs = system.getProcessCpuTime();
    Thread.sleep(MEASURE_MS);
    double gigabytes = (frames.get() - firstFrame) * frameBytes / 1e9;
    double cpuS = (system.getProcessCpuTime() - firstCpuNs) / 1e9;
    node.close();
    readout.close();
    loops.shutdownGracefully().syncUninterruptibly();
    return "%5.0f MB/s, %.2f CPU s per GB"
        .formatted(gigabytes * 1e6 / MEASURE_MS, cpuS / gigabytes);
  }

  static void send(Link link, ByteBuf payload, int count) {
    for (int i = 0; i < count; i++) {
      link.send(PAYLOAD, payload);
    }
    link.flush();
  }

  static Link.Listener onEachFrame(Consumer<Link> action) {
    return new Link.Listener() {
      @Override
      public void onFrame(Link link, ByteBuf frame) {
        action.accept(link);
      }

      @Override
      public void onClosed(Link link, Link.Ending ending, String reason) {}
    };
  }
}
