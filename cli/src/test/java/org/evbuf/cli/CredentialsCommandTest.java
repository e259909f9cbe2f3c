package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.stream.Stream;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.CredentialsFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsCommandTest {
  private static final Path OLD = Path.of("../protocol/src/test/resources/credentials-0.4.0");

  @Test
  void anUpgradeKeepsThePasswordsAndMayNameOtherHosts(@TempDir Path folder) throws IOException {
    String[] words = {"credentials", "--upgrade=" + OLD, "--out=" + folder, "--host=a+b,c"};
    assertThat(Main.commandLine(words).execute(words)).isEqualTo(Exit.OK);

    for (Role role : Role.values()) {
      assertThat(Credentials.load(Credentials.fileOf(folder, role)).role()).isEqualTo(role);
    }
    for (Role role : EnumSet.complementOf(EnumSet.of(Role.ARCHIVER))) {
      assertThat(Credentials.passwordFileOf(folder, role))
          .hasSameTextualContentAs(Credentials.passwordFileOf(OLD, role));
    }
    assertThat(folder.resolve(Credentials.HOSTS_FOLDER).toFile().list())
        .containsExactlyInAnyOrder("localhost.pem", "a.pem", "c.pem");
  }

  @Test
  void hostsAreAddedAndRenewedAndASetIsReplaced(@TempDir Path folder) throws IOException {
    Path set = folder.resolve("set");
    assertThat(run("--out=" + set, "--host=a")).isEqualTo(Exit.OK);
    assertThat(run("--add-to=" + set, "--host=b+c")).isEqualTo(Exit.OK);
    String before = Files.readString(set.resolve("hosts/b.pem"));
    assertThat(run("--renew=" + set)).isEqualTo(Exit.OK);
    assertThat(Files.readString(set.resolve("hosts/b.pem"))).isNotEqualTo(before);
    assertThat(run("--replace=" + set, "--out=" + folder)).isEqualTo(Exit.OK);
    assertThat(CredentialsFolder.hostsIn(folder.resolve("3")))
        .containsExactly("a", "b+c", "localhost");

    assertThat(run()).isEqualTo(Exit.USAGE);
    assertThat(run("--add-to=" + set)).isEqualTo(Exit.USAGE);
    assertThat(run("--replace=" + set)).isEqualTo(Exit.USAGE);
    assertThat(run("--renew=" + set, "--replace=" + set)).isEqualTo(Exit.USAGE);
  }

  private static int run(String... options) {
    String[] words =
        Stream.concat(Stream.of("credentials"), Stream.of(options)).toArray(String[]::new);
    return Main.commandLine(words).execute(words);
  }
}
