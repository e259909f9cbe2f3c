package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Who gives way when all of eight places are taken, or the four of one address. */
class HandshakePlacesTest {
  private final HandshakePlaces<String> places = new HandshakePlaces<>(new Bounds.Count(8, 4));
  private final Map<String, InetAddress> addresses = new HashMap<>();

  @Test
  void theOldestSilentCallerGivesWayHoweverManyAddressesTheyHave() {
    for (int host = 1; host <= 8; host++) {
      assertThat(enter("silent " + host, host)).isEmpty();
    }
    assertThat(enter("client", 9)).contains("silent 1");
    assertThat(enter("another", 9)).contains("silent 2");
  }

  @Test
  void aFloodOfSilentCallersEndsNoKeyExchange() {
    enterAndGreet("client", 1);
    for (int i = 0; i < 100; i++) {
      assertThat(enter("silent " + i, 1 + i % 3)).isNotEqualTo(Optional.of("client"));
    }
  }

  @Test
  void callersThatStallAfterTheirHelloGiveWayToOtherAddresses() {
    for (int i = 0; i < 8; i++) {
      enterAndGreet("stalled " + i, 1 + i % 2);
    }
    assertThat(enter("client", 3).orElseThrow()).startsWith("stalled");
    for (int i = 8; i < 100; i++) {
      assertThat(enterAndGreet("stalled " + i, 1 + i % 2).orElseThrow()).startsWith("stalled");
    }
  }

  @Test
  void aStormOfClientsEndsNoneOfTheirKeyExchanges() {
    for (int i = 0; i < 8; i++) {
      enterAndGreet("client " + i, i % 4);
    }
    assertThat(enter("late", 0)).contains("late");
    places.leave("client 0", addresses.get("client 0"));
    assertThat(enter("again", 0)).isEmpty();
  }

  private Optional<String> enterAndGreet(String caller, int host) {
    Optional<String> ousted = enter(caller, host);
    places.onHello(caller);
    return ousted;
  }

  private Optional<String> enter(String caller, int host) {
    addresses.put(caller, NetUtil.createInetAddressFromIpAddressString("127.0.0." + host));
    Optional<String> ousted = places.enter(caller, addresses.get(caller));
    ousted.ifPresent(each -> places.leave(each, addresses.get(each)));
    return ousted;
  }
}
