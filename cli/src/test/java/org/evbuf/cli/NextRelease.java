package org.evbuf.cli;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.evbuf.protocol.wire.Release;

/**
 * Builds a release that follows this one, from the installed jars and a few edited sources. Its
 * level changes the layout of every kind of unit, and one rule of applying.
 */
final class NextRelease {
  static final String NAME = "next";
  static final int LEVEL = Release.OWN.highestLevel() + 1;

  /** At the new level, a group's tokens count in these steps. */
  static final int TOKEN_STEP = 16;

  /** Its record has a value that the older level has no form for. */
  static final long NEWER_RUN = 666;

  private final Path folder;

  private NextRelease(Path folder) {
    this.folder = folder;
  }

  /** Returns its top folder. */
  static Path build(Path folder) throws IOException, InterruptedException {
    NextRelease next = new NextRelease(folder);
    next.replace(
        "server/events/Counters",
        "claims\\+\\+;",
        "claims += level >= %d ? %d - claims %% %2$d : 1;".formatted(LEVEL, TOKEN_STEP));
    next.addComponent(
        "protocol/RunRecord", "RunRecord", false, "run == %d ? 7 : 0".formatted(NEWER_RUN));
    next.addComponent("protocol/Call", "Call");
    next.addComponent("protocol/Response", "Response");
    next.addComponent("protocol/ClusterMap", "ClusterMap");
    next.addComponent("protocol/MapEdit", "MapEdit");
    next.addComponent("server/peer/Packet", "Packet");
    next.addComponent("server/events/Stamped", "Stamped");
    next.addComponent("server/replica/LogRecord", "Entry");
    next.addComponent("server/replica/LogRecord", "BareEntry");
    next.addComponent("server/replica/Manifest", "Manifest");
    return next.install();
  }

  /** One whose author forgot a gate, so that its replicas differ from this release's. */
  static Path buildUngated(Path folder) throws IOException, InterruptedException {
    NextRelease next = new NextRelease(folder);
    next.replace("server/events/Counters", "claims\\+\\+;", "claims++; leastMapVersion = 1;");
    return next.install();
  }

  /** The copy that is edited. A name is the class's path below {@code org/evbuf}. */
  private Path sourceOf(String name) throws IOException {
    Path copy = folder.resolve("sources").resolve(Path.of(name).getFileName() + ".java");
    if (!Files.exists(copy)) {
      Files.createDirectories(copy.getParent());
      String module = Path.of(name).getName(0).toString();
      Files.copy(Path.of("..", module, "src/main/java/org/evbuf", name + ".java"), copy);
    }
    return copy;
  }

  private Matcher find(String name, String regex) throws IOException {
    Matcher found =
        Pattern.compile(regex, Pattern.DOTALL).matcher(Files.readString(sourceOf(name)));
    assertThat(found.find()).as("%s has %s", name, regex).isTrue();
    return found;
  }

  private void replace(String name, String regex, String text) throws IOException {
    Files.writeString(
        sourceOf(name), find(name, regex).replaceFirst(Matcher.quoteReplacement(text)));
  }

  private void addComponent(String name, String record) throws IOException {
    addComponent(name, record, true, "7");
  }

  /** The code goes on making the record without it, so its value is this expression. */
  private void addComponent(String name, String record, boolean droppable, String value)
      throws IOException {
    String declaration = "record " + record + "\\(([^{]*)\\)([^{]*)\\{";
    Matcher found = find(name, declaration);
    String parameters = found.group(1).replaceAll("@\\w+\\([^)]*\\)", "");
    String arguments =
        Arrays.stream(parameters.split(",", -1))
            .map(parameter -> parameter.replaceAll("(?s).*\\s", ""))
            .collect(joining(", "));
    String added =
        "@org.evbuf.protocol.wire.Since(value = %d, droppable = %b) long added"
            .formatted(LEVEL, droppable);
    replace(
        name,
        declaration,
        "record %s(%s, %s)%s{ public %1$s(%s) { this(%s, %s); }"
            .formatted(
                record, found.group(1), added, found.group(2), parameters, arguments, value));
  }

  private Path install() throws IOException, InterruptedException {
    Path from = Shell.installation();
    Path top = folder.resolve("installed");
    List<Path> jars = new ArrayList<>();
    for (Path file : filesIn(from)) {
      boolean jar = file.startsWith(from.resolve("lib")) && file.toString().endsWith(".jar");
      if (jar || file.startsWith(from.resolve("bin"))) {
        Path copy = top.resolve(from.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy, COPY_ATTRIBUTES);
        jars.addAll(jar ? List.of(copy) : List.of());
      }
    }
    Path classes = compile();
    Files.writeString(
        Files.createDirectories(classes.resolve("org/evbuf/protocol/wire"))
            .resolve("release.properties"),
        "name=%s%nlowestLevel=%d%nhighestLevel=%d%n".formatted(NAME, LEVEL - 1, LEVEL));
    for (String module : List.of("protocol", "server")) {
      String prefix = "evbuf-" + module;
      Path jar =
          jars.stream()
              .filter(each -> each.getFileName().toString().startsWith(prefix))
              .findFirst()
              .orElseThrow();
      try (FileSystem entries = FileSystems.newFileSystem(jar)) {
        for (Path file : filesIn(classes.resolve("org/evbuf").resolve(module))) {
          Files.copy(file, entries.getPath(classes.relativize(file).toString()), REPLACE_EXISTING);
        }
      }
    }
    return top;
  }

  private Path compile() throws IOException {
    Path classes = folder.resolve("classes");
    String path = System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-d", classes.toString(), "-cp", path));
    filesIn(folder.resolve("sources")).forEach(source -> arguments.add(source.toString()));
    ByteArrayOutputStream said = new ByteArrayOutputStream();
    int code =
        ToolProvider.getSystemJavaCompiler()
            .run(null, said, said, arguments.toArray(String[]::new));
    assertThat(code).as("the compiler said: %s", said).isZero();
    return classes;
  }

  private static List<Path> filesIn(Path top) throws IOException {
    try (Stream<Path> all = Files.walk(top)) {
      return all.filter(Files::isRegularFile).toList();
    }
  }
}
