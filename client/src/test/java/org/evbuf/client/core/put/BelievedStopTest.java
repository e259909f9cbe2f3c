package org.evbuf.client.core.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

class BelievedStopTest extends PutFixture {
  private static final BusySignal STOPPED = new BusySignal(BusySignal.Cause.STOPPED, 0);

  /** Only then does the node count dead time, and its caller may exit at once. */
  @Test
  void aLoneNodeIsToldAtOnceThatItsSignalIsBelieved() {
    cluster.nodes.stream().filter(node -> node != owner).forEach(FakeNode::kill);
    owner.script =
        request ->
            request instanceof Request.AwaitBusy
                ? new Reply.Signal(STOPPED, true, new byte[0], cluster.map.version(), List.of())
                : null;

    loop.await(client.awaitBusy(true, Duration.ofMinutes(1)));
    loop.pass(1);

    assertThat(owner.received).contains(new Request.AwaitBusy(Optional.of(STOPPED.cause())));
  }
}
