package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.wire.Release;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Debian package, in a root of its own, and the wheel. */
class PackagesIT {
  private static final String DEB = System.getProperty("deb");

  @TempDir Path folder;
  private Path root;
  private Shell shell;

  @BeforeEach
  void open() throws IOException {
    root = Files.createDirectory(folder.toRealPath().resolve("root"));
    shell = new Shell(folder);
  }

  @AfterEach
  void close() {
    shell.close();
  }

  @Test
  void thePackageRunsTheMainJob() throws Exception {
    dpkg("--install", DEB);

    assertThat(root.resolve("etc/passwd")).content().contains("evbuf:");
    assertThat(root.resolve("opt/evbuf/docs/install.md")).exists();
    assertThat(root.resolve("opt/evbuf/journal")).doesNotExist();
    assertThat(evbuf("demo").out()).containsPattern("(?m)^(OK: |NOT OK: every answer was right)");

    dpkg("--purge", "evbuf");
    assertThat(root.resolve("opt")).isEmptyDirectory();
  }

  @Test
  void whatTheUnitsRunOutlastsUpgradesOfThePackage() throws Exception {
    dpkg("--install", DEB);
    Path first = root.resolve("opt/evbuf").toRealPath();
    int port = Ports.freeBlock();
    List<String> seeds = IntStream.range(0, 3).mapToObj(i -> "127.0.0.1:" + (port + i)).toList();
    shell.environment.put("EVBUF_CONNECT", String.join(",", seeds));
    shell.environment.put("XDG_STATE_HOME", folder.toString());
    List<Shell.Job> units = new ArrayList<>();
    for (String seed : seeds) {
      String options = "--nodes 1 --capacity 128M --zone %s --listen %1$s --seeds %s";
      units.add(start("evbuf", options.formatted(seed, String.join(",", seeds))));
    }
    evbuf("cluster", "init", "--nodes", "3", "--wait", "2m").ok();
    units.add(start("evbuf-gateway", "--port " + (port + 3)));
    units.add(start("evbuf-web", "--port " + (port + 4)));
    evbuf("mark-volume", "--trial", "archive").ok();
    units.add(start("evbuf-archive", "--out archive --run 2"));
    await().atMost(Shell.PATIENCE).until(() -> !Ports.isFree(port + 3) && !Ports.isFree(port + 4));

    try (Load load = new Load(EvbufClient.connect(ClientOptions.of(seeds)), true)) {
      List<ProcessHandle> nodes =
          units.stream().limit(3).flatMap(unit -> unit.process().children()).toList();
      for (int upgrade = 0; upgrade < 3; upgrade++) {
        assertThat(dpkg("--install", DEB).out()).contains(first + " stays");
      }
      assertThat(copies()).hasSize(3).contains(first);
      assertThat(root.resolve("opt/evbuf").toRealPath()).isNotEqualTo(first);
      assertThat(nodes).hasSize(3).allMatch(ProcessHandle::isAlive);

      nodes.get(0).destroyForcibly();
      load.awaitProgress();
      evbuf("cluster", "wait").ok();
      load.finishAndCheck();
    }
    assertThat(units).allMatch(unit -> unit.process().isAlive());
  }

  @Test
  void theWheelHasTheLibraryAlone() throws Exception {
    String python = System.getenv().getOrDefault("EVBUF_PYTHON", "python3");
    require("'%s' -c 'import hatchling, pip'".formatted(python));
    String sources = Shell.installation().resolve("clients/python").toString();
    shell.run(python, "-m", "pip", "wheel", "--no-index", "--no-build-isolation", sources).ok();

    String name = "evbuf-" + Release.OWN.name();
    try (ZipFile wheel = new ZipFile(folder.resolve(name + "-py3-none-any.whl").toFile())) {
      assertThat(wheel.stream().map(ZipEntry::getName))
          .contains("evbuf/__init__.py", "evbuf/py.typed")
          .allMatch(file -> file.startsWith("evbuf/") || file.startsWith(name + ".dist-info/"));
    }
  }

  private void require(String check) throws Exception {
    assumeTrue(System.getenv("CI") != null || shell.run("sh", "-c", check).code() == 0, check);
  }

  /** That root has no other package, so nothing that this one depends on. */
  private Shell.Result dpkg(String action, String subject) throws Exception {
    require("command -v dpkg && command -v systemd-sysusers && [ $(id -u) = 0 ]");
    return shell
        .run(
            "dpkg",
            "--root=" + root,
            "--log=" + folder.resolve("dpkg.log"),
            "--force-script-chrootless",
            "--force-depends",
            action,
            subject)
        .ok();
  }

  private Shell.Result evbuf(String... arguments) throws Exception {
    return shell.run(
        Stream.concat(Stream.of(root + "/usr/bin/evbuf"), Stream.of(arguments))
            .toArray(String[]::new));
  }

  /** Runs the unit's command, with its paths in the root and a state folder of its own. */
  private Shell.Job start(String unit, String options) throws IOException {
    String command =
        Files.readAllLines(root.resolve("usr/lib/systemd/system/" + unit + ".service")).stream()
            .filter(line -> line.startsWith("ExecStart="))
            .findFirst()
            .orElseThrow()
            .replace("ExecStart=", root.toString())
            .replace("/var/lib/evbuf", Files.createTempDirectory(folder, unit).toString())
            .replaceFirst("\\$EVBUF_\\w+_OPTIONS", options);
    return shell.start(List.of(command.split(" ")), new byte[0]);
  }

  private List<Path> copies() throws IOException {
    try (Stream<Path> all = Files.list(root.resolve("opt"))) {
      return all.filter(each -> !Files.isSymbolicLink(each)).toList();
    }
  }
}
