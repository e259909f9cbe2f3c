package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  @TempDir static Path folder;

  @BeforeAll
  static void generate() throws IOException {
    Credentials.generate(folder, true, List.of("gateway.example"));
  }

  private static Credentials load(Role role) throws IOException {
    return Credentials.load(Credentials.fileOf(folder, role));
  }

  private static String asText(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  @Test
  void secretFilesAreForTheirOwnerAlone() throws IOException {
    for (Role role : Role.values()) {
      for (Path file :
          List.of(Credentials.fileOf(folder, role), Credentials.passwordFileOf(folder, role))) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
      }
    }
    assertThat(folder.resolve(Credentials.CA_FILE)).hasContent(load(Role.WORKER).caPem());
  }

  @Test
  void noFileHoldsAnotherRolesSecrets() throws IOException {
    for (Role holder : Role.values()) {
      String held = asText(Codec.of(Keyring.class).encode(load(holder).keyring()));
      for (Role owner : Role.values()) {
        Keyring theirs = load(owner).keyring();
        for (String secret :
            List.of(asText(theirs.linkKey()), theirs.password(), asText(theirs.privateKey()))) {
          assertThat(held.contains(secret))
              .as("%s holds %s's", holder, owner)
              .isEqualTo(holder == owner);
        }
      }
    }
  }

  @Test
  void anyRoleCanTellWhoseAPasswordIs() throws IOException {
    Credentials observer = load(Role.OBSERVER);
    for (Role role : Role.values()) {
      String password = Files.readString(Credentials.passwordFileOf(folder, role)).strip();
      assertThat(observer.roleOfPassword(password)).contains(role);
      assertThat(observer.roleOfPassword(password + "0")).isEmpty();
    }
    assertThat(observer.roleOfPassword("")).isEmpty();
  }

  @Test
  void printingShowsNoSecret() throws IOException {
    Credentials worker = load(Role.WORKER);
    assertThat(worker + " " + worker.keyring())
        .isEqualTo("WORKER with credentials the keys of role WORKER");
  }

  @Test
  void generatingAgainOverwritesNothing() throws IOException {
    String password = load(Role.READOUT).password();
    assertThatThrownBy(() -> Credentials.generate(folder, true, List.of()))
        .hasMessageContaining("exists");
    assertThat(load(Role.READOUT).password()).isEqualTo(password);
  }

  @Test
  void aBadHostNameLeavesNothingBehind(@TempDir Path other) {
    assertThatThrownBy(() -> Credentials.generate(other.resolve("new"), true, List.of("a b")))
        .hasMessageContaining("'a b'");
    assertThat(other).isEmptyDirectory();
  }

  @Test
  void aWrongOrDamagedFileIsAClearError(@TempDir Path other) throws IOException {
    String text = Files.readString(Credentials.fileOf(folder, Role.WORKER));
    Path cut = Files.writeString(other.resolve("cut"), text.substring(0, text.length() / 2));
    assertThatThrownBy(() -> Credentials.load(cut)).hasMessageContaining("damaged");
    assertThatThrownBy(() -> Credentials.load(folder)).hasMessageContaining("no credentials file");
    assertThatThrownBy(() -> Credentials.load(Credentials.passwordFileOf(folder, Role.WORKER)))
        .hasMessageContaining("not a credentials file");
  }

  @Test
  void onlyCredentialsAllowListeningBeyondLoopback() throws IOException {
    InetSocketAddress everywhere = new InetSocketAddress(7000);
    load(Role.NODE).checkMayListenOn(everywhere);
    assertThatThrownBy(() -> Credentials.none(Role.NODE).checkMayListenOn(everywhere))
        .hasMessageContaining("needs credentials");
  }
}
