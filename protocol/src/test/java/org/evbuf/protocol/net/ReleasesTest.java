package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link.Ending;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.LevelException;
import org.evbuf.protocol.wire.Release;
import org.evbuf.protocol.wire.Since;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Links between programs of different releases. */
class ReleasesTest {
  private static final Release FIRST = new Release("1.0", 14, 14);
  private static final Release SECOND = new Release("2.0", 14, 15);
  private static final Release THIRD = new Release("3.0", 15, 16);

  /** What 0.16.0 sends without credentials, as a readout and as a node. */
  private static final String OLD_READOUT_HELLO = oldHello(15, Role.READOUT);

  private static final String OLD_NODE_HELLO = oldHello(17, Role.NODE);

  record Note(ByteBuf text, @Since(value = 15, droppable = true) int gauge, @Since(15) int order) {}

  private static final Codec<Note> NOTES = Codec.ofUnit(Note.class, SECOND);

  private static String oldHello(int version, Role role) {
    return "0165766266%08x0000000a%02x000000000000000000".formatted(version, role.ordinal());
  }

  private static Party dialler(Release release) {
    return new Party(Credentials.none(Role.READOUT), release);
  }

  private static Party node(Release release) {
    Party node = new Party(Credentials.none(Role.NODE), release);
    node.clusterId = 8;
    return node;
  }

  private static int levelOfLink(Release calling, Release called) {
    Party dialler = dialler(calling);
    Party node = node(called);
    dialler.shakeHandsWith(node);
    assertThat(dialler.level).isEqualTo(node.level);
    return dialler.level;
  }

  @Test
  void releasesOfOneLevelAreOrderedByTheirNumbers() {
    assertThat(
            Stream.of("0.9.12", "0.17", "0.17.9", "0.17.10", "0.100.0", "1.0.0", "10.0.0")
                .map(name -> new Release(name, 14, 15))
                .toList())
        .isSorted();
  }

  @Test
  void aLinkHasTheHighestLevelThatBothSpeak() {
    assertThat(levelOfLink(FIRST, SECOND)).isEqualTo(14);
    assertThat(levelOfLink(SECOND, FIRST)).isEqualTo(14);
    assertThat(levelOfLink(SECOND, SECOND)).isEqualTo(15);
    assertThat(levelOfLink(SECOND, THIRD)).isEqualTo(15);
    assertThat(levelOfLink(THIRD, SECOND)).isEqualTo(15);
  }

  @Test
  void withoutACommonLevelBothEndsNameTheReleasesAndWhichToUpgrade() {
    Party dialler = dialler(FIRST);
    Party node = node(THIRD);
    dialler.shakeHandsWith(node);
    assertThat(List.of(dialler.ending, node.ending)).containsOnly(Ending.MISMATCHED);
    assertThat(node.denial)
        .isEqualTo(
            "the node runs release 3.0 (levels 15 to 16) and its caller 1.0 (level 14), which"
                + " can't talk: upgrade the caller");
    assertThat(dialler.denial).isEqualTo(Denials.naming(8, node.denial));

    Party newer = dialler(THIRD);
    newer.shakeHandsWith(node(FIRST));
    assertThat(newer.ending).isEqualTo(Ending.MISMATCHED);
    assertThat(newer.denial).contains("upgrade the node");
  }

  @Test
  void theRefusalOfANodeFromBeforeLevelsIsAMismatchThatKeepsItsCluster() {
    Party dialler = dialler(FIRST);
    dialler.handshake.greet();
    String said = "the node speaks protocol version 15 to clients and 17 to nodes, not 18";
    dialler.receive(Handshake.CODEC.encode(new Handshake.Refusal(Denials.naming(8, said))));
    assertThat(dialler.ending).isEqualTo(Ending.MISMATCHED);
    assertThat(dialler.denial).contains("0.16.0 or earlier", "1.0", "upgrade the node");
    assertThat(Denials.mayBeFromAnother(8, dialler.denial)).isFalse();
  }

  @Test
  void aNodeFromBeforeLevelsIsRefused() {
    Party node = node(FIRST);
    node.receive(HexFormat.of().parseHex(OLD_NODE_HELLO));
    assertThat(node.ending).isEqualTo(Ending.MISMATCHED);
    assertThat(Handshake.CODEC.decode(node.lastSent()))
        .isEqualTo(new Handshake.Refusal(Denials.naming(8, node.denial)));
  }

  @Test
  void aClientFromBeforeLevelsIsToldToTryAgainUnlessItsClusterIsGone() throws IOException {
    try (Endpoint node = new Endpoint(Credentials.none(Role.NODE))) {
      node.transport.nameCluster(() -> 8);
      int port = Addresses.parse(node.listen()).getPort();
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket.setSoTimeout(30_000);
        assertThat(exchange(socket, OLD_READOUT_HELLO)).containsExactly(5);

        byte[] busy = exchange(socket, "%016x%016x".formatted(1, 8));
        assertThat(HexFormat.of().formatHex(busy)).startsWith("0000000000000001" + "03" + "07");
        assertThat(new String(busy, UTF_8)).contains(Release.OWN.name(), "0.16.0 or earlier");

        byte[] refused = exchange(socket, "%016x%016x".formatted(2, 9));
        assertThat(HexFormat.of().formatHex(refused)).startsWith("0000000000000002" + "02" + "0d");

        byte[] denied = exchange(socket, "%016x%016x%016x%08x6103".formatted(3, 8, 0, 1));
        assertThat(OutdatedClients.CODEC.decode(denied).reply())
            .as("the survey of a salvage")
            .isInstanceOfSatisfying(
                OutdatedClients.Refused.class,
                refusal -> assertThat(refusal.answer()).isEqualTo(Answer.DENIED));
      }
      assertThat(node.frames).isEmpty();
    }
  }

  private static byte[] exchange(Socket socket, String hex) throws IOException {
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(hex.length() / 2);
    out.write(HexFormat.of().parseHex(hex));
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return in.readNBytes(in.readInt());
  }

  @Test
  void whatALaterReleaseAppendsToItsMessagesIsIgnored() {
    Party dialler = dialler(SECOND);
    Party node = node(SECOND);
    dialler.handshake.greet();
    Handshake.Hello hello = (Handshake.Hello) Handshake.CODEC.decode(dialler.lastSent());
    node.receive(
        longer(
            Handshake.CODEC.encode(
                new Handshake.Hello(
                    hello.magic(), hello.version() + 1, longer(hello.introduction())))));
    dialler.receive(longer(node.lastSent()));
    assertThat(dialler.level).isEqualTo(15);
  }

  private static byte[] longer(byte[] bytes) {
    return Arrays.copyOf(bytes, bytes.length + 5);
  }

  @Test
  void levelsThatWereLoweredOnThePathOpenNoLink(@TempDir Path folder) throws IOException {
    Credentials.generate(folder, true, List.of());
    Credentials readout = Credentials.load(Credentials.fileOf(folder, Role.READOUT));
    Party node = new Party(Credentials.load(Credentials.fileOf(folder, Role.NODE)), SECOND);
    Party asChanged = new Party(readout, FIRST);
    asChanged.shakeHandsWith(node);

    Party dialler = new Party(readout, SECOND);
    dialler.peerCertificate = asChanged.peerCertificate;
    dialler.handshake.greet();
    node.sent.forEach(dialler::receive);
    assertThat(dialler.opened).isNull();
    assertThat(dialler.denial).contains("another release");
  }

  @Test
  void framesThatWereQueuedWhileDiallingArriveAtTheLinksLevel() throws Exception {
    byte[] large = new byte[20_000];
    Arrays.fill(large, (byte) 7);
    for (Release nodes : List.of(FIRST, SECOND)) {
      try (Endpoint node = new Endpoint(Credentials.none(Role.NODE));
          Endpoint client = new Endpoint(Credentials.none(Role.READOUT))) {
        BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
        node.onRawFrame = frame -> frames.add(ByteBufUtil.getBytes(frame));
        node.transport.release = nodes;
        client.transport.release = SECOND;
        List<ByteBuf> texts =
            List.of(
                Unpooled.wrappedBuffer(large),
                Unpooled.wrappedBuffer(new byte[] {1}),
                Unpooled.wrappedBuffer(large).asReadOnly());
        dialAndSend(client, node.listen(), texts.stream().map(t -> new Note(t, 3, 0)).toList());

        for (ByteBuf text : texts) {
          assertThat(Codec.ofUnit(Note.class, nodes).decode(frames.poll(30, TimeUnit.SECONDS)))
              .isEqualTo(new Note(text, nodes.equals(FIRST) ? 0 : 3, 0));
        }
      }
    }
  }

  @Test
  void whatALinksLevelCannotCarryIsNeverSent() throws Exception {
    Note order = new Note(Unpooled.EMPTY_BUFFER, 0, 1);
    Note plain = new Note(Unpooled.EMPTY_BUFFER, 0, 0);
    try (Endpoint node = new Endpoint(Credentials.none(Role.NODE));
        Endpoint client = new Endpoint(Credentials.none(Role.READOUT))) {
      BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
      node.onRawFrame = frame -> frames.add(ByteBufUtil.getBytes(frame));
      node.transport.release = FIRST;
      client.transport.release = SECOND;
      String address = node.listen();
      dialAndSend(client, address, List.of(order));
      assertThat(client.nextClose().reason()).startsWith("Note.order needs level 15");

      Link link = dialAndSend(client, address, List.of(plain));
      assertThat(NOTES.decode(frames.poll(30, TimeUnit.SECONDS))).isEqualTo(plain);
      assertThatThrownBy(() -> client.run(() -> link.send(NOTES, order)))
          .isInstanceOf(LevelException.class);
      client.run(
          () -> {
            link.send(NOTES, plain);
            link.flush();
          });
      assertThat(NOTES.decode(frames.poll(30, TimeUnit.SECONDS))).isEqualTo(plain);
    }
  }

  private static Link dialAndSend(Endpoint client, String address, List<Note> notes) {
    return client.call(
        () -> {
          Link link = client.transport.dial(address, client);
          notes.forEach(note -> link.send(NOTES, note));
          link.flush();
          return link;
        });
  }
}
