package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the package holds, and where. */
class TarballIT {
  private static final Pattern LOCAL_LINK = Pattern.compile("]\\(([^):#]+)(#[^)]*)?\\)");

  @TempDir Path folder;

  @Test
  void theReadmesCommandsWork() throws Exception {
    Path top = Shell.installation();
    String script =
        Files.readString(top.resolve("README.md"))
            .split("```sh|```", -1)[1]
            .replace("/tmp/evbuf", folder.resolve("cluster").toString())
            .replace("7400", String.valueOf(Ports.freeBlock()));
    try (Shell shell = new Shell(folder)) {
      // Without -e, so that the last command stops the nodes whatever happens.
      Shell.Result result = shell.run("sh", "-c", "cd \"$1\"" + script, "sh", top.toString());
      assertThat(result.ok().out()).contains("run 1 event 42 token");
    }
  }

  @Test
  void everyLinkLeadsToAFileOfThePackage() throws Exception {
    try (Stream<Path> files = Files.walk(Shell.installation())) {
      List<Path> pages = files.filter(file -> file.toString().endsWith(".md")).toList();
      assertThat(pages).isNotEmpty();
      for (Path page : pages) {
        assertThat(LOCAL_LINK.matcher(Files.readString(page)).results())
            .as("the links of %s", page)
            .allSatisfy(link -> assertThat(page.resolveSibling(link.group(1))).exists());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "EVBUF_JAVA_OPTS, -XX:+UseG1GC, G1",
    "EVBUF_JAVA_OPTS, -XX:-UseSerialGC -XX:+UseParallelGC, Parallel",
    "JAVA_TOOL_OPTIONS, -XX:+UseG1GC, Serial",
    "JDK_JAVA_OPTIONS, -XX:+UseParallelGC, Serial",
    "_JAVA_OPTIONS, -XX:+UseG1GC, G1"
  })
  void ofSeveralCollectorsTheLastNamedRuns(String variable, String flags, String collector)
      throws Exception {
    try (Shell shell = new Shell(folder)) {
      shell.environment.put("EVBUF_JAVA_OPTS", "-Xlog:gc:stderr");
      shell.environment.merge(variable, flags, (log, named) -> log + " " + named);
      shell.evbuf("--version").exits(0, "Using " + collector);
      shell.evbuf("node").exits(2, "a node needs a data folder");
    }
  }

  @Test
  void aNodeMapsTheRecordOfItsClasses() throws Exception {
    try (Shell shell = new Shell(folder)) {
      assumeTrue(
          shell.run("java", "-Xshare:on", "-version").code() == 0, "this JVM shares classes");
      shell.environment.put("CACHE_DIRECTORY", folder.toString());
      shell.evbuf("record-node-classes").ok();

      shell.environment.put("EVBUF_JAVA_OPTS", "-Xlog:class+load:stderr");
      shell.evbuf("node").exits(2, "source: shared objects file (top)");
    }
  }

  @Test
  void aNodesClassPathHasNoTestTooling() throws Exception {
    try (Stream<Path> jars = Files.list(Shell.installation().resolve("lib"))) {
      assertThat(jars.map(jar -> jar.getFileName().toString()))
          .isNotEmpty()
          .noneMatch(name -> name.matches("evbuf-(bench|checker|testkit|simulator|audit)-.*"));
    }
  }

  @Test
  void helpAndCompletionStillListTheBenchmark() throws Exception {
    try (Shell shell = new Shell(folder)) {
      assertThat(shell.evbuf("--help").ok().out()).contains("\n  demo ", "\n  bench ");
      assertThat(shell.evbuf("completion").ok().out()).contains("--find-max");
    }
  }

  /** This build's own cache stands in for Maven Central, and the new project's starts empty. */
  @Test
  void theManualsMavenProjectFindsTheClientInThePackage() throws Exception {
    Path top = Shell.installation();
    String manual = Files.readString(top.resolve("docs/client.md"));
    Files.writeString(
        folder.resolve("pom.xml"),
        """
        <project>
          <modelVersion>4.0.0</modelVersion>
          <groupId>org.example</groupId><artifactId>readout</artifactId><version>1</version>
          %s
        </project>
        """
            .formatted(
                manual.split("```xml", -1)[1].split("```", -1)[0].replace(
                    "file:///opt/evbuf/", top.toUri().toString())));
    Files.writeString(
        folder.resolve("settings.xml"),
        "<settings><mirrors><mirror><id>cache</id><mirrorOf>central</mirrorOf><url>%s</url></mirror></mirrors></settings>"
            .formatted(Path.of(System.getProperty("mavenCache")).toUri()));
    Files.writeString(
        Files.createDirectories(folder.resolve("src/main/java")).resolve("Readout.java"),
        "class Readout { org.evbuf.client.EvbufClient client; org.evbuf.protocol.Answer answer; }");
    try (Shell shell = new Shell(folder)) {
      String out =
          shell
              .run(
                  System.getProperty("maven"),
                  "-B",
                  "--settings=settings.xml",
                  "--global-settings=settings.xml",
                  "-Dmaven.repo.local=" + folder.resolve("cache"),
                  "-Dmaven.compiler.release=17",
                  "org.apache.maven.plugins:maven-compiler-plugin:3.16.0:compile")
              .ok()
              .out();
      for (String part : List.of("parent", "protocol", "client")) {
        assertThat(out).containsPattern("Downloaded from evbuf: .*/evbuf-" + part + "-");
      }
    }
    assertThat(folder.resolve("target/classes/Readout.class")).exists();
  }
}
