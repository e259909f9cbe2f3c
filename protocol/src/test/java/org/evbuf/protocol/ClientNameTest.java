package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ClientNameTest {
  @Test
  void textStaysButForWhatWouldSteerATerminal() {
    assertThat(ClientName.of(" µ-Kammer <3> \"a\" ")).isEqualTo("µ-Kammer <3> \"a\"");
    assertThat(ClientName.of("a\033[2J\nb")).isEqualTo("a<1B>[2J<A>b");
  }

  @Test
  void longNamesStayApart() {
    assertThat(ClientName.of("h".repeat(200) + ":1"))
        .isNotEqualTo(ClientName.of("h".repeat(200) + ":2"));
  }

  @Test
  void anyTextGivesANameThatANodeLeavesAsItIs() {
    Random random = new Random(1);
    int[] alphabet = {'a', 'a', ' ', 0, 0x9b, 0x202e, 0xd800, 0x1f600};
    for (int i = 0; i < 2_000; i++) {
      int[] text =
          random.ints(random.nextInt(130), 0, alphabet.length).map(n -> alphabet[n]).toArray();
      String name = ClientName.of(new String(text, 0, text.length));
      assertThat(name)
          .hasSizeLessThanOrEqualTo(ClientName.MAX_CHARS)
          .doesNotContainPattern("\\p{C}")
          .isEqualTo(ClientName.of(name));
    }
  }
}
