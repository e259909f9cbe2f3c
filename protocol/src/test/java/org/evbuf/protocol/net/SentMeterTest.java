package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.evbuf.protocol.SentCounts;
import org.evbuf.protocol.SentCounts.Kind;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Envelope;
import org.evbuf.protocol.wire.Release;
import org.junit.jupiter.api.Test;

class SentMeterTest {
  record Letter(int number) {}

  record Bag(List<Letter> contents) implements Envelope {}

  private static final Codec<Bag> CODEC = Codec.of(Bag.class);

  @Test
  void aWriteCountsForItsFirstMessage() {
    Outbox outbox = new Outbox(ByteBufAllocator.DEFAULT, held -> {}, failure -> {});
    EmbeddedChannel channel = new EmbeddedChannel();
    int level = Release.OWN.highestLevel();

    outbox.add(CODEC, level, new Bag(List.of(new Letter(1), new Letter(2))));
    outbox.add(CODEC, level, new Bag(List.of()));
    outbox.flushTo(channel);
    outbox.add(CODEC, level, new Bag(List.of(new Letter(3))));
    outbox.flushTo(channel);
    channel.finishAndReleaseAll();

    assertThat(SentMeter.counts().kinds())
        .contains(
            new Kind("SentMeterTest.Letter", 3, 2, 28), new Kind("SentMeterTest.Bag", 1, 0, 8));
  }

  @Test
  void aRestartedProcessCountsFromNothing() {
    SentCounts before = new SentCounts(List.of(new Kind("a", 5, 4, 50), new Kind("b", 1, 1, 9)));
    SentCounts later = new SentCounts(List.of(new Kind("a", 7, 5, 70), new Kind("b", 1, 1, 9)));
    SentCounts restarted = new SentCounts(List.of(new Kind("a", 9, 9, 90)));

    assertThat(later.since(before).kinds()).containsExactly(new Kind("a", 2, 1, 20));
    assertThat(restarted.since(before)).isEqualTo(restarted);
  }
}
