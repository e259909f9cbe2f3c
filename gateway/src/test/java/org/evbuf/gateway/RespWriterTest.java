package org.evbuf.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RespWriterTest {
  @Test
  void anIdThatADoubleCouldRoundIsAString() {
    RespWriter out = new RespWriter(2).id(9_007_199_254_740_991L).id(9_007_199_254_740_993L);
    assertThat(new String(out.pieces().get(0), US_ASCII))
        .isEqualTo(":9007199254740991\r\n$16\r\n9007199254740993\r\n");
  }
}
