package org.evbuf.simulator.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.evbuf.checker.HistoryClock;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.RunRecord;

/** A close at an event shuts out the later events at once, and no other before its wait is over. */
final class EndingRules {
  private record Sent(Ending ending, long atMs) {}

  private final long blockSize;
  private final HistoryClock clock;
  private final LongSupplier nowMs;
  private final List<Sent> sent = new ArrayList<>();
  private final List<Ending> acknowledged = new ArrayList<>();

  /** Those that came before their close, which must therefore wait for each. */
  private final List<Sent> awaited = new ArrayList<>();

  EndingRules(long blockSize, HistoryClock clock, LongSupplier nowMs) {
    this.blockSize = blockSize;
    this.clock = clock;
    this.nowMs = nowMs;
  }

  /** Returns what takes the order's acknowledgement. */
  Consumer<RunRecord> onSent(Ending ending) {
    Sent order = new Sent(ending, nowMs.getAsLong());
    sent.add(order);
    return record -> {
      acknowledged.add(ending);
      if (record.openEndings().stream().anyMatch(open -> open.block().equals(ending.block()))) {
        awaited.add(order);
      }
    };
  }

  boolean shutOut(long event) {
    return acknowledged.stream().anyMatch(ending -> isAfter(ending, event));
  }

  boolean runMayShutOut(long event) {
    return sent.stream().anyMatch(each -> each.ending.block().isEmpty() && mayShutOut(each, event));
  }

  boolean blockMayShutOut(long event) {
    return sent.stream()
        .anyMatch(each -> each.ending.block().isPresent() && mayShutOut(each, event));
  }

  /** Whether an order may have made this number one that its block doesn't use. */
  boolean mayBeUnused(long event) {
    return sent.stream().anyMatch(each -> isAfter(each.ending, event));
  }

  boolean runMayBeClosed() {
    return sent.stream().anyMatch(each -> each.ending.block().isEmpty() && mayBeOver(each));
  }

  private boolean mayShutOut(Sent order, long event) {
    return isAfter(order.ending, event) || (mayBeOver(order) && reaches(order.ending, event));
  }

  private boolean mayBeOver(Sent order) {
    return mayHavePassed(order)
        && awaited.stream()
            .filter(other -> other.ending.block().equals(order.ending.block()))
            .allMatch(this::mayHavePassed);
  }

  private boolean mayHavePassed(Sent order) {
    return clock.mayHavePassed(order.atMs, nowMs.getAsLong(), order.ending.waitMs());
  }

  private boolean isAfter(Ending ending, long event) {
    return Long.compareUnsigned(event, ending.lastEvent()) > 0 && reaches(ending, event);
  }

  /** Whether the close that follows the wait takes the event in. */
  private boolean reaches(Ending ending, long event) {
    return ending.block().isEmpty()
        || Long.compareUnsigned(Long.divideUnsigned(event, blockSize), ending.block().get()) <= 0;
  }
}
