package org.evbuf.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.evbuf.audit.cluster.Fault;
import org.evbuf.audit.cluster.Shape;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FeatureAuditTest {
  @Test
  void theFarmsFeaturesKeepTheirPromisesTogether(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    List<Fault> faults = List.of(Fault.KILL_ONE, Fault.PAUSE, Fault.FILL, Fault.KILL_ALL);
    Report report =
        new Audit(1, new Shape(3, 3, "128M"), faults, 0, Set.of(Audit.Mode.FARM_FEATURES))
            .run(dir, System.out::println);

    assertThat(report.violations()).withFailMessage("%s%nlogs are in %s", report, dir).isEmpty();
    // A history without these would pass for want of anything to check.
    assertThat(report.tally())
        .containsKeys(
            "farm PASS OK",
            "farm claim hlt3",
            "farm claim archive partial",
            "farm Hold",
            "farm SpanKept",
            "farm BlockCounted",
            "farm ShareUsed",
            "farm Raced",
            "farm Filed",
            "farm Manifest",
            "farm ManifestArrived",
            "farm Replayed",
            "farm Ended",
            "farm Counted");
  }
}
