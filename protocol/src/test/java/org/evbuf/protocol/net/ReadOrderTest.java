package org.evbuf.protocol.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.evbuf.protocol.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In what order an I/O thread reads the links whose puts have waited for room. */
@Timeout(120)
class ReadOrderTest {
  /**
   * After a large frame, and then among tiny ones, a {@link ReadSizer} reads only 64 KB at a time.
   * So a backlog of two reads fits a socket's buffer.
   */
  private static final byte[] LARGE = new byte[300_000];

  private static final byte[] TINY = new byte[48];
  private static final int TWO_READS = 1_400;
  private static final byte[] LATER = new byte[500];

  private final Endpoint near = new Endpoint(Credentials.none(Role.NODE));
  private final Endpoint far = new Endpoint(Credentials.none(Role.NODE));
  private final Endpoint readouts = new Endpoint(Credentials.none(Role.READOUT));

  /** For each frame that the thread has read, whether it is the later link's. */
  private final List<Boolean> order = Collections.synchronizedList(new ArrayList<>());

  @AfterEach
  void close() {
    List.of(readouts, far, near).forEach(Endpoint::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, IoThread.PUT_BYTES})
  void aLinksBacklogIsReadBeforeAPutThatCameLater(int roomBytes) throws Exception {
    assertThat(putsReadBeforeALaterOne(TWO_READS, roomBytes)).isEqualTo(TWO_READS);
  }

  @Test
  void butNotWithoutEnd() throws Exception {
    int backlog = 20 * TWO_READS;
    assertThat(putsReadBeforeALaterOne(backlog, 1)).isLessThan(backlog);
  }

  private int putsReadBeforeALaterOne(int backlog, int roomBytes) throws Exception {
    new IoThreads(
        near.transport,
        List.of(far.transport.loop),
        () ->
            (role, frame) -> {
              order.add(frame.readableBytes() >= LATER.length);
              return frame;
            });
    String address = near.listen();
    Link heavy = readouts.dialAndSend(address, LARGE);
    RelayedLink heavyAtNode = (RelayedLink) near.nextFrame().link();
    Link light = readouts.dialAndSend(address, LATER);
    RelayedLink lightAtNode = (RelayedLink) near.nextFrame().link();
    near.run(() -> near.onReadable = link -> {});
    IoThread thread = near.transport.ioThreads.get(0);
    far.run(() -> thread.clientBytes.addAndGet(IoThread.PUT_BYTES));
    order.clear();

    readouts.run(
        () -> {
          Collections.nCopies(backlog, TINY).forEach(put -> heavy.send(Endpoint.BYTES, put));
          heavy.flush();
        });
    onTheThreadUntil(heavyAtNode.farEnd.socket()::isHeldBack);
    readouts.run(() -> Endpoint.sendNow(light, LATER));
    onTheThreadUntil(lightAtNode.farEnd.socket()::isHeldBack);
    assertThat(order).isEmpty();

    thread.clientBytes.addAndGet(-roomBytes);
    // The thread stands still while room is made, so no room appears in the midst of its round.
    onTheThreadUntil(
        () -> {
          near.run(
              () -> {
                Endpoint.readAll(heavyAtNode);
                Endpoint.readAll(lightAtNode);
              });
          return order.size() > backlog;
        });
    return order.indexOf(true);
  }

  private void onTheThreadUntil(BooleanSupplier done) throws InterruptedException {
    long deadlineNs = System.nanoTime() + SECONDS.toNanos(60);
    while (!far.call(done::getAsBoolean)) {
      assertThat(deadlineNs - System.nanoTime()).isPositive();
      Thread.sleep(1);
    }
  }
}
