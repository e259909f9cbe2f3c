package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The package's units under systemd. */
class UnitsIT {
  private static final String SOCKET = "/run/evbuf-gateway/gateway";
  private static final String THREE_SERVERS = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402";

  @TempDir Path folder;
  private Container machine;

  @BeforeEach
  void boot() throws Exception {
    machine = new Container(folder);
    machine.environment.put("EVBUF_CONNECT", "127.0.0.1:7400");
  }

  @AfterEach
  void halt() throws Exception {
    if (machine != null) {
      machine.close();
    }
  }

  @Test
  void stoppingDeletesNothingInTheFoldersForTemporaryFiles() throws Exception {
    machine.install("evbuf.deb");
    startAllInTemporaryFolders();
    archiveEvent(1);

    machine.run("systemctl stop evbuf evbuf-archive");
    assertThat(shippedFiles()).isOne();

    machine.run("systemctl start evbuf");
    awaitArchived(1);
  }

  @Test
  void anUpgradeSavesThePrivateFoldersOf017() throws Exception {
    machine.repackAs017();
    machine.install("old.deb");
    startAllInTemporaryFolders();
    archiveEvent(1);

    assertThat(machine.install("evbuf.deb")).contains("is in /tmp/evbuf-archive.service-");
    archiveEvent(2);
    machine.run("systemctl stop evbuf evbuf-archive");

    assertThat(shippedFiles()).isEqualTo(2);
    assertThat(machine.run("find /var/tmp -type f -size +64M").lines()).hasSize(1);
  }

  @Test
  void anArchiverWaitsUntilItsVolumeIsMountedAndMarkedAndItsOwn() throws Exception {
    machine.install("evbuf.deb");
    configure("server", "--nodes 1 --capacity 128M --seeds 127.0.0.1:7400");
    configure("archive", "--out /mnt/data/kept --file-time 1s");
    machine.run("install -d -o evbuf /mnt/data; systemctl start evbuf evbuf-archive");
    machine.run("evbuf cluster init --nodes 1 --replicas 1 --wait 2m");
    keepARun();
    machine.run("echo hits | evbuf put 7 1 0 -");
    machine.awaitThat("grep -q mark-volume /test/evbuf-archive.log");

    machine.run("mount -t tmpfs volume /mnt/data");
    machine.run("umask 077; evbuf mark-volume /mnt/data/kept --on /mnt/data");
    machine.awaitThat("grep -qE 'AccessDenied|permission denied' /test/evbuf-archive.log");
    assertThat(archived()).isZero();

    machine.run("chown evbuf: /mnt/data/kept");
    awaitArchived(1);
    machine.run("systemctl stop evbuf-archive; umount /mnt/data");
    assertThat(machine.run("find /mnt/data -mindepth 1")).isEmpty();
  }

  @Test
  void whatRootRescuesOpensUnderTheUnit() throws Exception {
    machine.install("evbuf.deb");
    configure("server", "--nodes 1 --capacity 128M --seeds 127.0.0.1:7400");
    machine.run("systemctl start evbuf; evbuf cluster init --nodes 1 --replicas 1 --wait 2m");
    machine.run("evbuf run open 7 --subdetectors 1; echo hits | evbuf put 7 1 0 -");

    // The log has a command for the node's own drive, and then one for another.
    for (int command : new int[] {2, 4}) {
      machine.run(": >/test/evbuf.log; rm -r /var/lib/evbuf/node0");
      machine.awaitThat("grep -q 'To get it back.*start the node again' /test/evbuf.log");
      machine.run(
          """
          umask 077
          ROOM=/mnt/room sh -c "$(grep -m 1 'To get it back' /test/evbuf.log | cut -d '`' -f %d)"
          systemctl restart evbuf
          """
              .formatted(command));
      machine.awaitThat("evbuf get 7 1 0 | grep -x hits");
    }
  }

  @Test
  void theGatewaysSocketKeepsItsGroup() throws Exception {
    machine.install("evbuf.deb");
    configure("gateway", "--socket " + SOCKET);
    machine.run("groupadd daq; useradd -g daq readout; systemctl start evbuf-gateway");
    String ping = "redis-cli -e -s %s ping".formatted(SOCKET);
    String pingAsReadout = "setpriv --reuid readout --regid daq --clear-groups " + ping;
    machine.awaitThat(ping);
    machine.attempt(pingAsReadout).exits(1, "Permission denied");

    machine.run("install -d -m 2750 -o evbuf -g daq /run/evbuf-gateway");
    machine.run("systemctl restart evbuf-gateway");
    machine.awaitThat(ping);
    machine.run(pingAsReadout);

    machine.run("systemctl kill -s KILL evbuf-gateway");
    machine.awaitThat("test $(systemctl show -P NRestarts evbuf-gateway) = 1; " + ping);
    machine.run(pingAsReadout);

    // As at a boot, with the manual's line.
    machine.run(
        """
        systemctl stop evbuf-gateway
        rm -r /run/evbuf-gateway
        mkdir -p /etc/tmpfiles.d
        eval "$(grep tmpfiles /opt/evbuf/docs/gateway.md)"
        systemctl start evbuf-gateway
        """);
    machine.awaitThat(ping);
    machine.run(pingAsReadout);
  }

  @Test
  void serversOutlastInstallationsAndThenGoOverToTheNextRelease() throws Exception {
    NextRelease.build(folder.resolve("next"));
    machine.repack("next.deb", "99", "cp /test/next/installed/lib/* usr/lib/evbuf/release/lib");
    machine.install("evbuf.deb");
    String first = machine.linked();
    startThreeServers();
    configure("gateway", "--port 7480");
    configure("web", "--port 7481");
    configure("archive", "--out /mnt/kept --file-time 1s");
    machine.run("evbuf mark-volume /mnt/kept --on /; chown evbuf: /mnt/kept");
    machine.run("systemctl start evbuf-gateway evbuf-web evbuf-archive");
    keepARun();
    Shell.Job readout =
        machine.start(
            """
            event=0
            until [ -e /run/enough ]; do
              until redis-cli -p 7480 EV.PUT 7 $event 0 hits | grep -q SAVED; do sleep 0.1; done
              event=$((event + 1))
              sleep 0.1
            done
            echo $event
            """);

    String nodes = machine.run("pgrep -f '^[^ ]*java .*Main node'");
    for (int again = 0; again < 2; again++) {
      assertThat(machine.install("evbuf.deb")).contains(first + " stays");
    }
    machine.install("next.deb");
    assertThat(machine.releases()).hasSize(3).contains(first);
    assertThat(nodes.lines()).hasSize(3);
    machine.run("kill -0 " + nodes.replace('\n', ' '));
    machine.run("kill -KILL " + nodes.lines().findFirst().orElseThrow());
    machine.awaitThat("test $(pgrep -cf '^[^ ]*java .*%s/.*Main node') = 3".formatted(first));
    machine.run("evbuf cluster wait");

    assertThat(machine.run("evbuf cluster upgrade")).contains("every node now runs next");
    machine.run("evbuf cluster finalize; touch /run/enough");

    int saved = Integer.parseInt(readout.finish().ok().out());
    assertThat(saved).isPositive();
    awaitArchived(saved);
    assertThat(machine.run("systemctl show -P NRestarts evbuf-gateway evbuf-web").split("\\s+"))
        .containsExactly("0", "0");
  }

  /** Two of them have copies of the unit, as if on other machines. */
  private void startThreeServers() throws Exception {
    machine.environment.put("EVBUF_CONNECT", THREE_SERVERS);
    for (int server = 2; server >= 0; server--) {
      configure(
          "server",
          "--nodes 1 --capacity 128M --zone s%d --listen 127.0.0.1:740%1$d --seeds %s"
              .formatted(server, THREE_SERVERS));
      if (server > 0) {
        machine.run(
            """
            mv /etc/evbuf/server.env /etc/evbuf/server%d.env
            sed -E 's/(server)(.env)/\\1%1$d\\2/; s#(lib/|StateDirectory=)evbuf#&%1$d#' \\
              /usr/lib/systemd/system/evbuf.service >/etc/systemd/system/evbuf%1$d.service
            """
                .formatted(server));
      }
    }
    machine.run("systemctl daemon-reload; systemctl start evbuf evbuf1 evbuf2");
    machine.run("evbuf cluster init --nodes 3 --wait 2m");
  }

  private void startAllInTemporaryFolders() throws Exception {
    configure("server", "--drive /var/tmp --nodes 1 --capacity 128M --seeds 127.0.0.1:7400");
    configure("archive", "--out /mnt/spool --file-time 1s --ship 'install -D {file} /tmp/{name}'");
    machine.run(
        """
        evbuf mark-volume /mnt/spool --on /
        chown evbuf: /mnt/spool
        systemctl start evbuf evbuf-archive
        evbuf cluster init --nodes 1 --replicas 1 --wait 2m
        """);
    keepARun();
  }

  private void configure(String unit, String options) throws Exception {
    machine.run(
        """
        cat >/etc/evbuf/%s.env <<END
        EVBUF_CONNECT=$EVBUF_CONNECT
        EVBUF_JAVA_OPTS=$EVBUF_JAVA_OPTS -Devbuf.warmup.seconds=0
        EVBUF_%1$S_OPTIONS=%2$s
        END
        """
            .formatted(unit, options));
  }

  private void keepARun() throws Exception {
    machine.run("evbuf run open 7 --subdetectors 1");
    machine.run("evbuf run keep 7 --from 0 --to 99999 --stream muons");
  }

  /** Events count from 1. */
  private void archiveEvent(int event) throws Exception {
    machine.run("echo hits | evbuf put 7 %d 0 -".formatted(event));
    awaitArchived(event);
  }

  private void awaitArchived(int events) {
    await().atMost(Shell.PATIENCE).untilAsserted(() -> assertThat(archived()).isEqualTo(events));
  }

  private int archived() throws Exception {
    return machine.attempt("evbuf run show 7 --json").ok().json().findValue("archived").asInt();
  }

  private long shippedFiles() throws Exception {
    return machine.run("find /tmp -name '*.h5'").lines().count();
  }
}
