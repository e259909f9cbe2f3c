package org.evbuf.bench.cluster;

import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.bench.workload.KeyedRandom;
import org.evbuf.bench.workload.Workload;
import org.evbuf.bench.workload.Workload.Fault;

/**
 * The draws by which faults choose among nodes. They follow from the seed, so each node can tell.
 */
final class Targets {
  /** How old a rollback's copy is. */
  private static final double ROLLBACK_S = 5;

  /** About the longest that a node takes to listen again. */
  private static final double RESTART_S = 10;

  private Targets() {}

  static KeyedRandom random(Workload workload, int fault) {
    return workload.random().fork("faults").fork(fault);
  }

  /** What the fault chooses if it hits this node: the node's number, or its server's. */
  static int unitOf(Workload workload, Fault fault, int node) {
    return fault.wholeServer() ? workload.cluster().serverOf(node) : node;
  }

  /** A fault for {@code any} node takes the first in its order that other faults have spared. */
  static boolean mayHit(Workload workload, int number, int node) {
    Fault fault = workload.faults().get(number);
    if (!fault.nodes().isEmpty()) {
      return fault.nodes().contains(node);
    }
    if (fault.target() != Fault.Target.ANY
        || !FaultyNode.WIRED.contains(fault.kind())
        || workload.faults().stream().anyMatch(Fault::wholeServer)) {
      return true;
    }
    KeyedRandom random = random(workload, number);
    long place =
        IntStream.range(0, workload.cluster().nodes())
            .filter(other -> random.bits(other) < random.bits(node))
            .count();
    return place
        < workload.faults().stream()
            .filter(other -> overlap(fault, other))
            .mapToInt(Fault::count)
            .sum();
  }

  /** The nodes that any fault steals from. */
  static List<Integer> ofTheft(Workload workload) {
    return workload.faults().stream()
        .filter(fault -> fault.kind() == Fault.Kind.STEAL)
        .flatMap(fault -> fault.nodes().stream())
        .filter(node -> node < workload.cluster().nodes())
        .distinct()
        .toList();
  }

  private static boolean overlap(Fault one, Fault other) {
    return chosenS(other) <= chosenS(one)
        && (other.forS() == null || chosenS(one) <= other.atS() + other.forS() + RESTART_S);
  }

  static double chosenS(Fault fault) {
    return fault.kind() == Fault.Kind.ROLLBACK ? fault.atS() - ROLLBACK_S : fault.atS();
  }
}
