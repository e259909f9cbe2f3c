package org.evbuf.bench.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.util.Objects;
import org.evbuf.bench.cluster.FaultyNode.Order;
import org.evbuf.bench.workload.KeyedRandom;
import org.evbuf.bench.workload.Workload;
import org.evbuf.bench.workload.Workload.Fault;

/** Applies faults to a node on this machine. */
public final class LocalVictim implements Victim {
  /** How long a node runs on without power, so that one that answers before its fsync is caught. */
  private static final long UNPOWERED_MS = 50;

  private final NodeProcess node;
  private final Workload workload;

  public LocalVictim(NodeProcess node, Workload workload) {
    this.node = node;
    this.workload = workload;
  }

  @Override
  public String address() {
    return node.address();
  }

  @Override
  public boolean running() {
    return node.running();
  }

  @Override
  public long apply(int number, Step step) throws IOException, InterruptedException {
    Fault fault = workload.faults().get(number);
    node.sampleUsage(SocketTable.NONE);
    long struckMs = System.currentTimeMillis();
    switch (step) {
      case COPY_DISK -> node.order(Order.COPY_DISK, node.undoJournal());
      case BEGIN -> begin(fault, Targets.random(workload, number));
      case END -> end(fault);
    }
    return struckMs;
  }

  private void begin(Fault fault, KeyedRandom random) throws IOException, InterruptedException {
    switch (fault.kind()) {
      case KILL -> node.kill();
      case PAUSE -> node.signaller().setPaused(true);
      case SLOW_CPU -> node.signaller().slowDown(fault.cores());
      case STEAL ->
          node.thief()
              .begin(
                  node.cores(),
                  Objects.requireNonNull(fault.theft()),
                  fault.nodes().indexOf(node.number()));
      case ISOLATE -> node.order(Order.ISOLATE, true);
      case SLOW_DISK -> node.order(Order.SLOW_DISK, true);
      case POWER_LOSS -> {
        node.order(Order.CUT_POWER, "");
        Thread.sleep(UNPOWERED_MS);
        node.kill();
      }
      case WIPE -> {
        node.kill();
        Files.delete(node.dataFile());
      }
      case ROLLBACK -> {
        node.kill();
        UndoFile.restore(node.undoJournal(), node.dataFile());
      }
      case CORRUPT -> corrupt(random);
    }
  }

  private void corrupt(KeyedRandom random) throws IOException, InterruptedException {
    String positions = node.order(Order.PICK_SYNCED, random.seed());
    node.kill();
    try (RandomAccessFile data = new RandomAccessFile(node.dataFile().toFile(), "rwd")) {
      for (String position : Jvm.words(positions)) {
        data.seek(Long.parseLong(position));
        int flipped = ~data.read();
        data.seek(Long.parseLong(position));
        data.write(flipped);
      }
    }
  }

  private void end(Fault fault) throws IOException, InterruptedException {
    switch (fault.kind()) {
      case PAUSE -> node.signaller().setPaused(false);
      case SLOW_CPU -> node.signaller().speedUp();
      case STEAL -> node.thief().end();
      case ISOLATE -> node.order(Order.ISOLATE, false);
      case SLOW_DISK -> node.order(Order.SLOW_DISK, false);
      default -> {
        node.start();
        node.awaitReady();
      }
    }
  }
}
