package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.protocol.wire.Release;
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
  void bothEndsLeaveTlsOnlyIfTheirOwnFilesSaySo(@TempDir Path encrypted) throws IOException {
    Credentials.generate(encrypted, true, List.of());
    for (Path set : List.of(folder, encrypted)) {
      Party dialler = new Party(Credentials.load(Credentials.fileOf(set, Role.WORKER)));
      Party acceptor = new Party(Credentials.load(Credentials.fileOf(set, Role.NODE)));
      dialler.shakeHandsWith(acceptor);
      for (Party party : List.of(dialler, acceptor)) {
        assertThat(party.opened).isEqualTo(Role.WORKER);
        assertThat(party.underTls).isEqualTo(set.equals(encrypted));
      }
    }
  }

  @Test
  void theMessagesWithoutTheTlsHandshakeOpenNothingAtEitherEnd() {
    Party dialler = new Party(worker);
    Party acceptor = new Party(node);
    dialler.shakeHandsWith(acceptor);

    Party laterAcceptor = new Party(node);
    dialler.sent.forEach(laterAcceptor::receive);
    assertThatThrownBy(() -> laterAcceptor.receive(dialler.lastSent()))
        .isInstanceOf(MalformedException.class);
    laterAcceptor.handshake.onTlsOpened();
    assertThat(laterAcceptor.opened).isNull();
    assertThat(laterAcceptor.denial).contains("don't prove");

    Party laterDialler = new Party(worker);
    laterDialler.handshake.greet();
    acceptor.sent.forEach(laterDialler::receive);
    assertThat(laterDialler.opened).isNull();
    assertThat(laterDialler.denial).contains("didn't prove");
  }

  @Test
  void aDiallerWithCredentialsRefusesToSkipTheProof() {
    Party dialler = new Party(worker);
    dialler.handshake.greet();
    byte[] welcome =
        Handshake.CODEC.encode(new Handshake.Welcome(Release.OWN, Release.OWN, Optional.empty()));
    assertThatThrownBy(() -> dialler.receive(welcome)).isInstanceOf(MalformedException.class);
  }

  @Test
  void aRefusalNamesTheNodesCluster() {
    Party dialler = new Party(worker);
    Party acceptor = new Party(Credentials.none(Role.NODE));
    acceptor.clusterId = -8;
    dialler.shakeHandsWith(acceptor);
    assertThat(Denials.mayBeFromAnother(-8, dialler.denial)).isFalse();
    assertThat(Denials.mayBeFromAnother(8, dialler.denial)).isTrue();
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
