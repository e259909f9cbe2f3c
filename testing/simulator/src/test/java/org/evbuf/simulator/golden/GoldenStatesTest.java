package org.evbuf.simulator.golden;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.evbuf.server.store.Item;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The release that froze a level recorded states and entries in the simulator. Every later one must
 * read those states, give the same answers to the entries, and end with the same bytes.
 */
@Tag("slow")
class GoldenStatesTest {
  private static final GoldenFiles FILES = new GoldenFiles(".states.gz");

  @Test
  void frozenLevelsKeepTheirItemsAndTheirRulesOfApplying() throws IOException {
    if (FILES.isToBeWritten()) {
      write(ReplayRecorder.record(Integer.getInteger("seeds", 12)));
    }
    for (int level : FILES.frozenLevels()) {
      for (List<String> golden : read(level)) {
        assertThat(withoutInput(Replay.parse(golden).lines(level)))
            .as("level %d is frozen: a new form or rule must go by the group's level", level)
            .containsExactlyElementsOf(withoutInput(golden));
      }
    }
    if (FILES.newestIsFrozen()) {
      assertThat(
              read(GoldenFiles.NEWEST).stream()
                  .map(Replay::parse)
                  .flatMap(Replay::kinds)
                  .distinct())
          .as(
              "a new kind of item needs a new level, and at a freeze a seed or a RareState that has it")
          .containsAll(GoldenFiles.kindsOf(Item.class));
    }
  }

  /** So that a freeze doesn't find the recorder broken. */
  @Test
  void aRecordedStateIsReadAndAppliedAlikeEachTime() {
    List<Replay> replays = ReplayRecorder.record(1);
    assertThat(replays).anyMatch(replay -> !replay.entries().isEmpty());
    for (Replay replay : replays) {
      List<String> lines = replay.lines(GoldenFiles.NEWEST);
      assertThat(Replay.parse(lines).lines(GoldenFiles.NEWEST)).isEqualTo(lines);
    }
  }

  private static List<String> withoutInput(List<String> lines) {
    return lines.stream().filter(line -> !line.matches("(item|entry) .*")).toList();
  }

  private static void write(List<Replay> replays) throws IOException {
    String text =
        replays.stream()
            .map(replay -> String.join("\n", replay.lines(GoldenFiles.NEWEST)))
            .collect(Collectors.joining("\n\n"));
    Files.createDirectories(FILES.of(GoldenFiles.NEWEST).getParent());
    try (OutputStream out =
        new GZIPOutputStream(Files.newOutputStream(FILES.of(GoldenFiles.NEWEST)))) {
      out.write(text.getBytes(UTF_8));
    }
  }

  private static List<List<String>> read(int level) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(FILES.of(level)))) {
      return Stream.of(new String(in.readAllBytes(), UTF_8).split("\n\n", -1))
          .map(replay -> replay.lines().toList())
          .toList();
    }
  }
}
