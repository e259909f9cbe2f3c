package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Path;

/** Runs a command in this process. */
final class Printed {
  private Printed() {}

  /** Makes a folder for archives or dumps. */
  static Path marked(Path folder) {
    assertThat(by("mark-volume --trial " + folder, "")).endsWith("exit 0");
    return folder;
  }

  /** Both streams, and then the exit code. */
  static String by(String line, String typed) {
    String[] words = line.split(" ");
    InputStream in = System.in;
    PrintStream out = System.out;
    PrintStream err = System.err;
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    try (PrintStream both = new PrintStream(printed, true, UTF_8)) {
      System.setIn(new ByteArrayInputStream(typed.getBytes(UTF_8)));
      System.setOut(both);
      System.setErr(both);
      both.print("exit " + Main.commandLine(words).execute(words));
    } finally {
      System.setIn(in);
      System.setOut(out);
      System.setErr(err);
    }
    return printed.toString(UTF_8);
  }
}
