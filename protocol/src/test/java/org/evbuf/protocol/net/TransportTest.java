package org.evbuf.protocol.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link.Ending;
import org.evbuf.protocol.net.MemoryBudget.Use;
import org.evbuf.protocol.wire.Codec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransportTest {
  private static final Credentials NODE = Credentials.none(Role.NODE);
  private static final Credentials WORKER = Credentials.none(Role.WORKER);

  @TempDir Path folder;

  private Credentials credentials(String protection, Role role) throws IOException {
    if (protection.equals("none")) {
      return Credentials.none(role);
    }
    Path set = folder.resolve(protection);
    if (!set.toFile().exists()) {
      Credentials.generate(set, protection.equals("tls"), List.of());
    }
    return Credentials.load(Credentials.fileOf(set, role));
  }

  @Test
  void aDiallerTriesEachAddressOfAName() throws Exception {
    try (Endpoint node = new Endpoint(NODE);
        Endpoint worker = new Endpoint(WORKER);
        Endpoint peer = new Endpoint(NODE);
        Socket refusing = new Socket()) {
      refusing.bind(Addresses.resolve("127.0.0.1:0"));
      List<InetSocketAddress> addresses =
          List.of(
              (InetSocketAddress) refusing.getLocalSocketAddress(),
              Addresses.resolve(node.listen()));
      for (Endpoint dialler : List.of(worker, peer)) {
        dialler.transport.resolver = name -> addresses;
        dialler.dialAndSend("buf0:7000", new byte[] {42});
        assertThat(node.nextFrame().bytes()).containsExactly(42);
      }
    }
  }

  @Test
  void aSilentFirstAddressHidesNoOther() throws Exception {
    List<Socket> callers = new ArrayList<>();
    try (Endpoint node = new Endpoint(NODE);
        Endpoint worker = new Endpoint(WORKER);
        ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      // Linux drops what comes for a port whose backlog is full.
      assertThatThrownBy(
              () -> {
                while (callers.add(new Socket())) {
                  callers.get(callers.size() - 1).connect(silent.getLocalSocketAddress(), 500);
                }
              })
          .isInstanceOf(SocketTimeoutException.class);
      List<InetSocketAddress> addresses =
          List.of(
              (InetSocketAddress) silent.getLocalSocketAddress(), Addresses.resolve(node.listen()));
      worker.transport.resolver = name -> addresses;

      worker.dialAndSend("buf0:7000", new byte[] {42});

      assertThat(node.nextFrame().bytes()).containsExactly(42);
    } finally {
      for (Socket caller : callers) {
        caller.close();
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aDiallerTellsANodeThatHasAnsweredFromOneThatIsSilent() throws Exception {
    assertThat(NativeSockets.available()).as("native sockets, which wait to be read").isTrue();
    try (Endpoint node = new Endpoint(credentials("tls", Role.NODE));
        Endpoint worker = new Endpoint(credentials("tls", Role.WORKER))) {
      BlockingQueue<Link> unread = new LinkedBlockingQueue<>();
      node.onReadable = unread::add;
      Link link = worker.dialAndSend(node.listen(), new byte[1]);
      Link accepted = unread.poll(30, SECONDS);
      assertThat(worker.call(link::exchangingKeys)).isFalse();

      node.run(accepted::read);
      assertThat(unread.poll(30, SECONDS)).as("the first message of TLS").isSameAs(accepted);
      assertThat(worker.call(link::exchangingKeys)).isTrue();

      node.onReadable = Link::read;
      node.run(accepted::read);
      node.nextFrame();
      assertThat(worker.call(link::exchangingKeys)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "proof", "tls"})
  void framesOfEverySizeComeBackWholeAndInOrder(String protection) throws Exception {
    Random random = new Random(1);
    byte[][] messages = new byte[400][];
    for (int i = 0; i < messages.length; i++) {
      messages[i] = new byte[i == 200 ? Limits.MAX_FRAME_BYTES - 4 : random.nextInt(1 << (i % 21))];
      random.nextBytes(messages[i]);
    }
    try (Endpoint node = new Endpoint(credentials(protection, Role.NODE)).echoing();
        Endpoint worker = new Endpoint(credentials(protection, Role.WORKER))) {
      Link link = worker.dialAndSend(node.listen(), messages);
      for (byte[] message : messages) {
        assertThat(Arrays.mismatch(worker.nextFrame().bytes(), message)).isEqualTo(-1);
      }
      assertThat(worker.call(link::queuedBytes)).isZero();
      for (Use use : Use.values()) {
        assertThat(worker.call(() -> worker.transport.memory.heldBy(use)))
            .as("held while idle")
            .isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "proof", "tls"})
  void theNodeLearnsEachDiallersRole(String protection) throws Exception {
    try (Endpoint node = new Endpoint(credentials(protection, Role.NODE))) {
      String address = node.listen();
      for (Role role : Role.values()) {
        try (Endpoint client = new Endpoint(credentials(protection, role))) {
          client.dialAndSend(address.replace("127.0.0.1", "localhost"), new byte[1]);
          assertThat(node.nextFrame().link().role()).isEqualTo(role);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none/tls", "tls/none", "proof/tls", "tls/proof"})
  void mismatchedCredentialsAreDeniedBeforeAnyFrame(String pair) throws Exception {
    String[] sides = pair.split("/", 2);
    try (Endpoint node = new Endpoint(credentials(sides[0], Role.NODE));
        Endpoint worker = new Endpoint(credentials(sides[1], Role.WORKER))) {
      worker.dialAndSend(node.listen(), new byte[1]);
      Endpoint.Close close = worker.nextClose();
      assertThat(close.ending()).isEqualTo(Ending.DENIED);
      assertThat(close.reason()).contains("credentials");
      assertThat(node.frames).isEmpty();
      assertThat(node.closes).isEmpty();
    }
  }

  @Test
  void aFrameWithoutMemoryEndsItsLinkAndNotItsSendersTask() throws Exception {
    ByteBuf uncopyable =
        new UnpooledHeapByteBuf(Transport.ALLOCATOR, 1 << 20, 1 << 20) {
          @Override
          public byte[] array() {
            throw new OutOfMemoryError("no direct buffer memory");
          }

          @Override
          public ByteBuf getBytes(int index, ByteBuf to, int toIndex, int length) {
            return to.setBytes(toIndex, array(), index, length);
          }
        }.writerIndex(1 << 20);
    try (Endpoint node = new Endpoint(NODE).echoing();
        Endpoint worker = new Endpoint(WORKER)) {
      Link link = worker.dialAndSend(node.listen(), new byte[1]);
      worker.nextFrame();

      worker.run(() -> link.send(Codec.of(ByteBuf.class), uncopyable));

      Endpoint.Close close = worker.nextClose();
      assertThat(close.ending()).isEqualTo(Ending.BROKEN);
      assertThat(close.reason()).contains("no direct buffer memory");
      assertThat(worker.call(link::queuedBytes)).as("of the half-written frame").isZero();
    }
  }

  @Test
  void aProgramThatKeepsTheCommonPoolBusyStillOpensTlsLinks() throws Exception {
    int threads = ForkJoinPool.getCommonPoolParallelism();
    Semaphore busy = new Semaphore(0);
    CountDownLatch done = new CountDownLatch(1);
    try (Endpoint node = new Endpoint(credentials("tls", Role.NODE));
        Endpoint worker = new Endpoint(credentials("tls", Role.WORKER))) {
      Callable<Boolean> filtering =
          () -> {
            busy.release();
            return done.await(1, TimeUnit.MINUTES);
          };
      for (int i = 0; i < threads; i++) {
        var unused = ForkJoinPool.commonPool().submit(filtering);
      }
      busy.acquire(threads);

      worker.dialAndSend(node.listen(), new byte[] {7});
      assertThat(node.nextFrame().bytes()).containsExactly(7);
    } finally {
      done.countDown();
    }
  }

  @Test
  void aClosedPortOrABadAddressIsUnreachable() throws Exception {
    String closed;
    try (Endpoint node = new Endpoint(NODE)) {
      closed = node.listen();
    }
    try (Endpoint worker = new Endpoint(WORKER)) {
      for (String address : List.of(closed, "no port", "127.0.0.1:70000")) {
        worker.dialAndSend(address, new byte[1]);
        assertThat(worker.nextClose().ending()).isEqualTo(Ending.UNREACHABLE);
      }
    }
  }

  @Test
  void bothEndsHearOfACloseOnceAndNeverInsideTheCall() throws Exception {
    try (Endpoint node = new Endpoint(NODE);
        Endpoint worker = new Endpoint(WORKER)) {
      Link link = worker.dialAndSend(node.listen(), new byte[1]);
      node.nextFrame();
      worker.run(
          () -> {
            link.close();
            link.close();
            Endpoint.sendNow(link, new byte[1]);
            assertThat(worker.closes).isEmpty();
          });
      assertThat(worker.nextClose().ending()).isEqualTo(Ending.BROKEN);
      assertThat(node.nextClose().ending()).isEqualTo(Ending.BROKEN);
      assertThat(worker.closes).isEmpty();
      assertThat(node.frames).isEmpty();
    }
  }

  @Test
  void listeningBeyondLoopbackNeedsCredentials() {
    try (Endpoint node = new Endpoint(NODE)) {
      assertThatThrownBy(() -> node.transport.listen(new InetSocketAddress(0), node))
          .hasMessageContaining("needs credentials");
    }
  }

  @Test
  void aPortInUseIsAClearError() throws Exception {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Endpoint node = new Endpoint(NODE)) {
      InetSocketAddress address = (InetSocketAddress) taken.getLocalSocketAddress();
      assertThatThrownBy(() -> node.transport.listen(address, node))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(":" + address.getPort());
    }
  }
}
