package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link.Ending;
import org.evbuf.protocol.net.MemoryBudget.Use;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a broken, slow or greedy client costs: its own link, and nobody else anything. */
class BoundsTest {
  private static final int MIB = 1 << 20;
  private static final int LONG_MS = 60_000;
  private static final Bounds.Count MANY = new Bounds.Count(100, 100);

  private final Deque<AutoCloseable> toClose = new ArrayDeque<>();
  private Endpoint node;
  private String address;
  private MemoryBudget memory = new MemoryBudget(96 * MIB);

  private void startNode(Bounds bounds) throws IOException {
    node = closeLater(new Endpoint(Credentials.none(Role.NODE), bounds, memory).echoing());
    prepare(node);
    address = node.listen();
  }

  void prepare(Endpoint node) {}

  private static Bounds connections(int handshakeMs, Bounds.Count strangers, Bounds.Count clients) {
    return new Bounds(handshakeMs, strangers, clients, LONG_MS, MIB);
  }

  private static Bounds sweeping(int sweepMs) {
    return new Bounds(LONG_MS, MANY, MANY, sweepMs, MIB);
  }

  /** A use waits at a third of the budget, and a client is cut off at seven twelfths. */
  private void startNode(int sweepMs, int budgetBytes) throws IOException {
    memory = new MemoryBudget(budgetBytes);
    startNode(sweeping(sweepMs));
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : toClose) {
      each.close();
    }
    assertThat(Use.values()).as("what closed links hold").allMatch(use -> memory.heldBy(use) == 0);
  }

  private <T extends AutoCloseable> T closeLater(T resource) {
    toClose.push(resource);
    return resource;
  }

  Endpoint endpoint(Role role) {
    return closeLater(new Endpoint(Credentials.none(role)));
  }

  private Socket stranger() throws IOException {
    Socket socket = closeLater(new Socket());
    socket.setReceiveBufferSize(64 << 10);
    socket.setSoTimeout(30_000);
    socket.connect(Addresses.resolve(address));
    return socket;
  }

  /** A bare socket that has done its handshake. */
  private Socket client() throws IOException {
    return linkOf(Role.WORKER);
  }

  private Socket linkOf(Role role) throws IOException {
    Socket socket = stranger();
    Party party = new Party(Credentials.none(role));
    party.handshake.greet();
    socket.getOutputStream().write(framed(party.lastSent()));
    party.receive(readFrame(socket));
    return socket;
  }

  private static byte[] framed(byte[] frame) {
    return Endpoint.BYTES.encode(frame);
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    return socket.getInputStream().readNBytes(awaitReply(socket));
  }

  /** Reads only a frame's length. A reply counts against its link once it has begun to arrive. */
  private static int awaitReply(Socket socket) throws IOException {
    return new DataInputStream(socket.getInputStream()).readInt();
  }

  private void assertServes(Role role, int bytes) throws InterruptedException {
    Endpoint other = endpoint(role);
    other.dialAndSend(address, new byte[bytes]);
    assertThat(other.nextFrame().bytes()).hasSize(bytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"01000001", "ffffffff", "00000000", "000000050000000900", "0000000900"})
  void aBadFrameCostsOnlyItsSenderTheLink(String hex) throws Exception {
    startNode(10, 96 * MIB);
    Socket bystander = client();
    Socket sender = client();
    sender.getOutputStream().write(HexFormat.of().parseHex(hex));
    assertThat(sender.getInputStream().read()).isEqualTo(-1);
    bystander.getOutputStream().write(framed(framed(new byte[] {7})));
    assertThat(readFrame(bystander)).isEqualTo(framed(new byte[] {7}));
  }

  @Test
  void beforeTheHandshakeOnlyTinyFramesAreTaken() throws Exception {
    startNode(connections(LONG_MS, MANY, MANY));
    Socket socket = stranger();
    socket.getOutputStream().write(new byte[] {0, 0, 1, 1});
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
    assertThat(node.closes).as("the listener never knew it").isEmpty();
  }

  @Test
  void aSilentCallerIsDropped() throws Exception {
    startNode(connections(100, MANY, MANY));
    assertThat(stranger().getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void aSilentNodeIsUnreachableAndGetsNoFrame() throws Exception {
    ServerSocket silent = closeLater(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    Endpoint worker =
        closeLater(
            new Endpoint(Credentials.none(Role.WORKER), connections(1_000, MANY, MANY), memory));
    worker.dialAndSend("127.0.0.1:" + silent.getLocalPort(), new byte[100]);
    assertThat(worker.nextClose().ending()).isEqualTo(Ending.UNREACHABLE);
    Socket accepted = closeLater(silent.accept());
    assertThat(Handshake.CODEC.decode(readFrame(accepted))).isInstanceOf(Handshake.Hello.class);
    assertThat(accepted.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void unfinishedHandshakesAreBoundedPerAddress() throws Exception {
    startNode(connections(LONG_MS, new Bounds.Count(100, 2), MANY));
    client();
    client();
    client();
    Socket oldest = stranger();
    stranger();
    stranger();
    assertThat(oldest.getInputStream().read()).isEqualTo(-1);
    assertServes(Role.NODE, 1);
  }

  @Test
  void silentCallersInEveryPlaceDoNotKeepAClientOut() throws Exception {
    startNode(connections(LONG_MS, new Bounds.Count(4, 100), MANY));
    for (int place = 0; place < 4; place++) {
      stranger();
    }
    assertThatCode(this::client).doesNotThrowAnyException();
  }

  @Test
  void clientsAreBoundedAndCannotCrowdOutNodes() throws Exception {
    startNode(connections(LONG_MS, MANY, new Bounds.Count(2, 100)));
    Socket first = client();
    client();
    Endpoint third = endpoint(Role.WORKER);
    third.dialAndSend(address, new byte[1]);
    Endpoint.Close refusal = third.nextClose();
    assertThat(refusal.ending()).isEqualTo(Ending.UNREACHABLE);
    assertThat(refusal.reason()).contains("too many clients");
    assertServes(Role.NODE, 1);
    first.close();
    node.nextClose();
    assertServes(Role.WORKER, 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"READOUT", "NODE"})
  void largeFramesTakeTurnsWhenRoomIsShort(Role role) throws Exception {
    startNode(LONG_MS, 24 * MIB);
    node.onFrame = (link, bytes) -> Endpoint.sendNow(link, new byte[1]);
    Endpoint readouts = endpoint(role);
    for (int i = 0; i < 12; i++) {
      readouts.dialAndSend(address, new byte[3 * MIB], new byte[3 * MIB]);
    }
    for (int i = 0; i < 24; i++) {
      readouts.nextFrame();
    }
    assertThat(node.closes).isEmpty();
  }

  @Test
  void sittingOnTheRoomDoesNotDelaySmallFrames() throws Exception {
    startNode(LONG_MS, 12 * MIB);
    client().getOutputStream().write(ByteBuffer.allocate(5).putInt(4 * MIB).array());
    assertServes(Role.READOUT, UnfinishedFrames.SMALL_FRAME_BYTES - 4);
    assertThat(node.closes).isEmpty();
  }

  @Test
  void clientsThatHoldAllTheyCanDoNotDelayAPeer() throws Exception {
    startNode(LONG_MS, 48 * MIB);
    for (int i = 0; i < 12; i++) {
      client().getOutputStream().write(ByteBuffer.allocate(5).putInt(4 * MIB).array());
    }
    assertServes(Role.NODE, 4 * MIB);
    assertThat(node.closes).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"READOUT", "NODE"})
  void sittingOnTheRoomWhileOthersWaitCostsTheLink(Role role) throws Exception {
    startNode(200, 12 * MIB);
    linkOf(role).getOutputStream().write(ByteBuffer.allocate(5).putInt(4 * MIB).array());
    assertServes(role, MIB);
    assertThat(node.nextClose().reason()).contains("unfinished");
  }

  @Test
  void aClientIsNotReadWhileItsRepliesPileUp() throws Exception {
    startNode(LONG_MS, 96 * MIB);
    Socket slow = client();
    askForReplies(slow, 1, 15 * MIB);
    node.nextFrame();
    int replyBytes = awaitReply(slow);
    slow.getOutputStream().write(framed(framed(new byte[0])));
    assertServes(Role.READOUT, 1);
    assertThat(node.frames).as("calls read from the slow client").isEmpty();
    slow.getInputStream().skipNBytes(replyBytes);
    node.nextFrame();
  }

  @Test
  void aClientThatLeavesTooMuchUnreadIsCutOff() throws Exception {
    startNode(LONG_MS, 12 * MIB);
    askForReplies(client(), 30, MIB);
    assertThat(node.nextClose().reason()).contains("replies unread");
    assertServes(Role.READOUT, 1);
  }

  @Test
  void whenMemoryRunsOutTheLargestHolderGoes() throws Exception {
    startNode(LONG_MS, 34 * MIB);
    Socket greedy = client();
    askForReplies(greedy, 1, 15 * MIB);
    Link largest = node.nextFrame().link();
    awaitReply(greedy);
    assertServes(Role.READOUT, 1);
    Socket modest = client();
    askForReplies(modest, 1, 6 * MIB);
    assertThat(node.nextClose().link()).isSameAs(largest);
    assertThat(readFrame(modest)).hasSize(6 * MIB + 4);
  }

  @Test
  void whatANodeHoldsOnALinkForAClientCountsAsTheClients() throws Exception {
    startNode(LONG_MS, 96 * MIB);
    node.onReadable = link -> {};
    Endpoint deputy =
        closeLater(
            new Endpoint(
                Credentials.none(Role.NODE), sweeping(LONG_MS), new MemoryBudget(34 * MIB)));
    deputy.run(
        () -> {
          Link link = deputy.transport.dialFor(Role.READOUT, address, deputy);
          for (int i = 0; i < 8; i++) {
            link.send(Endpoint.BYTES, new byte[4 * MIB]);
          }
        });
    assertThat(deputy.nextClose().reason()).contains("memory for clients ran out");
  }

  /** Sends empty messages, which the node records and answers at length. It echoes all others. */
  private void askForReplies(Socket socket, int count, int replyBytes) throws IOException {
    node.onFrame =
        (link, bytes) -> {
          Endpoint.sendNow(link, bytes.length == 0 ? new byte[replyBytes] : bytes);
          if (bytes.length == 0) {
            node.frames.add(new Endpoint.Frame(link, bytes));
          }
        };
    ByteBuffer calls = ByteBuffer.allocate(8 * count);
    while (calls.hasRemaining()) {
      calls.put(framed(framed(new byte[0])));
    }
    socket.getOutputStream().write(calls.array());
  }
}
