package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A close at an event, from the command line. */
@Tag("slow")
class EndingTest {
  private LocalCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = LocalCluster.start(folder, 1);
    evbuf("run open 7 --subdetectors 2 --block-size 100");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anEndingIsShownUntilAPlainCloseCutsItShort() {
    String ending = "the run ends at event 18446744073709551614, with a wait of 3600 s";
    assertThat(evbuf("run close 7 --last-event 0xfffffffffffffffe --wait 1h")).contains(ending);
    assertThat(evbuf("status")).contains(ending);
    assertThat(evbuf("run show 7 --json")).contains("\"last_event\":18446744073709551614");
    assertThat(output("put 7 0xffffffffffffffff 0 -")).contains("RUN_CLOSED");
    evbuf("put 7 5 0 -");

    assertThat(evbuf("run close 7")).contains("is closed").doesNotContain("ends at");
  }

  @Test
  void aBlockClosesByItself() {
    evbuf("run close 7 --block 1 --last-event 150 --wait 100ms");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> evbuf("run show 7").contains("closed through block 1"));
    evbuf("put 7 200 0 -");
  }

  @Test
  void numbersAfterTheLastEventAreNotMissing() {
    evbuf("put 7 0 0 -");
    evbuf("run close 7 --block 0 --last-event 0 --wait 100ms");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> evbuf("run show 7").contains("closed through block 0"));
    assertThat(evbuf("run ledger 7 --block 0")).doesNotContain("1-99");
    assertThat(output("run close 7 --block 0 --last-event 1")).contains("ended at event 0");
  }

  @Test
  void aClosedRunKeepsItsLastEvent() {
    evbuf("put 7 100 0 -");
    evbuf("run close 7 --last-event 103 --wait 1h");
    assertThat(evbuf("run close 7")).contains("is closed", "its last event is 103");

    assertThat(evbuf("run ledger 7 --block 1 --json"))
        .contains("\"events\":\"100-103\"", "\"missing_events\":\"101-103\"");
    assertThat(output("run close 7 --last-event 104")).contains("ended at event 103");
    assertThat(evbuf("run close 7 --last-event 103 --json")).contains("\"last_event\":103");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/block-after-the-last-event-is-missing.md",
      withExceptions = AssertionError.class)
  void aBlockAfterTheRunsLastEventLacksNone() {
    evbuf("put 7 100 0 -");
    evbuf("run close 7 --last-event 100 --wait 1h");
    evbuf("run close 7");

    assertThat(evbuf("run ledger 7 --block 2 --json"))
        .doesNotContain("\"missing_events\":\"200-299\"");
  }

  @Test
  void mistakesAreNamed() {
    assertThat(output("run close 7 --block 1 --last-event 250")).contains("is in block 2");
    assertThat(output("run close 7 --wait 2h")).contains("0 to an hour");
    evbuf("run close 7 --last-event 9 --wait 1h");
    assertThat(output("run close 7 --last-event 10"))
        .contains("ends at event 9")
        .endsWith("exit 1");
    evbuf("run open 8 --subdetectors 2");
    assertThat(output("run close 8 --block 0 --wait 1s")).contains("without a block size");
  }

  private String evbuf(String line) {
    String printed = output(line);
    assertThat(printed).endsWith("exit 0");
    return printed;
  }

  private String output(String line) {
    return Printed.by(line + " --connect " + cluster.address(0), "hits");
  }
}
