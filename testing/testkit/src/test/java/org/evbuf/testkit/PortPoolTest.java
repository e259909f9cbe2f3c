package org.evbuf.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.NetUtil;
import java.net.BindException;
import java.net.DatagramSocket;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortPoolTest {
  @Test
  void reservedPortsAreFreeToListenOnButCannotBeLockedAgain() {
    int first = PortPool.reserve(10);

    assertThat(IntStream.range(first, first + 10))
        .allMatch(PortPool::isFree)
        .allSatisfy(
            port ->
                assertThatThrownBy(() -> new DatagramSocket(port, NetUtil.LOCALHOST4).close())
                    .isInstanceOf(BindException.class));
  }
}
