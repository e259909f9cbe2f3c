package org.evbuf.bench.workload;

import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.TriggerTypes;

/** Each event's trigger type, from its index and the seed. A run need not have any. */
public final class TypePlan {
  private final List<Workload.Type> specs;
  private final TriggerTypes declared;
  private final int subdetectors;
  private final double weights;
  private final KeyedRandom random;

  TypePlan(List<Workload.Type> specs, int subdetectors, KeyedRandom random) {
    this.specs = specs;
    this.subdetectors = subdetectors;
    this.random = random;
    declared = declared(specs);
    weights = specs.stream().mapToDouble(Workload.Type::weight).sum();
  }

  static TriggerTypes declared(List<Workload.Type> specs) {
    return new TriggerTypes(specs.stream().map(Workload.Type::declared).toList());
  }

  TriggerTypes declared() {
    return declared;
  }

  private int numberOf(int index) {
    int type = TriggerTypes.UNTYPED;
    if (declared.exist()) {
      double left = weights * random.uniform(index);
      do {
        left -= specs.get(type++).weight();
      } while (left >= 0 && type < specs.size());
    }
    return type;
  }

  /** Empty in a run without types. */
  public String nameOf(int index) {
    return declared.nameOf(numberOf(index));
  }

  public boolean readsOut(int index, int subdetector) {
    return declared.admit(numberOf(index), subdetector);
  }

  /** How many fragments the event has if it is whole. */
  public int fragmentsOf(int index) {
    return declared.exist() ? subdetectorsOf(index).length : subdetectors;
  }

  public int[] subdetectorsOf(int index) {
    return IntStream.range(0, subdetectors).filter(each -> readsOut(index, each)).toArray();
  }

  double sizeFactor(int index) {
    return declared.exist() ? specs.get(numberOf(index) - 1).sizeFactor() : 1;
  }

  /** Over all events, with 0 for those that lack the subdetector. */
  double meanSizeFactor(int subdetector) {
    return !declared.exist()
        ? 1
        : IntStream.range(0, specs.size())
                .filter(type -> declared.admit(type + 1, subdetector))
                .mapToDouble(type -> specs.get(type).weight() * specs.get(type).sizeFactor())
                .sum()
            / weights;
  }
}
