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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
          List.of(
              Credentials.fileOf(folder, role),
              Credentials.passwordFileOf(folder, role),
              folder.resolve(CredentialsFolder.CA_KEY_FILE),
              HostKeys.fileOf(folder, "gateway.example"))) {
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
        for (String secret : List.of(theirs.password(), asText(theirs.privateKey()))) {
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

  @ParameterizedTest
  @ValueSource(strings = {"\r\n", "  \n", " \t\r\n\r\n", "\r", "\n  "})
  void aByteOrderMarkLineEndingsAndSpacesDoNotMatter(String ending, @TempDir Path other)
      throws IOException {
    Files.createDirectory(other.resolve("hosts"));
    for (String name : List.of("worker.credentials", "hosts/localhost.pem")) {
      String text = Files.readString(folder.resolve(name));
      Files.writeString(other.resolve(name), "\uFEFF" + text.replace("\n", ending));
    }
    Credentials worker = Credentials.load(other.resolve("worker.credentials"));
    assertThat(worker.password()).isEqualTo(load(Role.WORKER).password());
    assertThat(worker.hostCertificate(new InetSocketAddress(0))).isPresent();
  }

  @Test
  void aSetOfTheLastReleaseIsUpgradedWithItsPasswordsAndHosts(@TempDir Path other)
      throws Exception {
    Path old = Path.of(getClass().getResource("/credentials-0.4.0").toURI());
    assertThatThrownBy(() -> Credentials.load(Credentials.fileOf(old, Role.WORKER)))
        .hasMessageContaining("evbuf credentials --upgrade");

    Credentials.upgrade(old, other, List.of());
    for (Role role : Role.values()) {
      Credentials upgraded = Credentials.load(Credentials.fileOf(other, role));
      Path source = role == Role.ARCHIVER ? other : old;
      String password = Files.readString(Credentials.passwordFileOf(source, role)).strip();
      assertThat(upgraded.roleOfPassword(password)).contains(role);
      assertThat(Credentials.passwordFileOf(other, role)).hasContent(password);
      assertThat(upgraded.tls()).isFalse();
      assertThat(upgraded.caPem()).isNotEqualTo(Files.readString(old.resolve("ca.pem")));
    }
    assertThat(other.resolve("hosts").toFile().list())
        .containsExactlyInAnyOrder("localhost.pem", "farm17.pem", "10.0.0.1.pem", "fd00::1.pem");
    assertThatThrownBy(() -> Credentials.upgrade(other, other.resolve("again"), List.of()))
        .hasMessageContaining("needs no upgrade");
  }

  @Test
  void onlyCredentialsAllowListeningBeyondLoopback() throws IOException {
    InetSocketAddress everywhere = new InetSocketAddress(7000);
    load(Role.NODE).checkMayListenOn(everywhere);
    assertThatThrownBy(() -> Credentials.none(Role.NODE).checkMayListenOn(everywhere))
        .hasMessageContaining("needs credentials");
  }
}
