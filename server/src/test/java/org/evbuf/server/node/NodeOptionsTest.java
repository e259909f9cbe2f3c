package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checking options opens no socket. */
class NodeOptionsTest {
  private static final NodeOptions LOCAL = listeningOn("127.0.0.1:7000");

  private static NodeOptions listeningOn(String address) {
    return NodeOptions.of(Path.of("data"), 1 << 30, address);
  }

  private static void assertRefused(NodeOptions options, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(options::checked)
        .withMessageContaining(message);
  }

  @Test
  void onLoopbackEachNodeIsItsOwnZone() {
    assertThat(LOCAL.checked().advertise()).isEqualTo("127.0.0.1:7000");
    assertThat(LOCAL.checked().zone()).isEqualTo("127.0.0.1:7000");
    assertThat(listeningOn("[::1]:7000").checked().zone()).isEqualTo("[::1]:7000");
    assertThat(LOCAL.withZone("rack-4").checked().zone()).isEqualTo("rack-4");
  }

  @Test
  void elsewhereTheMachineIsTheZone(@TempDir Path folder) throws IOException {
    Credentials.generate(folder, true, List.of());
    NodeOptions everywhere =
        listeningOn("0.0.0.0:7000")
            .withCredentials(Credentials.load(Credentials.fileOf(folder, Role.NODE)));
    assertRefused(everywhere, "give an address to advertise");
    assertThat(everywhere.withAdvertise("192.0.2.1:7000").checked().zone()).isEqualTo("192.0.2.1");
  }

  @Test
  void eachWrongSettingIsNamed() {
    assertRefused(listeningOn("7000"), "listen address '7000' is not HOST:PORT");
    assertRefused(listeningOn("127.0.0.1:0"), "a port other than 0");
    assertRefused(listeningOn("0.0.0.0:7000"), "needs credentials");
    assertRefused(LOCAL.withAdvertise("localhost:99999"), "advertised address 'localhost:99999'");
    assertRefused(LOCAL.withSeeds(List.of("localhost:1", "localhost")), "seed 'localhost'");
    assertRefused(LOCAL.withZone("two words"), "zone 'two words'");
    assertRefused(LOCAL.withCredentials(Credentials.none(Role.WORKER)), "not WORKER");
  }
}
