package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What installing and removing the package leaves on a machine. */
class DebianPackageIT {
  /** Files that a site may put in the package's folder. Each has the line {@code mine}. */
  private static final String SIX_FILES =
      """
      cd /opt/evbuf
      mkdir -p 'archive/run 7' /mnt/volume data
      mount -t tmpfs volume /mnt/volume
      mount --bind /mnt/volume data
      for file in 'archive/run 7/1.h5' data/node lib/plugin.jar .ca.key LICENSE 'two
      lines'; do echo mine >"$file"; done
      """;

  @TempDir Path folder;
  private Container machine;

  @BeforeEach
  void boot() throws Exception {
    machine = new Container(folder);
  }

  @AfterEach
  void halt() throws Exception {
    if (machine != null) {
      machine.close();
    }
  }

  @Test
  void thePackageRunsTheMainJobAndLeavesNothing() throws Exception {
    assertThat(machine.install("evbuf.deb")).doesNotContain("evbuf: ");

    machine.run("id evbuf; test -f /opt/evbuf/docs/install.md; test ! -e /opt/evbuf/journal");
    assertThat(machine.attempt("evbuf demo").out())
        .containsPattern("(?m)^(OK: |NOT OK: every answer was right)");

    machine.run("evbuf record-node-classes; dpkg --purge evbuf");
    assertThat(machine.run("find /opt -mindepth 1")).isEmpty();
  }

  @Test
  void filesThatThePackageDidNotInstallStay() throws Exception {
    machine.install("evbuf.deb");
    String first = machine.linked();
    machine.run(SIX_FILES + "cp -a %s %s".formatted(first + "/docs", "/opt/evbuf-deb.manual"));
    machine.run("echo mine >/opt/evbuf.new");

    assertThat(machine.install("evbuf.deb")).contains(first + " has files");
    machine.install("evbuf.deb");
    assertThat(machine.releases()).hasSize(2).doesNotContain(first);
    machine.run(SIX_FILES + "cp -a %s/ /opt/evbuf-release.backup".formatted(machine.linked()));
    machine.run("dpkg --purge evbuf");

    assertThat(myFiles()).isEqualTo(3 * 6 + 1);
    assertThat(machine.releases()).containsExactly("/opt/evbuf-release.backup");
    machine.run("test -f /opt/evbuf-deb.manual/install.md");
  }

  @Test
  void aFileInTheLinksPlaceStopsTheInstallation() throws Exception {
    machine.run("echo mine >/opt/evbuf");

    machine
        .attempt("dpkg --force-depends --install /test/evbuf.deb")
        .exits(1, "/opt/evbuf is in the way");

    machine.run("mv /opt/evbuf /opt/moved; dpkg --force-depends --configure evbuf");
    assertThat(myFiles()).isOne();
    assertThat(machine.releases()).containsExactly(machine.linked());
  }

  @Test
  void theWayBackTo017DeletesNoFileThatEitherPackageHad() throws Exception {
    machine.repackAs017();
    machine.install("old.deb");
    machine.run(SIX_FILES);
    machine.install("evbuf.deb");
    machine.run(SIX_FILES);

    machine.install("old.deb");
    machine.install("old.deb");
    assertThat(myFiles()).isEqualTo(2 * 6);

    machine.install("evbuf.deb");
    machine.run("dpkg --purge evbuf");
    assertThat(myFiles()).isEqualTo(2 * 6);
    assertThat(machine.releases()).isEmpty();
  }

  @Test
  void aReleaseStaysUntilTheJavaProgramThatFoundItHasEnded() throws Exception {
    machine.install("evbuf.deb");
    String first = machine.linked();
    Shell.Job readout = startWaitingReadout();

    machine.install("evbuf.deb");
    machine.install("evbuf.deb");
    assertThat(machine.run("dpkg --purge evbuf")).contains(first + " stays");
    finish(readout);

    machine.install("evbuf.deb");
    assertThat(machine.releases()).containsExactly(machine.linked());
  }

  @Test
  void aJavaProgramOf017OutlastsTheUpgradeAndTheWayBack() throws Exception {
    machine.repackAs017();
    machine.install("old.deb");
    Shell.Job readout = startWaitingReadout();

    machine.install("evbuf.deb");
    machine.install("old.deb");

    finish(readout);
  }

  @Test
  void aReleaseStaysWhileAProgramHasItOpenOrNamesIt() throws Exception {
    for (String use :
        new String[] {"exec 3</opt/evbuf/LICENSE", "cd /opt/evbuf/docs", "export LIB=$copy/lib"}) {
      machine.install("evbuf.deb");
      machine.start("copy=$(readlink -e /opt/evbuf); %s; exec tail -f /dev/null".formatted(use));
      machine.awaitThat("test $(pgrep -cx tail) = " + machine.releases().size());
    }
    for (int more = 0; more < 3; more++) {
      machine.install("evbuf.deb");
    }

    assertThat(machine.releases()).hasSize(3 + 2);
  }

  @Test
  void aReleaseStaysWhileAContainerHasItMounted() throws Exception {
    machine.install("evbuf.deb");
    String first = machine.linked();
    machine.start("exec unshare -m sh -ec 'mount --bind /opt/evbuf /mnt; exec tail -f /dev/null'");
    machine.awaitThat("pgrep -x tail");

    machine.run("dpkg --purge evbuf");

    assertThat(machine.releases()).containsExactly(first);
  }

  @Test
  void aRemovalOnAFullDiskForgetsNoJavaProgram() throws Exception {
    machine.run("mount -t tmpfs -o size=200M opt /opt");
    machine.install("evbuf.deb");
    Shell.Job readout = startWaitingReadout();

    machine.run("cat /dev/zero >/opt/filler || true; ! dpkg --remove evbuf");
    machine.run("rm /opt/filler; dpkg --remove evbuf");

    finish(readout);
  }

  @Test
  void aBackupThatIsNamedLikeACopyOf017Stays() throws Exception {
    machine.repackAs017();
    machine.install("old.deb");
    machine.run("cp -a /opt/evbuf/. /opt/evbuf-deb.backup; cp -a /opt/evbuf/. /mnt/expected");

    machine.install("evbuf.deb");
    machine.install("evbuf.deb");
    machine.run("dpkg --purge evbuf");

    machine.run("diff -r /mnt/expected /opt/evbuf-deb.backup/");
  }

  /** Only a file of arguments names the library, and that by a link of the site's. */
  private Shell.Job startWaitingReadout() throws Exception {
    Files.writeString(
        folder.resolve("Readout.java"),
        """
        class Readout {
          public static void main(String[] none) throws Exception {
            new java.io.File("/run/waiting").createNewFile();
            while (!new java.io.File("/run/go").exists()) {
              Thread.sleep(20);
            }
            System.out.println(Class.forName("org.evbuf.client.EvbufClient").getSimpleName());
          }
        }
        """);
    Shell.Job readout =
        machine.start(
            """
            javac -d /mnt/classes /test/Readout.java
            ln -s /opt/evbuf/clients/java /mnt/lib
            echo -cp /mnt/classes$(printf :%s /mnt/lib/*) >/mnt/arguments
            exec java @/mnt/arguments Readout
            """);
    machine.awaitThat("test -e /run/waiting");
    return readout;
  }

  private void finish(Shell.Job readout) throws Exception {
    machine.run("touch /run/go");
    assertThat(readout.finish().ok().out()).isEqualTo("EvbufClient");
  }

  private int myFiles() throws Exception {
    return Integer.parseInt(machine.run("grep -rhxI mine /opt | wc -l"));
  }
}
