package org.evbuf.server.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;

/**
 * A Jazzer target: an operator sends well-formed nonsense. The core must not throw, and must
 * restart from what it then wrote. Each byte of the input makes one choice of {@link Nonsense}.
 */
public final class RequestFuzzer {
  /** As in a real node, the record of an event with the most subdetectors must fit in one. */
  private static final int SEGMENT_BYTES = 128 << 10;

  private static final byte[] FORMED =
      LoneNode.formed(SEGMENT_BYTES, RunSettings.of(2).withRangeWidth(2)).image;

  private RequestFuzzer() {}

  /** Puts long inputs in the corpus folder, as Jazzer would take hours to grow its own. */
  public static void fuzzerInitialize(String[] arguments) throws IOException {
    for (int seed = 0; seed < 32; seed++) {
      byte[] input = new byte[2048];
      new SplittableRandom(seed).nextBytes(input);
      Files.write(Path.of(arguments[0], "seed" + seed), input);
    }
  }

  public static void fuzzerTestOneInput(byte[] input) {
    LoneNode node = new LoneNode(FORMED.clone());
    assertThat(node.call(new Request.FetchLatestMap(0))).isInstanceOf(Reply.Map.class);
    Choices choices = new Choices(ByteBuffer.wrap(input));
    Nonsense nonsense = new Nonsense(choices);
    while (choices.input.hasRemaining()) {
      node.send(nonsense.of(Request.class));
      for (int ticks = choices.nextInt(4); ticks > 0; ticks--) {
        node.tick();
      }
    }
    LoneNode restarted = new LoneNode(node.image);
    assertThat(restarted.call(new Request.FetchLatestMap(0))).isInstanceOf(Reply.Map.class);
  }

  /** Past the input's end it turns random, so that a search for valid values ends. */
  private static final class Choices implements RandomGenerator {
    final ByteBuffer input;
    final SplittableRandom afterwards = new SplittableRandom(1);

    Choices(ByteBuffer input) {
      this.input = input;
    }

    @Override
    public int nextInt(int bound) {
      return input.hasRemaining()
          ? Byte.toUnsignedInt(input.get()) % bound
          : afterwards.nextInt(bound);
    }

    @Override
    public boolean nextBoolean() {
      return nextInt(2) == 0;
    }

    @Override
    public long nextLong() {
      return afterwards.nextLong();
    }
  }
}
