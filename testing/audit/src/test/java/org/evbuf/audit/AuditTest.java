package org.evbuf.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import org.evbuf.audit.cluster.Fault;
import org.evbuf.audit.cluster.Shape;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class AuditTest {
  @Test
  void everyPromiseIsKeptThroughEveryBasicFault(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws Exception {
    Report report =
        new Audit(1, new Shape(4, 3, "128M"), Fault.BASIC, 0, Set.of())
            .run(dir, System.out::println);

    assertThat(report.violations()).withFailMessage("%s%nlogs are in %s", report, dir).isEmpty();
    // A history without these would pass for want of anything to check.
    assertThat(report.tally())
        .containsKeys(
            "put SAVED",
            "put CONFLICT",
            "put FINISHED",
            "put FULL",
            "put NO_MAJORITY",
            "Read",
            "claim READY NO",
            "claim READY RUN_CLOSED",
            "claim KEPT NO",
            "take back ended a claim",
            "RENEW OK",
            "RELEASE OK",
            "DELETE STALE_TOKEN",
            "read by token STALE_TOKEN",
            "Count");
  }
}
