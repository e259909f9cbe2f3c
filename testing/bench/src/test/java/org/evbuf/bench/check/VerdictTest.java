package org.evbuf.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.report.Reporter;
import org.evbuf.bench.report.Saving;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.protocol.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** From records to the report. */
class VerdictTest {
  @TempDir Path folder;

  @Test
  void aHealthyHistorySurvivesItsFilesAndIsOk() throws IOException {
    Script script = Script.coarse();
    script.claim(1, 30).deleted(40);
    script.history().write(folder);

    Report report = Reporter.of(History.read(List.of(folder)));

    assertThat(report.ok()).isTrue();
    assertThat(report.eventsFinished()).isEqualTo(report.eventsTriggered()).isEqualTo(100_000);
    assertThat(report.puts().putMs().p99()).isCloseTo(10, within(0.1));
    assertThat(report.claims().readyToClaimMs().p50()).isCloseTo(20, within(0.1));
    assertThat(report.timeline().get(3).backlog()).isCloseTo(200, within(20L));
  }

  @Test
  void theFileHasEveryPromisedField() throws IOException {
    Script script = Script.exact("");
    script.claim(1, 30).deleted(40);
    Reporter.of(script.history()).write(folder.resolve("report.json"));

    JsonNode report = new ObjectMapper().readTree(folder.resolve("report.json").toFile());

    String manual = Files.readString(Path.of("../benchmark.md"));
    assertThat(report.fieldNames())
        .toIterable()
        .allSatisfy(field -> assertThat(manual).contains("`" + field + "`"))
        .contains(
            "ok",
            "lossless",
            "violations",
            "events_triggered",
            "events_finished",
            "events_per_s",
            "lossless_rate",
            "refused_puts",
            "stale_actions_rejected",
            "put_ms",
            "ready_to_claim_ms",
            "drain_events_per_s",
            "server_cpu_ms_per_event",
            "client_cpu_ms_per_event",
            "disk_bytes_per_payload_byte",
            "node_rss_mb_max",
            "claims_busiest_over_mean",
            "stored_busiest_over_mean",
            "repair_s");
    assertThat(report.get("put_ms").fieldNames()).toIterable().containsExactly("p50", "p99", "max");
  }

  @Test
  void aLongWaitIsNotLossless() {
    Script script = Script.exact("");
    script.put(0, Answer.SAVED, 2001);
    script.claim(1, 2100).deleted(2200);

    Report report = Reporter.of(script.history());

    assertThat(report.shortfalls()).singleElement().asString().contains("waited 2001.0 ms");
    assertThat(report.violations()).isEmpty();
    assertThat(report.ok()).isFalse();
  }

  @Test
  void aRefusalIsNotLossless() {
    Script script = Script.exact("");
    script.put(0, Answer.FULL, 10);
    script.claim(1, 30).missing(0).deleted(40);

    Report report = Reporter.of(script.history());

    assertThat(report.puts().refusedPuts()).isOne();
    assertThat(report.lossless()).isFalse();
  }

  @Test
  void aPutInDoubtCostsItsEventAndStrandsTheRest() {
    Script script = Script.exact("");
    script.put(0, Answer.UNKNOWN, 5000);
    script.claim(1, 6000).missing(0).deleted(6010);

    Report report = Reporter.of(script.history());

    assertThat(report.saving()).isEqualTo(new Saving(99, 9.9, 99.497));
    assertThat(report.timeline().get(0))
        .extracting(Report.Second::triggered, Report.Second::whole, Report.Second::unknown)
        .containsExactly(10L, 9L, 1L);
    assertThat(report.summary()).contains("whole=99/100", "refused_puts=0 unknown_puts=1");
  }

  @Test
  void aBacklogAtTheEndIsNotLossless() {
    Script script = Script.exact(", 'stop_s': 0.1");
    script.claim(1, 10_001).deleted(10_100);

    assertThat(Reporter.of(script.history()).shortfalls())
        .singleElement()
        .asString()
        .contains("ready and unclaimed");
  }

  @Test
  void aDrainThatWasCutShortIsNotOkAndProvesNoLoss() {
    Script script = Script.exact("");
    script.endIn(ShareRecord.Ending.DRAIN_CUT);
    script.endAtFill(500);

    Report report = Reporter.of(script.history());

    assertThat(report.eventsFinished()).isEqualTo(99);
    assertThat(report.violations()).isEmpty();
    assertThat(report.shortfalls()).singleElement().asString().contains("cut short");
    assertThat(report.ok()).isFalse();
  }

  @Test
  void aLoadThatWasCutShortGetsNoVerdict() {
    Script script = Script.exact("");
    script.endIn(ShareRecord.Ending.LOAD_CUT);

    assertThatThrownBy(() -> Reporter.of(script.history()))
        .hasMessageContaining("can't be checked");
  }

  @Test
  void aMergeNeedsEveryShareOnce() {
    List<ShareRecord> shares = Script.coarse().history().shares();

    assertThatThrownBy(() -> new History(shares.subList(0, 1), List.of()))
        .hasMessageContaining("shares [1] are missing");
    assertThatThrownBy(() -> new History(List.of(shares.get(0), shares.get(0)), List.of()))
        .hasMessageContaining("two records of share 0");
  }

  @Test
  void aTruncatedRecordIsNamed() throws IOException {
    Path file = History.writeShare(folder, Script.exact("").history().leader());
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 200));

    assertThatThrownBy(() -> History.read(List.of(folder)))
        .isInstanceOf(BenchException.class)
        .hasMessageContaining(file.toString());
  }
}
