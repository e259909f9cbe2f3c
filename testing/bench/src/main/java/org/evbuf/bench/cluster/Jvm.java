package org.evbuf.bench.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts classes of the benchmark in processes of their own. */
public final class Jvm {
  private Jvm() {}

  /** With this process's Java and class path. */
  public static ProcessBuilder running(Class<?> main, List<String> flags, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(flags);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }
}
