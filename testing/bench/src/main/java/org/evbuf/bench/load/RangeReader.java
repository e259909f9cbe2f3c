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
  private final LoadContext context;
  private final ReadCheck readCheck;
  private final long beganUs;
  private final Scan scan;

  private RangeReader(LoadContext context, EvbufClient client, Plan.RangeRead read) {
    this.context = context;
    RunPlan run = read.run();
    readCheck =
        new ReadCheck(
            Objects.requireNonNull(context.logOf(run.run())),
            read.first(),
            read.last(),
            subdetector -> true);
    beganUs = context.nowUs();
    scan =
        client.scan(
            run.run(), run.trigger().number(read.first()), run.trigger().number(read.last()));
  }

  static void schedule(LoadContext context, EvbufClient client, Plan.RangeRead read) {
    context.began();
    context.at(read.dueUs(), () -> new RangeReader(context, client, read).nextPage());
  }

  private void nextPage() {
    context.when(
        scan.next(),
        this::onPage,
        failure -> {
          readCheck.excuseAbsences();
          end(Count.FAILED_RANGE_READS);
        });
  }

  private void onPage(List<Fragment> page) {
    if (page.isEmpty()) {
      end(Count.RANGE_READS);
    } else {
      readCheck.add(page);
      nextPage();
    }
  }

  private void end(Count outcome) {
    readCheck.record(false, beganUs, context.nowUs());
    context.tally.add(outcome, 1);
    context.ended();
  }
}
