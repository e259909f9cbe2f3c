package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.net.Addresses;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.testkit.Caller;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a running node takes outside its heap, when several uses of buffers are at their bounds. */
@Timeout(180)
@Tag("slow")
class BufferMemoryTest {
  /** What the manual tells an operator to allow. */
  private static final long ALLOWED_BYTES = 512 << 20;

  private static final int GROUP = 1;
  private static final int EVENTS = 20;

  private final Caller operator = new Caller(Credentials.none(Role.OPERATOR));
  private final List<Socket> sockets = new ArrayList<>();

  /** Without a bound, or links that are left unread would keep later frames from being offered. */
  private final ExecutorService writers = Executors.newCachedThreadPool();

  private LocalCluster cluster;

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    writers.shutdown();
    operator.close();
    cluster.close();
  }

  @Test
  void slowLinksBesideAFullCacheStayWithinTheManualsSize(@TempDir Path folder) throws Exception {
    cluster = LocalCluster.start(folder, new ClusterMap.Shape(1, 1, 1), 1L << 30, false);
    putEvents();
    cluster.stop(0);
    System.gc();
    Thread.sleep(500);
    long beforeBytes = directBytes();

    cluster.restart(0);
    for (int event = 0; event < EVENTS; event++) {
      call(new Request.Read(GROUP, 1, event, 0, event, 0, Selection.ALL, 0, 1));
    }
    beginFrames(Role.NODE, 24, 4 << 20);
    beginFrames(Role.READOUT, 11, 4 << 20);
    beginFrames(Role.READOUT, 1000, 130 << 10);
    long mostBytes = 0;
    for (int sample = 0; sample < 40; sample++) {
      Thread.sleep(100);
      mostBytes = Math.max(mostBytes, directBytes());
    }
    assertThat(mostBytes - beforeBytes).isLessThan(ALLOWED_BYTES);
  }

  private void putEvents() throws IOException, InterruptedException {
    call(new Request.OpenRun(1, RunSettings.of(1)));
    byte[] value = new byte[Limits.MAX_FRAGMENT_BYTES];
    for (int event = 0; event < EVENTS; event++) {
      ByteBuf table = Unpooled.buffer();
      FragmentTable.addRow(
          table, event, 0, value.length, FragmentHasher.hash(value, 0, value.length));
      call(
          new Request.Put(
              GROUP, 1, new Fragments(ByteBufUtil.getBytes(table), Unpooled.wrappedBuffer(value))));
    }
  }

  private void call(Request request) throws IOException, InterruptedException {
    for (Reply reply = operator.call(cluster.address(0), request);
        reply instanceof Reply.Busy || reply instanceof Reply.Owner;
        reply = operator.call(cluster.address(0), request)) {
      Thread.sleep(20);
    }
  }

  /** Opens links, and on each sends all of a frame but its last byte. */
  private void beginFrames(Role role, int links, int bytes) throws IOException {
    byte[] hello = helloOf(role);
    byte[] unfinished = ByteBuffer.allocate(Integer.BYTES + bytes - 1).putInt(bytes).array();
    for (int link = 0; link < links; link++) {
      Socket socket = new Socket();
      sockets.add(socket);
      socket.connect(Addresses.resolve(cluster.address(0)));
      socket.getOutputStream().write(hello);
      readFrame(socket);
      // The node may leave a link unread, or cut it off, to stay within its budget.
      var unused =
          writers.submit(() -> catchIOException(() -> socket.getOutputStream().write(unfinished)));
    }
  }

  /** The frame with which a real caller opens a link. */
  private static byte[] helloOf(Role role) throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Caller caller = new Caller(Credentials.none(role))) {
      String address = "127.0.0.1:" + listener.getLocalPort();
      CompletableFuture<IOException> call =
          CompletableFuture.supplyAsync(
              () -> catchIOException(() -> caller.call(address, new Request.Describe())));
      byte[] hello;
      try (Socket link = listener.accept()) {
        hello = readFrame(link);
      }
      call.join();
      return Codec.of(byte[].class).encode(hello);
    }
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return in.readNBytes(in.readInt());
  }

  private static long directBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }
}
