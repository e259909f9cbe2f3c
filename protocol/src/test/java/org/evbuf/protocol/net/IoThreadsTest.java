package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.DeferredBytes;
import org.evbuf.protocol.wire.DeferredCopy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class IoThreadsTest {
  /** On the wire, the same as a byte array. */
  private static final Codec<ByteBuf> BUFFER = Codec.of(ByteBuf.class);

  @TempDir Path folder;

  /** Takes frames of a kilobyte or more for puts. */
  static IoThreads threadsOf(Endpoint near, Endpoint... far) {
    return new IoThreads(
        near.transport,
        Arrays.stream(far).map(each -> each.transport.loop).toList(),
        () -> (role, frame) -> frame.readableBytes() >= 1024 ? frame : null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lentAndCopiedBuffersArriveInOrderAndAreGivenBack(boolean tls) throws Exception {
    Credentials.generate(folder.resolve("set"), tls, List.of());
    Credentials own = Credentials.load(Credentials.fileOf(folder.resolve("set"), Role.NODE));
    Random random = new Random(1);
    byte[] bytes = new byte[1 << 20];
    random.nextBytes(bytes);
    ByteBuf memory =
        Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(bytes.length)).setBytes(0, bytes);
    int[] lengths = IntStream.range(0, 300).map(i -> random.nextInt(1 << (i % 20))).toArray();
    try (Endpoint receiver = new Endpoint(own);
        Endpoint near = new Endpoint(own);
        Endpoint far = new Endpoint(own)) {
      String address = receiver.listen();
      Link link = near.call(() -> threadsOf(near, far).dial(address, near));
      near.run(
          () -> {
            for (int i = 0; i < lengths.length; i++) {
              ByteBuf part = memory.slice(i, lengths[i]);
              link.send(
                  BUFFER,
                  i % 3 == 0 ? part : i % 3 == 1 ? part.asReadOnly() : deferredCopyOf(part));
              if (i % 7 == 6) {
                link.flush();
              }
            }
            assertThat(memory.refCnt()).as("lent, not copied").isGreaterThan(1);
            link.flush();
          });
      for (int i = 0; i < lengths.length; i++) {
        assertThat(receiver.nextFrame().bytes())
            .isEqualTo(Arrays.copyOfRange(bytes, i, i + lengths[i]));
      }
      assertThat(far.call(link::queuedBytes)).isZero();
      assertThat(far.call(memory::refCnt)).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientsFramesAndTheirRepliesKeepTheirOrder(boolean tls) throws Exception {
    Path set = folder.resolve("set");
    Credentials.generate(set, tls, List.of());
    Credentials own = Credentials.load(Credentials.fileOf(set, Role.NODE));
    Random random = new Random(1);
    byte[][] messages = new byte[300][];
    for (int i = 0; i < messages.length; i++) {
      messages[i] = new byte[random.nextInt(1 << (i % 22))];
      random.nextBytes(messages[i]);
    }
    try (Endpoint near = new Endpoint(own).echoing();
        Endpoint far = new Endpoint(own);
        Endpoint client = new Endpoint(Credentials.load(Credentials.fileOf(set, Role.READOUT)))) {
      threadsOf(near, far);
      Link link = client.dialAndSend(near.listen(), messages);
      for (byte[] message : messages) {
        assertThat(client.nextFrame().bytes()).isEqualTo(message);
      }
      client.run(link::close);
      Link accepted = near.nextClose().link();
      assertThat(accepted).isInstanceOf(RelayedLink.class);
      assertThat(accepted.role()).isEqualTo(Role.READOUT);
    }
  }

  @Test
  void aStalledThreadHoldsUpNoControlLinkAndItsInputCountsAsUnread() throws Exception {
    try (Endpoint near = endpoint(Role.NODE);
        Endpoint far = endpoint(Role.NODE);
        Endpoint peer = endpoint(Role.NODE);
        Endpoint worker = endpoint(Role.WORKER)) {
      IoThreads threads = threadsOf(near, far);
      String address = near.listen();
      Link link = worker.dialAndSend(address, new byte[1]);
      near.nextFrame();
      awaitReportedThrough(near, threads, 1000);

      Semaphore stall = new Semaphore(0);
      far.transport.post(stall::acquireUninterruptibly);
      try {
        // A loop reads its sockets before it runs what was posted.
        while (!stall.hasQueuedThreads()) {
          Thread.sleep(1);
        }
        worker.run(() -> Endpoint.sendNow(link, new byte[2]));
        near.run(() -> threads.endTurn(2000));
        peer.dialAndSend(address, new byte[3]);
        assertThat(near.nextFrame().bytes()).hasSize(3);
        assertThat(near.call(threads::reportedThroughMs)).isEqualTo(1000);
      } finally {
        stall.release();
      }
      awaitReportedThrough(near, threads, 2000);
      assertThat(near.frames).as("the renewal that lay in the socket").hasSize(1);
    }
  }

  @Test
  void putsThatAreNotTakenStayInTheirSocketsAndLetOtherCallsPass() throws Exception {
    try (Endpoint near = endpoint(Role.NODE);
        Endpoint far = endpoint(Role.NODE);
        Endpoint readouts = endpoint(Role.READOUT);
        Endpoint worker = endpoint(Role.WORKER)) {
      IoThreads threads = threadsOf(near, far);
      Set<Link> unread = new HashSet<>();
      near.onReadable =
          link -> {
            if (link.role() == Role.READOUT && !link.opening()) {
              unread.add(link);
            } else {
              link.read();
            }
          };
      String address = near.listen();
      byte[][] puts = Collections.nCopies(40, new byte[100_000]).toArray(byte[][]::new);
      for (int i = 0; i < 16; i++) {
        readouts.dialAndSend(address, puts);
      }
      // Until the thread has lagged for 100 probes, each of which follows a poll.
      AtomicLong nowMs = new AtomicLong();
      while (nowMs.get() - near.call(threads::reportedThroughMs) < 10_000) {
        near.run(() -> threads.endTurn(nowMs.addAndGet(100)));
        Thread.sleep(1);
      }
      assertThat(near.transport.ioThreads.get(0).clientBytes.get()).isLessThan(IoThread.CALL_BYTES);
      worker.dialAndSend(address, new byte[1]);
      assertThat(near.nextFrame().bytes()).hasSize(1);

      while (near.frames.size() < 16 * puts.length) {
        near.run(
            () -> {
              unread.forEach(Link::read);
              threads.endTurn(nowMs.get());
            });
        assertThat(near.closes).isEmpty();
      }
      awaitReportedThrough(near, threads, nowMs.get() + 100);
    }
  }

  private static void awaitReportedThrough(Endpoint near, IoThreads threads, long timeMs) {
    while (near.call(threads::reportedThroughMs) != timeMs) {
      near.run(() -> threads.endTurn(timeMs));
    }
  }

  private static Endpoint endpoint(Role role) {
    return new Endpoint(Credentials.none(role));
  }

  private static ByteBuf deferredCopyOf(ByteBuf part) {
    ByteBuffer gap = ByteBuffer.allocateDirect(part.readableBytes());
    return new DeferredBytes(
        Unpooled.wrappedBuffer(gap).asReadOnly(), List.of(new DeferredCopy(part, 0, gap)));
  }

  @Test
  void aLinkThatNeverOpensGivesItsBuffersBack() throws Exception {
    Credentials own = Credentials.none(Role.NODE);
    ByteBuf memory = Unpooled.wrappedBuffer(new byte[1 << 16]);
    try (Endpoint near = new Endpoint(own);
        Endpoint far = new Endpoint(own)) {
      Link link =
          near.call(
              () -> {
                Link dialled = threadsOf(near, far).dial("no port", near);
                dialled.send(BUFFER, memory.asReadOnly());
                dialled.flush();
                dialled.send(BUFFER, memory.asReadOnly());
                return dialled;
              });
      Endpoint.Close close = near.nextClose();
      assertThat(close.link()).isSameAs(link);
      assertThat(close.ending()).isEqualTo(Link.Ending.UNREACHABLE);
      assertThat(far.call(memory::refCnt)).isOne();
    }
  }
}
