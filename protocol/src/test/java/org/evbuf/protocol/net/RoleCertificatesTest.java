package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link.Ending;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A role's key opens links in that role alone, whatever its file is edited to say. */
class RoleCertificatesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeRefusesOneRolesKeyForAnother(boolean tls) throws Exception {
    Credentials.generate(folder, tls, List.of());
    try (Endpoint node = new Endpoint(load(Role.NODE))) {
      String address = node.listen();
      for (Role holder : Role.values()) {
        for (Role wanted : Role.values()) {
          try (Endpoint client = new Endpoint(relabelled(keyring(holder), wanted))) {
            client.dialAndSend(address, new byte[1]);
            if (wanted == holder) {
              assertThat(node.nextFrame().link().role()).isEqualTo(holder);
            } else {
              assertThat(client.nextClose().ending())
                  .as("%s as %s", holder, wanted)
                  .isEqualTo(Ending.DENIED);
            }
          }
        }
      }
      assertThat(node.frames).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyANodeMayDialForAClient(boolean tls) throws Exception {
    Credentials.generate(folder, tls, List.of());
    try (Endpoint node = new Endpoint(load(Role.NODE));
        Endpoint peer = new Endpoint(load(Role.NODE));
        Endpoint worker = new Endpoint(load(Role.WORKER))) {
      String address = node.listen();
      peer.run(
          () -> Endpoint.sendNow(peer.transport.dialFor(Role.READOUT, address, peer), new byte[1]));
      Link accepted = node.nextFrame().link();
      assertThat(accepted.role()).isEqualTo(Role.READOUT);
      assertThat(accepted.forwarded()).isTrue();

      worker.run(() -> worker.transport.dialFor(Role.OPERATOR, address, worker));
      assertThat(worker.nextClose().ending()).isEqualTo(Ending.DENIED);
    }
  }

  @Test
  void aClientsRoleThatWasChangedOnThePathOpensNoLink() throws IOException {
    Credentials.generate(folder, true, List.of());
    Party dialler = new Party(load(Role.NODE));
    Party node = new Party(load(Role.NODE));
    dialler.handshake.actFor(Role.OBSERVER);
    dialler.handshake.greet();
    Handshake.HelloFor sent = (Handshake.HelloFor) Handshake.CODEC.decode(dialler.lastSent());
    node.receive(Handshake.CODEC.encode(new Handshake.HelloFor(Role.OPERATOR, sent.hello())));
    dialler.receive(node.lastSent());
    node.peerCertificate = keyring(Role.NODE).certificateOf(Role.NODE);
    dialler.peerCertificate = node.peerCertificate;
    node.handshake.onTlsOpened();
    dialler.receive(node.lastSent());
    assertThat(dialler.opened).isNull();
    assertThat(dialler.denial).contains("another role");
  }

  /**
   * A file relabelled as a node's no longer trusts the node, so this takes the node's side alone.
   */
  @Test
  void aNodeTakesNoClientsCertificateForANodes() throws IOException {
    Credentials.generate(folder, true, List.of());
    Party dialler = new Party(load(Role.NODE));
    dialler.handshake.greet();
    for (Role holder : Role.values()) {
      Party node = new Party(load(Role.NODE));
      node.receive(dialler.lastSent());
      node.peerCertificate = keyring(holder).certificateOf(holder);
      node.handshake.onTlsOpened();
      assertThat(node.opened).isEqualTo(holder == Role.NODE ? Role.NODE : null);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClientRefusesEveryClientRolesKeyForANodes(boolean tls) throws Exception {
    Credentials.generate(folder, tls, List.of());
    for (Role holder : List.of(Role.READOUT, Role.WORKER, Role.OBSERVER, Role.OPERATOR)) {
      for (Credentials wrong : List.of(load(holder), relabelled(keyring(holder), Role.NODE))) {
        try (Endpoint server = new Endpoint(wrong);
            Endpoint worker = new Endpoint(load(Role.WORKER))) {
          worker.dialAndSend(server.listen(), new byte[1]);
          assertThat(worker.nextClose().ending()).as("%s", holder).isEqualTo(Ending.DENIED);
          assertThat(server.frames).isEmpty();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeRefusesAKeyThatIsNotItsSets(boolean tls, @TempDir Path other) throws Exception {
    Credentials.generate(folder, tls, List.of());
    Credentials.generate(other, tls, List.of());
    Keyring foreign = Keyring.read(Credentials.fileOf(other, Role.WORKER));
    byte[] foreignCertificate = foreign.certificateOf(Role.WORKER);
    for (byte[] shown :
        List.of(foreignCertificate, keyring(Role.WORKER).certificateOf(Role.WORKER))) {
      // The set's own certificate is public, and is refused without its key.
      try (Endpoint node = new Endpoint(load(Role.NODE));
          Endpoint client = new Endpoint(edited(Role.WORKER, foreign.privateKey(), shown))) {
        client.dialAndSend(node.listen(), new byte[1]);
        assertThat(client.nextClose().ending()).isEqualTo(Ending.DENIED);
        assertThat(node.frames).isEmpty();
      }
    }
  }

  private Credentials load(Role role) throws IOException {
    return Credentials.load(Credentials.fileOf(folder, role));
  }

  private Keyring keyring(Role role) throws IOException {
    return Keyring.read(Credentials.fileOf(folder, role));
  }

  private Credentials relabelled(Keyring own, Role wanted) throws IOException {
    return edited(wanted, own.privateKey(), own.certificateOf(own.role()));
  }

  /** The set's file for a role, with another key and certificate in place of the role's. */
  private Credentials edited(Role role, byte[] key, byte[] certificate) throws IOException {
    Keyring real = keyring(role);
    List<byte[]> certificates = new ArrayList<>(real.certificates());
    certificates.set(role.ordinal(), certificate);
    Keyring edited =
        new Keyring(
            real.setId(),
            role,
            real.tls(),
            "",
            real.passwordHashes(),
            key,
            certificates,
            real.caCertificate());
    return Credentials.load(
        Files.writeString(folder.resolve("edited"), Keyring.textOf(List.of(edited))));
  }
}
