package org.evbuf.bench.load;

import java.util.List;
import java.util.Objects;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.Scan;

/** One range read of a scanner, page by page. */
final class RangeReader {
  private final Stage stage;
  private final Inspection inspection;
  private final long beganUs;
  private final Scan scan;

  private RangeReader(Stage stage, EvbufClient client, Plan.RangeRead read) {
    this.stage = stage;
    RunPlan run = read.run();
    inspection =
        new Inspection(
            Objects.requireNonNull(stage.logOf(run.run())),
            read.first(),
            read.last(),
            subdetector -> true);
    beganUs = stage.nowUs();
    scan =
        client.scan(
            run.run(), run.trigger().number(read.first()), run.trigger().number(read.last()));
  }

  static void schedule(Stage stage, EvbufClient client, Plan.RangeRead read) {
    stage.began();
    stage.at(read.dueUs(), () -> new RangeReader(stage, client, read).nextPage());
  }

  private void nextPage() {
    stage.when(
        scan.next(),
        this::onPage,
        failure -> {
          inspection.excuseAbsences();
          end(Count.FAILED_RANGE_READS);
        });
  }

  private void onPage(List<Fragment> page) {
    if (page.isEmpty()) {
      end(Count.RANGE_READS);
    } else {
      inspection.add(page);
      nextPage();
    }
  }

  private void end(Count outcome) {
    inspection.record(false, beganUs, stage.nowUs());
    stage.tally.add(outcome, 1);
    stage.ended();
  }
}
