package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.server.store.Extent;
import org.evbuf.server.store.IncrementalSnapshot;
import org.junit.jupiter.api.Test;

class ReceiptsTest extends GroupFixture {
  @Test
  void aCheckpointHasAllStepsOfAnOrder() {
    mark(0, 77);
    save();
    mark(1, 77);
    assertThat(Machines.reload(store, disk, save()).queries().receiptOf(77))
        .isEqualTo(new Reply.Receipt(2, 0));
  }

  @Test
  void aCopyOfTheStateForgetsTheOldestFirst() {
    for (int event = 0; event <= Limits.MAX_RECEIPTS; event++) {
      mark(event, -event);
    }
    changeOwner(0);
    mark(1000, 1000);
    assertThat(machine.queries().receiptOf(-1)).isEqualTo(new Reply.Receipt(0, 2));
    assertThat(machine.queries().receiptOf(-2)).isEqualTo(new Reply.Receipt(1, 2));
  }

  private void mark(long event, long orderId) {
    put(event, 0);
    propose(new Command.Mark(new Command.MarkSpan(RUN, event, event), orderId));
  }

  private List<Extent> save() {
    IncrementalSnapshot.Save save = machine.snapshot().cut(store);
    save.write(Long.MAX_VALUE);
    return save.extents();
  }
}
