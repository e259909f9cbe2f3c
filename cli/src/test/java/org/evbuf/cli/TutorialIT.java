package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.jhdf.HdfFile;
import java.io.IOException;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the package's tutorials as they are written, but for their ports and folders. */
class TutorialIT {
  private static final int EVENTS = 6000;
  private static final int SUBDETECTORS = 40;
  private static final int WORDS = 256;
  private static final int PATIENCE_MINUTES = 10;

  /** Any command's failure ends the script, and its jobs with it. */
  private static final String STRICTLY =
      "set -eo pipefail; trap 'for job in $(jobs -pr); do kill -9 $job; done' EXIT\n";

  private static final String SAVE_ACCOUNTS =
      "evbuf run show 1 --json >show.json; evbuf run summary 1 --json >summary.json\n";

  @TempDir Path folder;

  @Test
  @Timeout(value = PATIENCE_MINUTES + 2, unit = TimeUnit.MINUTES)
  void oneFilterKeepsOneReadoutsEventsBesideADeadNode() throws Exception {
    String page = Files.readString(Shell.installation().resolve("docs/tutorial.md"));
    String script =
        String.join("", matches("```sh\n(.*?)```", page))
            .replace("/tmp/evbuf-tutorial", folder.resolve("fill").toString());

    String printed = run(script, "python3 -c 'import sys; assert sys.version_info >= (3, 10)'");

    assertThat(printed).contains(matches("```text\n(.*?)```", page)).contains("stopped 2 nodes");
    Set<Long> kept = new HashSet<>();
    for (Path path : archived(".h5")) {
      try (HdfFile file = new HdfFile(path)) {
        LongStream.of(numbers(file, "event")).forEach(kept::add);
      }
    }
    assertThat(kept).isEqualTo(events(event -> event < 1000 && event % 100 == 42));
  }

  @Test
  @Timeout(value = PATIENCE_MINUTES + 2, unit = TimeUnit.MINUTES)
  void aReadoutsEventsReachManifestsThatMatchTheFiles() throws Exception {
    String page = Files.readString(Shell.installation().resolve("docs/tutorial-farm.md"));
    List<String> steps = new ArrayList<>(matches("```sh\n(.*?)```", page));
    steps.add(steps.size() - 1, SAVE_ACCOUNTS);

    String printed =
        run(
            String.join("", steps),
            "hash cmake c++ && pkg-config openssl && python3 -c 'import h5py'");

    assertThat(printed)
        .contains(matches("```text\n(.*?)```", page))
        .contains("up to " + EVENTS, "run 1 has ended", "stopped 2 nodes");
    assertThat(matches("killed at event (\\d+)", printed))
        .singleElement()
        .matches(event -> Long.parseLong(event) < EVENTS, "in the midst of the run");
    assertAccounts();
    assertFiles();
    assertManifests();
  }

  private String run(String script, String probe) throws Exception {
    for (String part : List.of("bin", "clients")) {
      Files.createSymbolicLink(folder.resolve(part), Shell.installation().resolve(part));
    }
    int port = Ports.freeBlock();
    String onFreePorts =
        Pattern.compile("\\b740(\\d)\\b")
            .matcher(script)
            .replaceAll(found -> String.valueOf(port + Integer.parseInt(found.group(1))));
    try (Shell shell = new Shell(folder)) {
      // The system's Python is the one that has the system's h5py.
      shell.environment.put("PATH", "/usr/bin:" + System.getenv("PATH"));
      shell.environment.put("PYTHONDONTWRITEBYTECODE", "1");
      assumeTrue(
          "true".equals(System.getenv("CI")) || shell.run("bash", "-c", probe).code() == 0,
          "this tutorial needs programs that pass: " + probe);
      Shell.Job job = shell.start(List.of("bash", "-c", STRICTLY + onFreePorts), new byte[0]);
      try {
        assertThat(job.process().waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES))
            .as("ended, after %s%n%s", job.outSoFar(), Files.readString(job.err()))
            .isTrue();
        return job.finish().ok().out();
      } finally {
        shell.evbuf("cluster stop --dir fill/cluster");
      }
    }
  }

  private void assertAccounts() throws IOException {
    Map<String, Integer> counted = Map.of("begun", EVENTS, "deleted", 5723, "archived", 277);
    JsonNode ledger = json(folder.resolve("show.json")).get("ledger");
    String counts =
        "begun filling ready claimed kept quarantined deleted archived incomplete discarded";
    for (String name : counts.split(" ", -1)) {
      assertThat(ledger.get(name).asInt()).as(name).isEqualTo(counted.getOrDefault(name, 0));
    }
    JsonNode summary = json(folder.resolve("summary.json"));
    for (String cause : List.of("full", "overloaded", "closed")) {
      assertThat(summary.get("refused").get(cause).asLong()).as("%s", summary).isZero();
    }
    assertThat(summary.at("/busy/full_ms").asLong())
        .isBetween(1L, summary.get("stopped_ms").asLong() - summary.get("started_ms").asLong());
  }

  private void assertFiles() throws IOException {
    Map<String, Set<Long>> found = new HashMap<>();
    for (Path path : archived(".h5")) {
      String stream = path.getName(path.getNameCount() - 2).toString();
      try (HdfFile file = new HdfFile(path)) {
        long[] events = numbers(file, "event");
        assertFragments(file, events, stream.equals("calib") ? 2 : SUBDETECTORS);
        if (stream.equals("physics")) {
          assertResultsOfBothStages(file, events);
        }
        LongStream.of(events).forEach(found.computeIfAbsent(stream, first -> new HashSet<>())::add);
      }
    }
    LongPredicate inSpan = event -> event >= 200 && event <= 299;
    assertThat(found)
        .isEqualTo(
            Map.of(
                "supernova", events(inSpan),
                "calib", events(inSpan.negate().and(event -> event % 50 == 1)),
                "physics", events(inSpan.negate().and(event -> event % 100 == 0))));
  }

  private static void assertFragments(HdfFile file, long[] events, int needed) {
    long[] states = numbers(file, "state");
    List<long[]> fragments = pieces(file, "");
    for (int at = 0; at < events.length * SUBDETECTORS; at++) {
      int subdetector = at % SUBDETECTORS;
      long first = events[at / SUBDETECTORS] + subdetector;
      assertThat(states[at]).isEqualTo(subdetector < needed ? 0 : 5);
      assertThat(fragments.get(at))
          .isEqualTo(LongStream.range(first, first + (subdetector < needed ? WORDS : 0)).toArray());
    }
  }

  private static void assertResultsOfBothStages(HdfFile file, long[] events) {
    assertThat(pieces(file, "result_"))
        .containsExactlyElementsOf(
            LongStream.of(events)
                .mapToObj(event -> new long[] {SUBDETECTORS, event, SUBDETECTORS * WORDS * 8})
                .toList());
  }

  private void assertManifests() throws Exception {
    List<Path> listed = new ArrayList<>();
    List<Integer> blocks = new ArrayList<>();
    for (Path path : archived(".json")) {
      JsonNode manifest = json(path);
      blocks.add(manifest.get("block").asInt());
      assertThat(manifest.get("complete").asBoolean()).as("%s", manifest).isTrue();
      for (JsonNode entry : manifest.get("files")) {
        Path file = folder.resolve("fill/kept").resolve(entry.get("path").asText());
        listed.add(file);
        assertThat(MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file)))
            .isEqualTo(HexFormat.of().parseHex(entry.get("sha256").asText()));
      }
    }
    assertThat(blocks).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(listed).containsExactlyInAnyOrderElementsOf(archived(".h5"));
  }

  /** Each fragment or result, as 64-bit words. */
  private static List<long[]> pieces(HdfFile file, String prefix) {
    int[] bytes = (int[]) file.getDatasetByPath(prefix + "data").getDataFlat();
    ByteBuffer data = ByteBuffer.allocate(bytes.length).order(ByteOrder.LITTLE_ENDIAN);
    for (int each : bytes) {
      data.put((byte) each);
    }
    long[] offsets = numbers(file, prefix + "offset");
    long[] lengths = numbers(file, prefix + "length");
    List<long[]> pieces = new ArrayList<>();
    for (int at = 0; at < offsets.length; at++) {
      assertThat(lengths[at] % Long.BYTES).isZero();
      long[] words = new long[(int) lengths[at] / Long.BYTES];
      data.position((int) offsets[at]).asLongBuffer().get(words);
      pieces.add(words);
    }
    return pieces;
  }

  private static long[] numbers(HdfFile file, String name) {
    Object array = file.getDatasetByPath(name).getDataFlat();
    return IntStream.range(0, Array.getLength(array))
        .mapToLong(at -> ((Number) Array.get(array, at)).longValue())
        .toArray();
  }

  private static Set<Long> events(LongPredicate chosen) {
    return LongStream.range(0, EVENTS).filter(chosen).boxed().collect(Collectors.toSet());
  }

  private List<Path> archived(String ending) throws IOException {
    try (Stream<Path> all = Files.walk(folder.resolve("fill/kept/run-1"))) {
      return all.filter(file -> file.toString().endsWith(ending)).toList();
    }
  }

  private static JsonNode json(Path file) throws IOException {
    return new ObjectMapper().readTree(file.toFile());
  }

  private static List<String> matches(String pattern, String text) {
    return Pattern.compile(pattern, Pattern.DOTALL)
        .matcher(text)
        .results()
        .map(found -> found.group(1))
        .toList();
  }
}
