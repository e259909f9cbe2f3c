package org.evbuf.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Fragment;
import org.evbuf.client.FragmentPage;
import org.evbuf.client.PutResult;
import org.evbuf.gateway.Script.Call;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.FragmentHasher;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Order and bounds, over real sockets and a scripted client. */
@Timeout(120)
class ConnectionTest {
  private static final PutResult SAVED = new PutResult(Answer.SAVED, 250, "");
  private static final String FOUR_MIB = "x".repeat(4 << 20);

  private final Script script = new Script();
  private final List<Wire> wires = new ArrayList<>();
  private Gateway gateway;

  @AfterEach
  void stop() throws IOException {
    for (Wire wire : wires) {
      wire.close();
    }
    gateway.close();
  }

  @Test
  void putsOverlapAndAreAnsweredInOrderBeforeAReadStarts() throws Exception {
    Wire wire = start(options -> options);
    wire.write(
        Wire.encode("EV.PUT", 1, 1, 0, "a")
            + Wire.encode("ev.put", 1, 2, 0, "b")
            + Wire.encode("EV.GET", 1, 1, 0));
    Call first = script.next("put");
    script.next("put").result().complete(new PutResult(Answer.CONFLICT, 250, "two\r\nlines"));
    assertThat(connect().ask("PING")).isEqualTo("+PONG");
    assertThat(script.untaken()).isEmpty();

    first.result().complete(SAVED);
    script.next("get").result().complete(Optional.empty());
    assertThat(wire.read()).isEqualTo("+SAVED");
    assertThat(wire.read()).isEqualTo("-CONFLICT two  lines");
    assertThat(wire.read()).isNull();
  }

  @Test
  void anEndingGatewayAnswersItsPutsAndStartsNoMore() throws Exception {
    Wire wire = start(options -> options);
    String put = Wire.encode("EV.PUT", 1, 1, 0, "a");
    wire.write(put);
    Call underWay = script.next("put");
    gateway.startNoMorePuts();
    wire.write(put);
    while (gateway.receivedBytes() < 2L * put.length()) {
      Thread.sleep(10);
    }
    underWay.result().complete(SAVED);
    assertThat(wire.read()).isEqualTo("+SAVED");
    assertThat(connect().ask("PING")).isEqualTo("+PONG");
    assertThat(script.untaken()).isEmpty();
  }

  @Test
  void fillIsTheClustersAndNotThatOfTheLastPut() throws Exception {
    Wire wire = start(options -> options);
    wire.write(Wire.encode("EV.PUT", 1, 1, 0, "a") + Wire.encode("EV.FILL"));
    script.next("put").result().complete(SAVED);
    script.next("busy").result().complete(new BusySignal(BusySignal.Cause.FULL, 910));
    assertThat(wire.read()).isEqualTo("+SAVED");
    assertThat(wire.read()).isEqualTo(910L);
  }

  @Test
  void aCommandMayArriveInAnyPieces() throws Exception {
    Wire wire = start(options -> options);
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      StringBuilder message = new StringBuilder();
      random.ints(random.nextInt(20), 0, 5).forEach(i -> message.append("\r\n$*\0".charAt(i)));
      String command = Wire.encode("ECHO", message);
      for (int at = 0, end; at < command.length(); at = end) {
        end = Math.min(command.length(), at + 1 + random.nextInt(4));
        wire.write(command.substring(at, end));
      }
      assertThat(wire.read()).isEqualTo(message.toString());
    }
  }

  @Test
  void eachConnectionIsAWorkerThatRenewsByItself() throws Exception {
    start(options -> options).send("EV.CLAIM", "WAIT", 60_000);
    ClaimOptions first = (ClaimOptions) script.next("claim").arguments()[0];
    connect().send("EV.CLAIM");
    ClaimOptions second = (ClaimOptions) script.next("claim").arguments()[0];
    assertThat(first.worker()).isNotIn(0L, second.worker());
    assertThat(first.longestHold()).isZero();
  }

  @Test
  void aClosedConnectionGivesUpItsWait() throws Exception {
    Wire wire = start(options -> options);
    wire.send("EV.CLAIM", "WAIT", 60_000);
    Call claim = script.next("claim");
    wire.close();
    assertThatThrownBy(() -> claim.result().get(60, SECONDS))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void aClaimThatArrivesForAClosedConnectionIsReleased() throws Exception {
    Wire wire = start(options -> options.withMaxConnections(1));
    wire.send("EV.CLAIM");
    script.next("claim").result().complete(List.of(script.claimOf(7)));
    Call fragments = script.next("fragments");
    wire.close();
    awaitFreeSlot();
    fragments.result().complete(List.of());
    assertGivenBack(7);
  }

  @ParameterizedTest
  @CsvSource({"NO_MAJORITY, GIVE_BACK", "DAMAGED, RELEASE"})
  void anUnreadableEventIsReturnedAndTheRestAreSent(Answer failure, Action.Kind kind)
      throws Exception {
    Wire wire = start(options -> options);
    wire.send("EV.CLAIM", "COUNT", 2);
    script.next("claim").result().complete(List.of(script.claimOf(1), script.claimOf(2)));
    script.next("fragments").result().completeExceptionally(new EvbufException(failure, ""));
    assertThat(script.next("act").arguments()).containsExactly(new Action(kind, 1, 1, 9, ""));
    script.next("fragments").result().complete(List.of(new Fragment(2, 0, new byte[1])));
    assertThat(((List<?>) wire.read()).stream().map(each -> Wire.mapOf(each).get("event")))
        .containsExactly("2");
  }

  @Test
  void aGiantIsReadOnlyAsFastAsItIsSentAndAFailureEndsTheConnection() throws Exception {
    Wire wire = start(options -> options);
    wire.send("EV.CLAIM");
    script.next("claim").result().complete(List.of(script.claimOf(1, 100, false)));
    int pages = 0;
    do {
      Fragment fragment = new Fragment(1, pages++, new byte[4 << 20]);
      script.next("readPage").result().complete(new FragmentPage(List.of(fragment), true));
      Thread.sleep(200);
    } while (!script.untaken().isEmpty() && pages < 20);
    assertThat(pages).isLessThan(20);

    FutureTask<Object> reply = new FutureTask<>(wire::read);
    new Thread(reply).start();
    script
        .next("readPage")
        .result()
        .completeExceptionally(new EvbufException(Answer.STALE_TOKEN, ""));
    assertThatThrownBy(reply::get).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void aPipelineWrittenWholeBeforeAnyReadGetsItsAnswersOrRefusals() throws Exception {
    Wire wire = start(options -> options);
    String message = "x".repeat(1 << 20);
    for (int count : new int[] {50, 150}) {
      for (int i = 0; i < count; i++) {
        wire.send("ECHO", message);
      }
      int echoed = 0;
      for (int i = 0; i < count; i++) {
        Object reply = wire.read();
        if (reply.equals(message)) {
          echoed++;
        } else {
          assertThat(reply).asString().startsWith("-FULL ").contains("read the earlier replies");
        }
      }
      assertThat(echoed).isBetween(count == 50 ? 50 : 32, 149);
    }
  }

  @Test
  void unreadRepliesOfAllConnectionsShareOneBound() throws Exception {
    start(options -> options.withMemoryBytes(16 << 20));
    Optional<byte[]> value = Optional.of(new byte[4 << 20]);
    for (int connection = 0; connection < 20; connection++) {
      connect().write(Wire.encode("EV.GET", 1, 1, 0).repeat(4));
      List<Call> gets = new ArrayList<>();
      while (gets.size() < 4) {
        gets.add(script.next("get"));
      }
      gets.forEach(get -> get.result().complete(value));
      assertThat(gateway.heldBytes()).isLessThan(17 << 20);
    }
    assertThat(connect().ask("PING")).isEqualTo("+PONG");
    for (Wire wire : wires) {
      wire.close();
    }
    while (gateway.heldBytes() != 0) {
      Thread.sleep(10);
    }
  }

  @Test
  void aGreedySenderIsNotReadPastItsBoundAndLosesNothing() throws Exception {
    Wire wire = start(options -> options);
    int count = 3 * Connection.MAX_UNANSWERED_COMMANDS;
    FutureTask<Void> sender =
        new FutureTask<>(
            () -> {
              wire.write(Wire.encode("EV.PUT", 1, 1, 0, "x".repeat(500)).repeat(count));
              return null;
            });
    new Thread(sender).start();
    List<Call> held = new ArrayList<>();
    while (held.size() < Connection.MAX_UNANSWERED_COMMANDS) {
      held.add(script.next("put"));
    }
    Thread.sleep(300);
    assertThat(script.untaken()).hasSizeLessThan(1000);
    assertThat(connect().ask("PING")).isEqualTo("+PONG");

    held.forEach(call -> call.result().complete(SAVED));
    for (int i = held.size(); i < count; i++) {
      script.next("put").result().complete(SAVED);
    }
    sender.get();
    for (int i = 0; i < count; i++) {
      assertThat(wire.read()).isEqualTo("+SAVED");
    }
  }

  @Test
  void aClientThatDoesNotReadGetsNoMoreReadsAndIsDropped() throws Exception {
    Wire wire = start(options -> options.withMaxConnections(1).withPatience(Duration.ofSeconds(1)));
    assertThat(wire.ask("PING")).as("it holds the only slot").isEqualTo("+PONG");
    wire.write(Wire.encode("EV.GET", 1, 1, 0).repeat(1000));
    Optional<byte[]> value = Optional.of(new byte[4 << 20]);
    while (!hasFreeSlot()) {
      script.untaken().forEach(call -> call.result().complete(value));
      Thread.sleep(20);
    }
    assertThat(script.untaken()).hasSizeBetween(1, 32);
  }

  @Test
  void aHalfSentCommandIsDroppedButAnIdleConnectionStays() throws Exception {
    Wire idle = start(options -> options.withPatience(Duration.ofMillis(100)));
    Wire halfway = connect();
    halfway.write("*2\r\n$4\r\nECHO\r\n$1000000\r\nabc");
    assertThat(halfway.isAtEnd()).isTrue();
    assertThat(idle.ask("PING")).isEqualTo("+PONG");
  }

  @Test
  void withFullMemoryPutsAreComparedAndDeletesPass() throws Exception {
    Wire hog = start(options -> options.withMemoryBytes(16 << 20));
    List<Call> held = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      hog.send("EV.PUT", 1, i, 0, FOUR_MIB);
      held.add(script.next("put"));
    }
    Wire other = connect();
    other.send("EV.MPUT", 1, 8, 0, FOUR_MIB, 9, 0, FOUR_MIB);
    long hash = FragmentHasher.hash(FOUR_MIB.getBytes(StandardCharsets.UTF_8), 0, 4 << 20);
    Call retry = script.next("putIfSaved");
    assertThat(retry.arguments()).startsWith("127.0.0.1", 1L, 8L, 0, "", 4 << 20, hash);
    retry.result().complete(SAVED);
    script.next("putIfSaved").result().complete(new PutResult(Answer.FULL, 250, "Wait."));
    assertThat(other.read())
        .isEqualTo(
            List.of("+SAVED", "-FULL OVERLOADED Wait. (for this fragment of the batch alone)"));
    connect().send("EV.DELETE", 1, 1, 5);
    script.next("act");

    for (Call call : held) {
      call.result().complete(SAVED);
      assertThat(hog.read()).isEqualTo("+SAVED");
    }
    other.send("EV.PUT", 1, 9, 0, FOUR_MIB);
    script.next("put");
  }

  @Test
  void theKeysOfAFullBatchDoNotCountAgainstItsSize() throws Exception {
    List<Object> words = new ArrayList<>(List.of("EV.MPUT", 1));
    for (int subdetector = 0; subdetector < 4096; subdetector++) {
      words.addAll(List.of(Long.toUnsignedString(-1), subdetector, "x".repeat(4096)));
    }
    start(options -> options).send(words.toArray());
    assertThat((byte[]) script.next("put").arguments()[5]).hasSize(4096);
  }

  @Test
  void anOversizedCommandIsRefusedAndTheConnectionLives() throws Exception {
    Wire wire = start(options -> options.withMemoryBytes(16 << 20));
    assertThat(
            wire.call(
                "EV.MPUT", 1, 1, 0, FOUR_MIB, 2, 0, FOUR_MIB.repeat(3) + "x".repeat(256 << 10)))
        .isEqualTo("-INVALID a command holds at most 16 MiB");
    assertThat(wire.call(Collections.nCopies(CommandReader.MAX_WORDS + 1, "1").toArray()))
        .isEqualTo("-INVALID a command holds at most 4096 fragments");
    assertThat(wire.ask("ECHO " + FOUR_MIB.repeat(3)).length()).isEqualTo(12 << 20);
    assertThat(script.untaken()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST / HTTP/1.1\r\n",
        "*0\r\n",
        "*-1\r\n",
        "*1\r\n*1\r\n",
        "*1\r\n:1\r\n",
        "*1\r\n$-1\r\n",
        "*1\r\n$x\r\n",
        "*1\r\n$1\r\nabc\r\n",
        "*1\r\n$99999999999\r\n",
        "$1\r\na\r\n"
      })
  void malformedInputEndsTheConnectionAfterTheEarlierReplies(String bytes) throws Exception {
    Wire wire = start(options -> options);
    wire.write(Wire.encode("PING") + bytes + Wire.encode("EV.PUT", 1, 1, 0, "a"));
    assertThat(wire.read()).isEqualTo("+PONG");
    assertThat(wire.read()).asString().startsWith("-ERR Protocol error");
    assertThat(wire.isAtEnd()).isTrue();
    assertThat(script.untaken()).isEmpty();
  }

  @Test
  void anEndlessLengthIsNotBuffered() throws Exception {
    Wire wire = start(options -> options);
    String digits = "1".repeat(1 << 16);
    wire.write("*");
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 1000; i++) {
                wire.write(digits);
              }
            })
        .isInstanceOf(IOException.class);
  }

  @Test
  void quitAnswersWhatCameBeforeItAndNothingAfter() throws Exception {
    Wire wire = start(options -> options);
    wire.write(Wire.encode("PING") + Wire.encode("QUIT") + Wire.encode("EV.CLAIM"));
    assertThat(List.of(wire.read(), wire.read())).containsExactly("+PONG", "+OK");
    assertThat(wire.isAtEnd()).isTrue();
    assertThat(script.untaken()).isEmpty();
  }

  @Test
  void onlyADeadGatewaysSocketIsReplaced(@TempDir Path folder) throws Exception {
    Path socket = folder.resolve("gateway");
    Path file = Files.writeString(folder.resolve("notes"), "precious");
    UnixDomainSocketAddress address = UnixDomainSocketAddress.of(socket);
    ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address).close();
    start(options -> options.withSocket(socket));

    for (Path taken : List.of(socket, file, folder.resolve("x".repeat(200)))) {
      assertThatThrownBy(() -> start(options -> options.withSocket(taken)))
          .hasMessageContaining("cannot listen on " + taken);
    }
    assertThat(file).hasContent("precious");
    SocketChannel.open(address).close();
  }

  private Wire start(UnaryOperator<GatewayOptions> change) throws IOException {
    GatewayOptions options = GatewayOptions.of(ClientOptions.of("never.dialled:1"), 0);
    gateway = Gateway.start(change.apply(options), threads -> script.client());
    return connect();
  }

  private void assertGivenBack(long event) throws InterruptedException {
    assertThat(script.next("act").arguments())
        .containsExactly(new Action(Action.Kind.GIVE_BACK, 1, event, 9, ""));
  }

  private Wire connect() throws IOException {
    wires.add(Wire.to(gateway));
    return wires.get(wires.size() - 1);
  }

  private void awaitFreeSlot() throws Exception {
    while (!hasFreeSlot()) {
      Thread.sleep(20);
    }
  }

  private boolean hasFreeSlot() throws Exception {
    try (Wire probe = Wire.to(gateway)) {
      String reply = probe.ask("PING");
      assertThat(reply).isIn("+PONG", "-ERR max number of clients reached");
      return reply.equals("+PONG");
    }
  }
}
