package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.client.ClientOptions;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostKeyTest {
  @Test
  void aRolesFileWithoutAHostsKeyStartsNoGateway(@TempDir Path set, @TempDir Path machine)
      throws IOException {
    Credentials.generate(set, true, List.of());
    Path file = Files.copy(Credentials.fileOf(set, Role.OBSERVER), machine.resolve("credentials"));
    ClientOptions cluster =
        ClientOptions.of("127.0.0.1:7400").withCredentials(Credentials.load(file));
    assertThatIOException()
        .isThrownBy(() -> Gateway.start(GatewayOptions.of(cluster, 0)))
        .withMessageContaining("needs this host's key");
  }
}
