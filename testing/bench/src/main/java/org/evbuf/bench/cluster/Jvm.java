package org.evbuf.bench.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.evbuf.server.node.LogSettings;

/** Starts classes of the benchmark in processes of their own. */
public final class Jvm {
  private static final List<String> COLLECTORS =
      List.of("UseSerialGC", "UseParallelGC", "UseG1GC", "UseZGC", "UseShenandoahGC");

  private Jvm() {}

  static List<String> words(String text) {
    return Pattern.compile("\\s+").splitAsStream(text).filter(word -> !word.isEmpty()).toList();
  }

  /** With this process's Java and class path. */
  public static ProcessBuilder running(Class<?> main, List<String> flags, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // JAVA_TOOL_OPTIONS may name a collector too, and a JVM refuses to start with two.
    if (COLLECTORS.stream().anyMatch(name -> flags.contains("-XX:+" + name))) {
      COLLECTORS.forEach(name -> command.add("-XX:-" + name));
    }
    command.addAll(LogSettings.flags());
    command.addAll(flags);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }
}
