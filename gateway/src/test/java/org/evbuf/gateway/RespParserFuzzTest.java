package org.evbuf.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whatever the bytes and their pieces, the parser reads just what the grammar does. */
class RespParserFuzzTest {
  private static final int SEEDS = 20_000;
  private static final String TELLING_BYTES = "\r\n\r\n*$$00119-+ \0\377";
  private static final Pattern COMMAND = Pattern.compile("[\r\n]*\\*(?!0+\r\n)(\\d{1,9})\r\n");
  private static final Pattern WORD = Pattern.compile("\\$(\\d{1,9})\r\n");
  private static final Pattern LINE_END = Pattern.compile("\r\n");

  private record Reading(List<List<String>> commands, boolean refused) {}

  @Test
  void damagedPipelinesInAnyPieces() {
    int refused = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      String bytes = damage(pipeline(random), random);
      Reading reading = byParser(bytes, random);
      assertThat(reading).as("seed %d", seed).isEqualTo(byGrammar(bytes));
      refused += reading.refused() ? 1 : 0;
    }
    assertThat(refused).isBetween(SEEDS / 4, SEEDS * 3 / 4);
  }

  private static String pipeline(Random random) {
    StringBuilder bytes = new StringBuilder();
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      Stream<String> words = Stream.generate(() -> noise(random, random.nextInt(12)));
      bytes.append(Wire.encode(words.limit(random.nextInt(1, 5)).toArray()));
    }
    return bytes.toString();
  }

  private static String damage(String sound, Random random) {
    StringBuilder bytes = new StringBuilder(sound);
    for (int left = random.nextInt(3); left > 0; left--) {
      int at = random.nextInt(bytes.length() + 1);
      String instead =
          random.nextInt(4) == 0
              ? String.valueOf(random.nextInt(10)).repeat(random.nextInt(7, 11))
              : noise(random, random.nextInt(3));
      bytes.replace(at, at + random.nextInt(3), instead);
    }
    return bytes.toString();
  }

  private static String noise(Random random, int length) {
    StringBuilder noise = new StringBuilder();
    random
        .ints(length, 0, TELLING_BYTES.length())
        .forEach(i -> noise.append(TELLING_BYTES.charAt(i)));
    return noise.toString();
  }

  private static Reading byGrammar(String bytes) {
    List<List<String>> commands = new ArrayList<>();
    Matcher next = COMMAND.matcher(bytes);
    for (int at = 0; matches(next, COMMAND, at, bytes); ) {
      List<String> words = new ArrayList<>();
      at = next.end();
      for (int left = Integer.parseInt(next.group(1)); left > 0; left--, at = next.end()) {
        if (!matches(next, WORD, at, bytes)) {
          return new Reading(commands, !next.hitEnd());
        }
        int end = Math.min(bytes.length(), next.end() + Integer.parseInt(next.group(1)));
        words.add(bytes.substring(next.end(), end));
        if (!matches(next, LINE_END, end, bytes)) {
          return new Reading(commands, !next.hitEnd());
        }
      }
      commands.add(words);
    }
    return new Reading(commands, !next.hitEnd());
  }

  private static boolean matches(Matcher matcher, Pattern pattern, int at, String bytes) {
    return matcher.usePattern(pattern).region(at, bytes.length()).lookingAt();
  }

  private static Reading byParser(String bytes, Random random) {
    Recorder recorder = new Recorder(random);
    RespParser parser = new RespParser(recorder);
    ByteBuf all = Unpooled.copiedBuffer(bytes, ISO_8859_1);
    try {
      while (all.isReadable()) {
        ByteBuf piece = all.readSlice(Math.min(all.readableBytes(), random.nextInt(1, 20)));
        while (piece.isReadable()) {
          parser.parse(piece);
        }
      }
      return new Reading(recorder.commands, false);
    } catch (CorruptedFrameException refusal) {
      return new Reading(recorder.commands, true);
    }
  }

  /** It also pauses the parser after any word. */
  private static final class Recorder implements RespParser.Listener {
    final List<List<String>> commands = new ArrayList<>();
    private final Random random;
    private final List<String> words = new ArrayList<>();
    private final StringBuilder word = new StringBuilder();
    private int announcedWords;
    private int announcedBytes;

    Recorder(Random random) {
      this.random = random;
    }

    @Override
    public void beginCommand(int count) {
      announcedWords = count;
      words.clear();
    }

    @Override
    public void beginWord(int length) {
      announcedBytes = length;
      word.setLength(0);
    }

    @Override
    public void fill(ByteBuffer in, int length) {
      byte[] part = new byte[length];
      in.get(part);
      word.append(new String(part, ISO_8859_1));
    }

    @Override
    public boolean endWord() {
      assertThat(word.length()).isEqualTo(announcedBytes);
      words.add(word.toString());
      if (words.size() == announcedWords) {
        commands.add(List.copyOf(words));
      }
      return random.nextBoolean();
    }
  }
}
