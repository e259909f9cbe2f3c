package org.evbuf.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.support.ByteLimits;
import org.junit.jupiter.api.Test;

class ReplyQueueTest {
  private static final Reply NEWS = new Reply.Forecast(1, 1, 0, 0);

  private long nowMs;
  private final ReplyQueue replies = new ReplyQueue(ByteLimits.DEFAULT, () -> nowMs);
  private final CountingLink link = new CountingLink();

  private static final class CountingLink implements Link {
    /** How many replies each had. */
    final List<Integer> packets = new ArrayList<>();

    private int unsent;

    @Override
    public <T> void send(Codec<T> codec, T message) {
      unsent++;
    }

    @Override
    public void flush() {
      packets.add(unsent);
      unsent = 0;
    }

    @Override
    public Role role() {
      return Role.READOUT;
    }

    @Override
    public String address() {
      return "readout";
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void pause(boolean paused) {}

    @Override
    public void close() {}
  }

  private void pass(int ms) {
    nowMs += ms;
    replies.flush();
  }

  @Test
  void newsThatCanWaitSharesTheNextReplysPacket() {
    replies.sendWithin(300, link, Response.UNASKED, NEWS);
    pass(100);
    replies.send(link, 1, new Reply.Done());
    pass(0);
    pass(1_000);

    assertThat(link.packets).containsExactly(2);
  }

  @Test
  void withoutOneItGoesAtItsEarliestTime() {
    CountingLink other = new CountingLink();
    replies.sendWithin(900, other, Response.UNASKED, NEWS);
    replies.sendWithin(300, link, Response.UNASKED, NEWS);
    replies.sendWithin(600, link, Response.UNASKED, NEWS);
    pass(299);
    assertThat(link.packets).isEmpty();

    pass(1);
    assertThat(link.packets).containsExactly(2);
    assertThat(other.packets).isEmpty();
    pass(600);
    assertThat(other.packets).containsExactly(1);
  }
}
