package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link.Ending;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts that are added and renewed, and sets that are replaced. */
@Timeout(120)
@Tag("slow")
class CredentialsFolderTest {
  private static final Path SET_0_5_0 = Path.of("src/test/resources/credentials-0.5.0");
  private static final InetSocketAddress FARM17 = InetSocketAddress.createUnresolved("farm17", 0);

  @TempDir Path folder;

  private Path newSet(String name, boolean tls) throws IOException {
    Credentials.generate(folder.resolve(name), tls, List.of("farm17+192.0.2.17"));
    return folder.resolve(name);
  }

  private static Credentials load(Path set, Role role) throws IOException {
    return Credentials.load(Credentials.fileOf(set, role));
  }

  private static HostCertificate served(Path set, InetSocketAddress address) throws IOException {
    return load(set, Role.OBSERVER).hostCertificate(address).orElseThrow();
  }

  private static Path copy(Path from, Path to) throws IOException {
    Files.createDirectories(to.resolve(Credentials.HOSTS_FOLDER));
    Files.createDirectories(to.resolve(Credentials.TRUST_FOLDER));
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    return to;
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  private static boolean trusts(Path set, HostCertificate server) throws IOException {
    try {
      HostKeysTest.connect(set, "farm17", server);
      return true;
    } catch (RuntimeException e) {
      assertThat(e).hasCauseInstanceOf(SSLHandshakeException.class);
      return false;
    }
  }

  @Test
  void anAddedHostIsTrustedByThoseWhoHaveTheSetAlready() throws IOException {
    Path set = newSet("set", true);
    Path client = copy(set, folder.resolve("client"));
    assertThat(CredentialsFolder.addHosts(set, List.of("Buf9+fd00::9")))
        .containsExactly(HostKeys.fileOf(set, "buf9"));
    HostCertificate server = served(set, InetSocketAddress.createUnresolved("buf9", 0));
    HostKeysTest.connect(client, "buf9", server);
    HostKeysTest.connect(client, "fd00::9", server);
    assertThat(CredentialsFolder.hostsIn(set))
        .containsExactly("buf9+fd00::9", "farm17+192.0.2.17", "localhost");
  }

  @Test
  void noHostIsSignedForWithoutTheSetsOwnKey() throws IOException {
    assertThatIOException()
        .isThrownBy(() -> CredentialsFolder.addHosts(SET_0_5_0, List.of("buf9")))
        .withMessageContaining("--replace");
    Path set = newSet("set", true);
    Path key = set.resolve(CredentialsFolder.CA_KEY_FILE);
    for (String text :
        List.of("?", Files.readString(newSet("other", true).resolve(key.getFileName())))) {
      Files.writeString(key, text);
      assertThatIOException()
          .isThrownBy(() -> CredentialsFolder.addHosts(set, List.of("buf9")))
          .withMessageContaining("key of another set");
    }
    assertThat(HostKeys.fileOf(set, "buf9")).doesNotExist();
  }

  @Test
  void aHostsCertificateSuitsBrowsersAndWarnsHalfAYearBeforeItEnds() throws Exception {
    Path file = HostKeys.fileOf(newSet("set", true), "farm17");
    X509Certificate certificate = Certificates.parse(Files.readAllBytes(file));
    Instant end = certificate.getNotAfter().toInstant();
    assertThat(Duration.between(certificate.getNotBefore().toInstant(), end))
        .isBetween(Duration.ofDays(730), Duration.ofDays(824));
    assertThat(HostKeys.warningOf(file, end, end.minus(Duration.ofDays(181)))).isEmpty();
    assertThat(HostKeys.warningOf(file, end, end.minus(Duration.ofDays(179))).orElseThrow())
        .contains("farm17.pem ends in 179 days", "--renew");
    assertThat(HostKeys.warningOf(file, end, end.plusSeconds(1)).orElseThrow())
        .contains("has ended");
  }

  @Test
  void aRunningServerTakesUpItsAddedHostAndKeepsItBesideOthers() throws Exception {
    Path set = folder.resolve("set");
    Credentials.generate(set, true, List.of());
    HostCertificate server = served(set, new InetSocketAddress(0));
    assertThat(trusts(set, server)).isFalse();
    CredentialsFolder.addHosts(set, List.of("farm17"));
    await(() -> trusts(set, server));

    Instant end = server.end();
    await(() -> Instant.now().plus(Duration.ofDays(820)).isAfter(end.plusSeconds(1)));
    CredentialsFolder.addHosts(set, List.of("farm18", "farm17"));
    await(() -> server.end().isAfter(end));
    assertThat(trusts(set, server)).isTrue();
  }

  @Test
  void aRunningServerTakesUpARenewedCertificate() throws Exception {
    Path set = newSet("set", true);
    HostCertificate server = served(set, FARM17);
    Instant end = server.end();
    // Certificates count whole seconds.
    await(() -> Instant.now().plus(Duration.ofDays(820)).isAfter(end.plusSeconds(1)));
    CredentialsFolder.addHosts(set, CredentialsFolder.hostsIn(set));
    await(() -> server.end().isAfter(end));
    HostKeysTest.connect(set, "192.0.2.17", server);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void neighbouringStepsWorkTogetherAndTheLastShutsTheOldSetOut(boolean ofLastRelease)
      throws Exception {
    Path old = ofLastRelease ? SET_0_5_0 : newSet("old", false);
    List<Path> steps = new ArrayList<>(List.of(old));
    steps.addAll(CredentialsFolder.replace(old, folder.resolve("new"), List.of()));
    for (int server = 0; server < steps.size(); server++) {
      Credentials own = load(steps.get(server), Role.NODE);
      assertThat(own.tls()).isEqualTo(ofLastRelease);
      try (Endpoint node = new Endpoint(own)) {
        String address = node.listen();
        for (int client = 0; client < steps.size(); client++) {
          Path files = steps.get(client);
          String password = Files.readString(Credentials.passwordFileOf(files, Role.WORKER));
          boolean accepted = client < 2 ? server < 3 : server > 0;
          assertThat(own.roleOfPassword(password.strip()).isPresent()).isEqualTo(accepted);
          assertThat(trusts(files, served(steps.get(server), FARM17)))
              .isEqualTo(server < 2 ? client < 3 : client > 0);
          try (Endpoint worker = new Endpoint(load(files, Role.WORKER))) {
            worker.dialAndSend(address, new byte[1]);
            if (accepted) {
              assertThat(node.nextFrame().link().role()).isEqualTo(Role.WORKER);
            } else {
              assertThat(worker.nextClose().ending()).isEqualTo(Ending.DENIED);
            }
          }
        }
      }
    }
    assertThat(CredentialsFolder.hostsIn(steps.get(3)))
        .containsExactly("farm17+192.0.2.17", "localhost");
    assertThat(CredentialsFolder.addHosts(steps.get(3), List.of("buf9"))).hasSize(1);
    assertThatThrownBy(() -> CredentialsFolder.replace(steps.get(2), folder, List.of()))
        .hasMessageContaining("step 3");
  }

  @Test
  void runningProgramsFollowTheirFilesAndOneThatStaysBehindIsCutOff() throws Exception {
    Path machine = copy(SET_0_5_0, folder.resolve("machine"));
    List<Path> steps = CredentialsFolder.replace(SET_0_5_0, folder.resolve("new"), List.of());
    long newSet = load(steps.get(2), Role.NODE).used().setId();
    Credentials nodes = load(machine, Role.NODE);
    HostCertificate server = served(machine, FARM17);
    try (Endpoint node = new Endpoint(nodes).echoing();
        Endpoint worker = new Endpoint(load(machine, Role.WORKER));
        Endpoint behind = new Endpoint(load(SET_0_5_0, Role.WORKER))) {
      String address = node.listen();
      worker.dialAndSend(address, new byte[1]);
      worker.nextFrame();
      behind.dialAndSend(address, new byte[1]);
      behind.nextFrame();

      copy(steps.get(0), machine);
      await(() -> nodes.accepted(newSet).isPresent());
      copy(steps.get(1), machine);
      assertThat(worker.nextClose().reason()).contains("replaced");
      Link renewed = worker.dialAndSend(address, new byte[1]);
      worker.nextFrame();
      await(() -> trusts(steps.get(2), server));
      assertThat(behind.closes).isEmpty();

      copy(steps.get(2), machine);
      assertThat(behind.nextClose().ending()).isEqualTo(Ending.BROKEN);
      behind.dialAndSend(address, new byte[1]);
      assertThat(behind.nextClose().reason()).contains("replaced");
      worker.run(() -> Endpoint.sendNow(renewed, new byte[] {7}));
      assertThat(worker.nextFrame().bytes()).containsExactly(7);
      assertThat(worker.closes).isEmpty();
    }
  }

  @Test
  void anUpgradeAddsTheArchiverWhileTheOtherRolesKeepTheirFiles() throws Exception {
    Path machine = copy(SET_0_5_0, folder.resolve("machine"));
    Path upgraded = folder.resolve("upgraded");
    Credentials.upgrade(SET_0_5_0, upgraded, List.of());
    String password = load(upgraded, Role.ARCHIVER).password();
    Credentials nodes = load(machine, Role.NODE);
    try (Endpoint node = new Endpoint(nodes);
        Endpoint archiver = new Endpoint(load(upgraded, Role.ARCHIVER));
        Endpoint worker = new Endpoint(load(SET_0_5_0, Role.WORKER))) {
      String address = node.listen();
      archiver.dialAndSend(address, new byte[1]);
      assertThat(archiver.nextClose().reason()).contains("credentials --upgrade");
      assertThat(nodes.roleOfPassword(password)).isEmpty();

      copy(upgraded, machine);
      await(() -> nodes.roleOfPassword(password).isPresent());
      archiver.dialAndSend(address, new byte[1]);
      assertThat(node.nextFrame().link().role()).isEqualTo(Role.ARCHIVER);
      worker.dialAndSend(address, new byte[1]);
      assertThat(node.nextFrame().link().role()).isEqualTo(Role.WORKER);
    }
    assertThat(nodes.roleOfPassword(load(SET_0_5_0, Role.WORKER).password())).contains(Role.WORKER);
    assertThat(trusts(SET_0_5_0, served(upgraded, FARM17))).isTrue();
  }

  @Test
  void aReplacementOfAnOlderSetHasTheArchiverFromItsFirstStep() throws Exception {
    Path step = CredentialsFolder.replace(SET_0_5_0, folder.resolve("new"), List.of()).get(0);
    try (Endpoint node = new Endpoint(load(step, Role.NODE));
        Endpoint archiver = new Endpoint(load(step, Role.ARCHIVER))) {
      archiver.dialAndSend(node.listen(), new byte[1]);
      assertThat(node.nextFrame().link().role()).isEqualTo(Role.ARCHIVER);
    }
  }

  @Test
  void aWrongFileLeavesARunningProgramAsItWas() throws Exception {
    Path step = CredentialsFolder.replace(SET_0_5_0, folder.resolve("new"), List.of()).get(1);
    String right = Files.readString(Credentials.fileOf(step, Role.NODE));
    List<String> texts =
        List.of(
            right.substring(0, right.length() / 2),
            Files.readString(Credentials.fileOf(step, Role.WORKER)),
            Files.readString(Credentials.fileOf(newSet("unrelated", true), Role.NODE)),
            right);
    List<Credentials> programs = new ArrayList<>();
    for (String text : texts) {
      Path machine = copy(SET_0_5_0, folder.resolve("machine" + programs.size()));
      programs.add(load(machine, Role.NODE));
      Files.writeString(Credentials.fileOf(machine, Role.NODE), text);
    }
    // Files are polled in turn, so the others have been looked at when the last one has.
    String password = load(SET_0_5_0, Role.NODE).password();
    Credentials last = programs.remove(programs.size() - 1);
    await(() -> !last.password().equals(password));
    assertThat(programs).extracting(Credentials::password).containsOnly(password);
  }

  /** Tools such as rsync tell files of one size apart only by the second of their last change. */
  @Test
  void eachFileIsLaterThanTheOneThatItReplaces() throws IOException {
    Path previous = newSet("old", true);
    for (Path step : CredentialsFolder.replace(previous, folder.resolve("next"), List.of())) {
      try (Stream<Path> files = Files.walk(step)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          assertThat(secondOf(file))
              .as(file.toString())
              .isGreaterThan(secondOf(previous.resolve(step.relativize(file))));
        }
      }
      previous = step;
    }
    long before = secondOf(HostKeys.fileOf(previous, "farm17"));
    assertThat(CredentialsFolder.addHosts(previous, List.of("farm17")))
        .singleElement()
        .matches(file -> secondOf(file) > before);
  }

  private static long secondOf(Path file) {
    return file.toFile().lastModified() / 1000;
  }
}
