package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.evbuf.protocol.Role;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Well-formed commands with senseless arguments, through a gateway to a real cluster. */
@Tag("slow")
@Timeout(300)
class CommandFuzzTest {
  private static final int SEEDS = 6_000;

  /** These end the connection, or rightly wait for an event that never comes. */
  private static final List<String> LEFT_OUT = List.of("QUIT", "EV.NEXT");

  private static final List<String> BEFORE_A_WAIT = List.of("WAIT", "RISES", "FALLS");
  private static final List<String> USUAL = List.of("0", "1", "1", "2", "3", "100");
  private static final List<String> ODD =
      List.of(
          "",
          " ",
          "-1",
          "+1",
          "01",
          "1.5",
          "0x1",
          "*",
          "a",
          "a,b",
          "a,a",
          ",",
          "a=0",
          "=",
          "a=",
          "0-1",
          "1-0",
          "1-",
          "0-3999",
          "4096",
          "65536",
          "2147483647",
          "2147483648",
          "4294967296",
          "9223372036854775807",
          "9223372036854775808",
          "18446744073709551615",
          "18446744073709551616",
          "1-18446744073709551615",
          "\0",
          "\377\376",
          "\r\n+OK",
          "../a",
          "%s%n",
          "x".repeat(40_000),
          "EV.KEEP",
          "EV.PASS",
          "EV.DELETE",
          "EV.OPEN",
          "EV.ORDER");

  /** An option with its value, or a single word. */
  private static final Pattern PART = Pattern.compile("\\[[^\\]]*]|[^ \\]]+");

  @Test
  void eachGetsOneReplyThatNamesNoExceptionAndNoneKeepsMemory(@TempDir Path folder)
      throws Exception {
    List<Verb> verbs = Verb.ALL.stream().filter(verb -> !LEFT_OUT.contains(verb.name())).toList();
    try (Site site = new Site(LocalCluster.start(folder, 1))) {
      Gateway gateway = site.gateway(Role.OPERATOR);
      int accepted = 0;
      for (int seed = 0; seed < SEEDS; seed++) {
        List<String> words = command(verbs.get(seed % verbs.size()), new Random(seed));
        try (Wire wire = Wire.to(gateway)) {
          String reply = String.valueOf(wire.call(words.toArray()));
          assertThat(reply).as("seed %d, %.300s", seed, words).doesNotContain("java.", "Exception");
          assertThat(wire.ask("PING")).as("after seed %d", seed).isEqualTo("+PONG");
          accepted += reply.startsWith("-") ? 0 : 1;
        }
      }
      assertThat(accepted).isGreaterThan(SEEDS / 10);
      while (gateway.memory.usedBytes() != 0) {
        Thread.sleep(10);
      }
    }
  }

  /** It mostly follows the usage, so that it gets past the first checks. */
  private static List<String> command(Verb verb, Random random) {
    List<String> words = new ArrayList<>();
    for (String part : PART.matcher(verb.usage()).results().map(MatchResult::group).toList()) {
      if (!part.startsWith("[") || random.nextInt(3) == 0) {
        for (String word : part.replaceAll("\\[-.*|[\\[\\]]| \\.{3}", "").split(" ", -1)) {
          words.add(fillIn(pick(List.of(word.split("\\|", -1)), random), random));
        }
      }
    }
    if (random.nextInt(8) == 0) {
      words.add(random.nextInt(words.size()) + 1, pick(ODD, random));
    } else if (random.nextInt(8) == 0 && words.size() > 1) {
      words.remove(random.nextInt(1, words.size()));
    }
    for (int i = 1; i < words.size(); i++) {
      if (BEFORE_A_WAIT.contains(words.get(i - 1))) {
        words.set(i, pick(List.of("0", "1", "-1", "a"), random));
      }
    }
    return words;
  }

  private static String fillIn(String word, Random random) {
    boolean keyword = word.matches("[A-Z.-]+");
    return keyword ? word : pick(random.nextInt(4) == 0 ? ODD : USUAL, random);
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
