package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmFlagsTest {
  @Test
  void aNodeWithOneCoreKeepsTheOptimisingCompilerOnlyForTls() {
    int nodes = Runtime.getRuntime().availableProcessors();
    assertThat(JvmFlags.of(1 << 30, nodes, false)).contains("-XX:TieredStopAtLevel=1");
    assertThat(JvmFlags.of(1 << 30, nodes, true)).contains("-XX:TieredStopAtLevel=4");
  }

  @Test
  void onlyANodeOfSomeSizeWithACoreOfItsOwnWarmsUp() {
    int cores = Runtime.getRuntime().availableProcessors();
    String none = "-D" + JvmFlags.WARM_UP_S + "=0";
    assertThat(JvmFlags.of(1 << 30, cores, false)).doesNotContain(none);
    assertThat(JvmFlags.of(1 << 30, cores + 1, false)).contains(none);
    assertThat(JvmFlags.of(512 << 20, 1, false)).contains(none);
  }
}
