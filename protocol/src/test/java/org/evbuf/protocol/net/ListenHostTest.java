package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.protocol.Role;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The look-ups' results are given, so nothing is resolved and no socket is opened. */
class ListenHostTest {
  private static Credentials secured = Credentials.none(Role.NODE);

  @BeforeAll
  static void makeCredentials(@TempDir Path folder) throws IOException {
    Credentials.generate(folder, true, List.of());
    secured = Credentials.load(Credentials.fileOf(folder, Role.NODE));
  }

  private static InetAddress bound(Credentials credentials, String name, String... mappedTo)
      throws IOException {
    InetAddress[] addresses = new InetAddress[mappedTo.length];
    for (int i = 0; i < addresses.length; i++) {
      addresses[i] =
          InetAddress.getByAddress(name, NetUtil.createByteArrayFromIpAddressString(mappedTo[i]));
    }
    return ListenHost.of(name, "daq1", addresses).toBind(7300, credentials).getAddress();
  }

  @Test
  void theMachinesNameOnLoopbackMeansEveryInterface() throws IOException {
    assertThat(bound(secured, "daq1", "127.0.1.1").isAnyLocalAddress()).isTrue();
    assertThat(bound(secured, "DAQ1.example.org", "127.0.0.1").isAnyLocalAddress()).isTrue();
    assertThat(bound(secured, "an-alias", "127.0.1.1").isAnyLocalAddress()).isTrue();
  }

  @Test
  void aRealAddressComesBeforeTheStandIn() throws IOException {
    assertThat(bound(secured, "daq1", "127.0.1.1", "192.0.2.1").getHostAddress())
        .isEqualTo("192.0.2.1");
  }

  @Test
  void loopbackThatWasAskedForStays() throws IOException {
    assertThat(bound(secured, "localhost", "127.0.0.1").isLoopbackAddress()).isTrue();
    assertThat(bound(secured, "127.0.1.1", "127.0.1.1").isLoopbackAddress()).isTrue();
    assertThat(bound(secured, "test-node", "127.0.0.2").isLoopbackAddress()).isTrue();
  }

  @Test
  void withoutCredentialsNothingLeavesLoopback() throws IOException {
    assertThat(bound(Credentials.none(Role.NODE), "daq1", "127.0.1.1").isLoopbackAddress())
        .isTrue();
  }
}
