package org.evbuf.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.evbuf.bench.record.Usage;
import org.junit.jupiter.api.Test;

class MeterTest {
  private static Usage sample() {
    return Meter.sample(ProcessHandle.current(), SocketTable.read()).orElseThrow();
  }

  private static int send(Socket socket, int bytes) throws IOException {
    socket.getOutputStream().write(new byte[bytes]);
    return bytes;
  }

  @Test
  void whatAClientsThreadSendsCountsAndLiesUnreadUntilItIsRead() throws Exception {
    ExecutorService client =
        Executors.newSingleThreadExecutor(job -> new Thread(job, "evbuf-client-1"));
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket sender = new Socket(server.getInetAddress(), server.getLocalPort());
        Socket receiver = server.accept()) {
      Usage before = sample();
      int bytes = client.submit(() -> send(sender, 9000)).get() + send(sender, 3000);
      while (receiver.getInputStream().available() < bytes) {
        Thread.onSpinWait();
      }

      Usage spent = sample().since(before);
      assertThat(spent.get(Usage.Count.SENT_BYTES)).isBetween(9000L, 11_999L);
      assertThat(spent.unreadBytes()).isEqualTo(bytes);

      receiver.getInputStream().readNBytes(bytes);
      assertThat(sample().unreadBytes()).isZero();
    } finally {
      client.shutdown();
    }
  }
}
