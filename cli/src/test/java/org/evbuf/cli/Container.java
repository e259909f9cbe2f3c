package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;

/**
 * A machine with a real systemd and dpkg, in namespaces of its own. It sees the test's folder as
 * /test, which has the package as evbuf.deb and gets each unit's log.
 */
final class Container implements AutoCloseable {
  private static final Path RESOURCES = Path.of("src/test/resources/package").toAbsolutePath();

  final Map<String, String> environment;
  private final Shell shell;
  private final Process keeper;
  private final String init;

  Container(Path folder) throws IOException, InterruptedException {
    shell = new Shell(folder);
    shell.require(
        "[ $(id -u) = 0 ] && command -v dpkg redis-cli && test -x /lib/systemd/systemd"
            + " && findmnt -t cgroup2 && unshare --net true");
    environment = shell.environment;
    environment.put("JAVA_HOME", "");
    environment.put("PATH", "/usr/sbin:/usr/bin");
    environment.put("TMPDIR", "/tmp");
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.copy(Path.of(System.getProperty("deb")), folder.resolve("evbuf.deb"));
    Files.copy(RESOURCES.resolve("relink-0.17.0"), folder.resolve("relink-0.17.0"));

    Path log = folder.resolve("container.log");
    Path number = folder.resolve("init");
    keeper =
        new ProcessBuilder("sh", RESOURCES.resolve("container").toString(), folder.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    await()
        .atMost(Shell.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(number).as("booted, after %s", Files.readString(log)).isNotEmptyFile());
    init = Files.readString(number).strip();
    awaitThat("systemctl is-system-running");
  }

  /** Runs a script as root, up to the first command that fails. */
  Shell.Result attempt(String script) throws IOException, InterruptedException {
    return shell.start(inside(script), new byte[0]).finish();
  }

  /** Returns what a script printed, which must succeed. */
  String run(String script) throws IOException, InterruptedException {
    return attempt(script).ok().out();
  }

  Shell.Job start(String script) throws IOException {
    return shell.start(inside(script), new byte[0]);
  }

  private List<String> inside(String script) {
    return List.of("nsenter", "--all", "--target", init, "sh", "-ec", script);
  }

  void awaitThat(String script) {
    await().atMost(Shell.PATIENCE).untilAsserted(() -> attempt(script).ok());
  }

  /** Its dpkg knows no other package, so none that this one depends on. */
  String install(String deb) throws IOException, InterruptedException {
    return run("dpkg --force-depends --install /test/" + deb);
  }

  /** Makes another package from this one, by a script that runs among its unpacked files. */
  void repack(String deb, String version, String script) throws IOException, InterruptedException {
    run(
        """
        cd $(mktemp -d)
        dpkg-deb --raw-extract /test/evbuf.deb .
        sed -i 's/^Version: .*/Version: %s/' DEBIAN/control
        rm DEBIAN/md5sums
        %s
        chmod 755 .
        dpkg-deb -Znone --build . /test/%s
        rm -r $PWD
        """
            .formatted(version, script, deb));
  }

  /** Makes old.deb, which has this release's programs, but 0.17.0's scripts and private folders. */
  void repackAs017() throws IOException, InterruptedException {
    repack(
        "old.deb",
        "0.17.0",
        """
        install /test/relink-0.17.0 usr/lib/evbuf/relink
        rm -f DEBIAN/preinst
        echo '0.17.0' >usr/lib/evbuf/release/README.md
        sed -i '/^User=/a PrivateTmp=true' usr/lib/systemd/system/*.service
        printf '#!/bin/sh\\n[ $1 != remove ] || /usr/lib/evbuf/relink remove\\n' >DEBIAN/prerm
        """);
  }

  /** The folder to which /opt/evbuf leads. */
  String linked() throws IOException, InterruptedException {
    return run("readlink -e /opt/evbuf");
  }

  /** The folders that have a release. */
  List<String> releases() throws IOException, InterruptedException {
    return run("find /opt -path '*/bin/evbuf' | cut -d / -f 1-3").lines().toList();
  }

  @Override
  public void close() throws IOException {
    keeper.getOutputStream().close();
    keeper.onExit().join();
    shell.close();
  }
}
