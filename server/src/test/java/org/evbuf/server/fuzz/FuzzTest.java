package org.evbuf.server.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.evbuf.server.fuzz.RecoveryFuzzer.Outcome;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A quick, seeded pass through each fuzzing target. testing/README.md has the long runs. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class FuzzTest {
  private final Random random = new Random(1);

  private byte[] randomBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  @Test
  void framesDecodeOrAreMalformed() {
    List<byte[]> seeds = WireFuzzer.seeds();
    assertThat(seeds).allMatch(WireFuzzer::decodes);
    int decoded = 0;
    for (int i = 0; i < 10_000; i++) {
      byte[] seed = seeds.get(i % seeds.size());
      byte[] input =
          Arrays.copyOf(seed, i % 7 == 0 ? 1 + random.nextInt(seed.length) : seed.length);
      input[random.nextInt(input.length)] = (byte) random.nextInt();
      decoded += WireFuzzer.decodes(input) ? 1 : 0;
    }
    assertThat(decoded).as("some decode and some don't").isBetween(1_000, 9_000);
  }

  @Test
  void aDamagedDiskNeverGivesWrongBytes() {
    assertThat(RecoveryFuzzer.run(new byte[0])).isEqualTo(Outcome.INTACT);
    Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
    for (int i = 0; i < 600; i++) {
      int blows = i % 3 == 0 ? 2 + random.nextInt(20) : 1;
      outcomes.add(RecoveryFuzzer.run(randomBytes(blows * RecoveryFuzzer.BLOW_BYTES)));
    }
    assertThat(outcomes).contains(Outcome.INTACT, Outcome.READ_REFUSED);
  }

  @Test
  void noRequestStopsTheCore() {
    for (int i = 0; i < 60; i++) {
      byte[] input = randomBytes(4_000);
      assertThatCode(() -> RequestFuzzer.fuzzerTestOneInput(input))
          .as("input %d", i)
          .doesNotThrowAnyException();
    }
  }
}
