package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.MalformedException;

/**
 * A Jazzer target: any stream of bytes, cut into reads of any size, through the framing and into
 * either end of a handshake. An end with credentials must never open, and no memory may stay held.
 *
 * <pre>
 * input: who receives (bit 0: the dialler, bit 1: it has credentials) | read size | the stream
 * </pre>
 */
public final class HandshakeFuzzer {
  enum Outcome {
    OPENED,
    DENIED,
    MALFORMED,
    WAITING
  }

  private static HandshakeFuzzer instance;

  private final List<Credentials> receivers;

  HandshakeFuzzer(Path credentials) throws IOException {
    receivers =
        List.of(
            Credentials.none(Role.NODE),
            Credentials.none(Role.WORKER),
            Credentials.load(Credentials.fileOf(credentials, Role.NODE)),
            Credentials.load(Credentials.fileOf(credentials, Role.WORKER)));
  }

  /** The argument is the corpus folder. */
  public static void fuzzerInitialize(String[] arguments) throws IOException {
    Path corpus = Path.of(arguments[0]);
    Path credentials = corpus.resolveSibling("credentials");
    if (!Files.exists(credentials)) {
      Credentials.generate(credentials, false, List.of());
    }
    instance = new HandshakeFuzzer(credentials);
    for (byte[] seed : instance.seeds()) {
      Files.write(corpus.resolve("seed" + seed[0]), seed);
    }
  }

  public static void fuzzerTestOneInput(byte[] input) {
    instance.run(input);
  }

  /** What each of the four receivers got in an honest handshake. */
  List<byte[]> seeds() {
    List<byte[]> seeds = new ArrayList<>();
    for (int pair = 0; pair < receivers.size(); pair += 2) {
      Party node = new Party(receivers.get(pair));
      Party dialler = new Party(receivers.get(pair + 1));
      dialler.shakeHandsWith(node);
      for (Party sender : List.of(dialler, node)) {
        ByteBuf seed = Unpooled.buffer().writeByte(seeds.size()).writeByte(7);
        sender.sent.forEach(frame -> seed.writeInt(frame.length).writeBytes(frame));
        seeds.add(ByteBufUtil.getBytes(seed));
      }
    }
    return seeds;
  }

  Outcome run(byte[] input) {
    if (input.length < 2) {
      return Outcome.WAITING;
    }
    Credentials credentials = receivers.get(input[0] & 3);
    Receiver receiver = new Receiver(new Party(credentials));
    if (credentials.role() != Role.NODE) {
      receiver.party.handshake.greet();
    }
    Outcome outcome =
        receiver.read(Unpooled.wrappedBuffer(input).skipBytes(2), 1 + (input[1] & 255));
    assertThat(receiver.heldBytes).isZero();
    assertThat(credentials.secured() && outcome == Outcome.OPENED).as("opened unproved").isFalse();
    return outcome;
  }

  private static final class Receiver implements Inbox.Reader {
    final Party party;
    final Inbox inbox = new Inbox(Transport.ALLOCATOR, this);
    int heldBytes;

    Receiver(Party party) {
      this.party = party;
    }

    Outcome read(ByteBuf stream, int readBytes) {
      try {
        while (stream.isReadable() && !party.done()) {
          inbox.accept(stream.readSlice(Math.min(readBytes, stream.readableBytes())));
        }
        return party.opened != null
            ? Outcome.OPENED
            : party.done() ? Outcome.DENIED : Outcome.WAITING;
      } catch (MalformedException e) {
        return Outcome.MALFORMED;
      } finally {
        inbox.discard();
      }
    }

    @Override
    public int maxFrameBytes() {
      return Handshake.MAX_FRAME_BYTES;
    }

    @Override
    public boolean onFrame(ByteBuf frame, boolean moreFollows) {
      party.handshake.onFrame(frame);
      return !party.done();
    }

    @Override
    public void onUnfinished(int frameBytes) {
      // Some frames get their room at once, and the others grow as bytes arrive.
      if (frameBytes % 2 == 0) {
        inbox.grow();
      }
    }

    @Override
    public void onFinished() {}

    @Override
    public void onHeld(int bytes) {
      heldBytes += bytes;
    }
  }
}
