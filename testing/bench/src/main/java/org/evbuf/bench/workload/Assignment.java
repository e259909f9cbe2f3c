package org.evbuf.bench.workload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The readouts and workers of one share. The heaviest are dealt first, each to the machine that is
 * least busy with it, since at full size one readout can take most of a machine.
 */
public final class Assignment {
  /** A put costs a machine about as much as this many more bytes would. */
  private static final int PUT_BYTES = 1000;

  private final List<Integer> speeds;
  private final double[] bytesPerS;
  private final List<Readout> readouts = new ArrayList<>();
  private final List<Integer> workers = new ArrayList<>();

  /** Of the run at this place in the workload. */
  public record Readout(int place, int number, double bytesPerS) {}

  public Assignment(Plan plan, Share share) {
    speeds = share.speeds();
    bytesPerS = new double[share.count()];
    List<Readout> all = new ArrayList<>();
    double readBytesPerS = 1;
    for (int place = 0; place < plan.runs().size(); place++) {
      RunPlan run = plan.runs().get(place);
      int count = run.spec().readouts().count();
      double putsPerS = run.spec().rateHz() * run.subdetectors() / count;
      for (int number = 0; number < count; number++) {
        all.add(new Readout(place, number, run.bytesIn(number, 1000) + PUT_BYTES * putsPerS));
        readBytesPerS += run.bytesIn(number, 1000);
      }
    }
    all.sort(Comparator.comparingDouble(readout -> -readout.bytesPerS));
    for (Readout readout : all) {
      if (deal(readout.bytesPerS) == share.index()) {
        readouts.add(readout);
      }
    }
    int count = plan.workload().workers().count();
    for (int worker = 0; worker < count; worker++) {
      if (deal(readBytesPerS / count) == share.index()) {
        workers.add(worker);
      }
    }
  }

  private int deal(double moreBytesPerS) {
    int chosen =
        IntStream.range(0, bytesPerS.length)
            .boxed()
            .min(
                Comparator.comparingDouble(
                    share -> (bytesPerS[share] + moreBytesPerS) / speeds.get(share)))
            .orElseThrow();
    bytesPerS[chosen] += moreBytesPerS;
    return chosen;
  }

  public List<Readout> readouts() {
    return List.copyOf(readouts);
  }

  public List<Integer> workers() {
    return List.copyOf(workers);
  }
}
