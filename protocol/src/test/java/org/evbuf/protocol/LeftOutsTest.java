package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.evbuf.protocol.RunRecord.LeftOut;
import org.junit.jupiter.api.Test;

class LeftOutsTest {
  private final Random random = new Random(1);

  @Test
  void anySpansComeBackInTheirOrder() {
    for (int round = 0; round < 2_000; round++) {
      List<LeftOut> spans = spansOf(random);
      LeftOuts.Form form = new LeftOuts.Form();

      LeftOuts read = form.unpack(form.pack(spans));

      assertThat(new ArrayList<>(read)).isEqualTo(spans);
      assertThat(read).isEqualTo(LeftOuts.of(spans)).hasSameHashCodeAs(spans);
    }
  }

  @Test
  void oneOrderTakesLittleWhateverItNames() {
    assertThat(bytesOf(IntStream.range(4, 1028))).isLessThan(20);
    assertThat(bytesOf(random.ints(0, 4096).distinct().limit(1024).sorted())).isLessThan(1024);
  }

  private static int bytesOf(IntStream subdetectors) {
    return LeftOuts.of(subdetectors.mapToObj(each -> new LeftOut(each, 1L << 40, -1)).toList())
        .packedBytes();
  }

  /** Orders that are mostly alike, with numbers of every length. */
  static List<LeftOut> spansOf(Random random) {
    List<LeftOut> spans = new ArrayList<>();
    LeftOut span = new LeftOut(-1, 0, -1);
    for (int count = random.nextInt(12); count > 0; count--) {
      span =
          new LeftOut(
              random.nextInt(4) > 0 ? span.subdetector() + random.nextInt(3) : (int) any(random),
              random.nextInt(4) > 0 ? span.first() : any(random),
              random.nextInt(4) > 0 ? span.last() : any(random));
      spans.add(span);
    }
    return spans;
  }

  private static long any(Random random) {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }
}
