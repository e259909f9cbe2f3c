package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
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
      assertThat(Credentials.passwordFileOf(folder, role))
          .hasSameTextualContentAs(Credentials.passwordFileOf(OLD, role));
    }
    assertThat(folder.resolve(Credentials.HOSTS_FOLDER).toFile().list())
        .containsExactlyInAnyOrder("localhost.pem", "a.pem", "c.pem");
  }
}
