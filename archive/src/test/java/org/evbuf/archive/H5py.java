package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/** Reads archives as a physicist would: with h5py, and the reader that the manual prints. */
final class H5py {
  private static final String PYTHON = "/usr/bin/python3";

  private H5py() {}

  /** Skips the test if h5py is missing, except in CI, where the test goes on to fail. */
  static void require() throws IOException, InterruptedException {
    assumeTrue(
        "true".equals(System.getenv("CI"))
            || (Files.isExecutable(Path.of(PYTHON))
                && new ProcessBuilder(PYTHON, "-c", "import h5py").start().waitFor() == 0),
        "h5py is not installed for " + PYTHON);
  }

  /** A line of {@link #fragments}. */
  static String line(long run, String stream, long event, int subdetector, byte[] value) {
    String hex = HexFormat.of().formatHex(value);
    return "%s %s %s %s %s".formatted(run, stream, Long.toUnsignedString(event), subdetector, hex);
  }

  /** Every fragment in the folder, repeats left out. */
  static List<String> fragments(Path folder) throws IOException, InterruptedException {
    return run(
        folder,
        """
        for run, _, stream, event, fragments in read_events(folder):
            for subdetector, value in fragments.items():
                print(run, stream, event, subdetector, value.hex())
        """);
  }

  /** What a script prints. It can use {@code folder} and the manual's {@code read_events}. */
  static List<String> run(Path folder, String script) throws IOException, InterruptedException {
    String manual = Files.readString(Path.of("README.md"));
    int start = manual.indexOf("```python\n") + "```python\n".length();
    String reader = manual.substring(start, manual.indexOf("```", start));
    String program = reader + "import sys\nfolder = pathlib.Path(sys.argv[1])\n" + script;
    Process python =
        new ProcessBuilder(PYTHON, "-c", program, folder.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(python.getInputStream().readAllBytes(), UTF_8);
    assertThat(python.waitFor()).as("%s", output).isZero();
    return output.lines().toList();
  }
}
