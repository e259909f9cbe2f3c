package org.evbuf.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;

class OptimisingCompilerTest {
  @Test
  void theJvmTakesTheDirective() throws Exception {
    assertThat(ask("compilerDirectivesPrint")).doesNotContain("org/evbuf/");
    OptimisingCompiler.stop();
    try {
      assertThat(ask("compilerDirectivesPrint")).contains("org/evbuf/", "Exclude:true");
    } finally {
      ask("compilerDirectivesRemove");
    }
  }

  @Test
  void itGoesOnWhereItHasACoreOrTheWarmUpWasStarved() {
    assertThat(OptimisingCompiler.shouldStop(2, 40_000)).isTrue();
    assertThat(OptimisingCompiler.shouldStop(4, 40_000)).isFalse();
    assertThat(OptimisingCompiler.shouldStop(2, 3_000)).isFalse();
  }

  private static String ask(String command) throws JMException {
    ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
    return (String)
        ManagementFactory.getPlatformMBeanServer().invoke(commands, command, null, null);
  }
}
