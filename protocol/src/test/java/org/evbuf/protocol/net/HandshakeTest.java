package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.MalformedException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandshakeTest {
  @TempDir static Path folder;
  private static Credentials node;
  private static Credentials worker;

  @BeforeAll
  static void generate() throws IOException {
    Credentials.generate(folder, false, List.of());
    node = Credentials.load(Credentials.fileOf(folder, Role.NODE));
    worker = Credentials.load(Credentials.fileOf(folder, Role.WORKER));
  }

  @Test
  void noSecretCrossesTheWire() {
    Party dialler = new Party(worker);
    Party acceptor = new Party(node);
    dialler.shakeHandsWith(acceptor);
    assertThat(acceptor.opened).isEqualTo(Role.WORKER);
    assertThat(dialler.opened).isEqualTo(Role.WORKER);
    Keyring.Verifier verifier = worker.keyring().verifierOf(Role.WORKER);
    List<String> secrets =
        Stream.of(worker.keyring().linkKey(), verifier.linkKeyHash(), verifier.answerKey())
            .map(bytes -> new String(bytes, ISO_8859_1))
            .toList();
    Stream.concat(dialler.sent.stream(), acceptor.sent.stream())
        .forEach(frame -> assertThat(new String(frame, ISO_8859_1)).doesNotContain(secrets));
  }

  @Test
  void aRecordedHandshakeOpensNothingAtEitherEnd() {
    Party dialler = new Party(worker);
    Party acceptor = new Party(node);
    dialler.shakeHandsWith(acceptor);

    Party laterAcceptor = new Party(node);
    dialler.sent.forEach(laterAcceptor::receive);
    assertThat(laterAcceptor.opened).isNull();
    assertThat(laterAcceptor.denial).contains("don't prove");

    Party laterDialler = new Party(worker);
    laterDialler.handshake.greet();
    acceptor.sent.forEach(laterDialler::receive);
    assertThat(laterDialler.opened).isNull();
    assertThat(laterDialler.denial).contains("didn't prove");
  }

  /** Even a node's file, which can check every role. */
  @Test
  void aFileEditedToNameAnotherRoleProvesNothing() throws IOException {
    for (Role holder : Role.values()) {
      Keyring own = Keyring.read(Credentials.fileOf(folder, holder));
      for (Role wanted : Role.values()) {
        Keyring.Verifier best = own.verifierOf(holder == Role.NODE ? wanted : holder);
        Keyring edited =
            new Keyring(
                own.setId(),
                wanted,
                false,
                own.linkKey(),
                own.password(),
                own.passwordHashes(),
                List.of(new Keyring.Verifier(wanted, best.linkKeyHash(), best.answerKey())),
                own.privateKey(),
                own.certificate(),
                own.nodeCertificate(),
                own.caCertificate());
        Party acceptor = new Party(node);
        new Party(Credentials.load(Files.writeString(folder.resolve("edited"), edited.toText())))
            .shakeHandsWith(acceptor);
        assertThat(acceptor.opened).isEqualTo(wanted == holder ? holder : null);
      }
    }
  }

  @Test
  void aDiallerWithCredentialsRefusesToSkipTheProof() {
    Party dialler = new Party(worker);
    dialler.handshake.greet();
    byte[] welcome = Handshake.CODEC.encode(new Handshake.Welcome(new byte[0]));
    assertThatThrownBy(() -> dialler.receive(welcome)).isInstanceOf(MalformedException.class);
  }

  @Test
  void anotherVersionIsToldWhy() {
    Party acceptor = new Party(node);
    acceptor.receive(Handshake.CODEC.encode(new Handshake.Hello(Handshake.MAGIC, 99, new byte[3])));
    assertThat(Handshake.CODEC.decode(acceptor.lastSent()))
        .isEqualTo(
            new Handshake.Refusal(
                "the node speaks protocol version 2 to clients and 4 to nodes, not 99"));
  }

  @Test
  void theFirstReleasesClientsGetInAndItsNodesDoNot() {
    assertThat(greetedByFirstRelease(Role.WORKER).opened).isEqualTo(Role.WORKER);
    assertThat(greetedByFirstRelease(Role.NODE).denial).endsWith("3 to nodes, not 1");
  }

  private static Party greetedByFirstRelease(Role role) {
    byte[] introduction =
        Handshake.Introduction.CODEC.encode(
            new Handshake.Introduction(role, false, 0, new byte[0]));
    Party acceptor = new Party(Credentials.none(Role.NODE));
    acceptor.receive(Handshake.CODEC.encode(new Handshake.Hello(Handshake.MAGIC, 2, introduction)));
    return acceptor;
  }

  @Test
  void aRefusalCannotForgeALogLine() {
    Party dialler = new Party(worker);
    dialler.handshake.greet();
    dialler.receive(Handshake.CODEC.encode(new Handshake.Refusal("no\nERROR")));
    assertThat(dialler.denial).isEqualTo("no?ERROR");
  }

  @Test
  void mutatedHandshakesAreRefusedOrMalformed() throws IOException {
    HandshakeFuzzer fuzzer = new HandshakeFuzzer(folder);
    List<byte[]> seeds = fuzzer.seeds();
    Random random = new Random(1);
    Set<HandshakeFuzzer.Outcome> outcomes = new TreeSet<>();
    for (int i = 0; i < 5_000; i++) {
      byte[] input = seeds.get(i % seeds.size()).clone();
      input[random.nextInt(input.length)] = (byte) random.nextInt();
      outcomes.add(fuzzer.run(input));
    }
    assertThat(outcomes).containsExactly(HandshakeFuzzer.Outcome.values());
  }
}
