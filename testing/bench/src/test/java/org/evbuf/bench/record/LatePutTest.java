package org.evbuf.bench.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.SlowPut;
import org.junit.jupiter.api.Test;

class LatePutTest {
  @Test
  void onePutStandsForAllThatANodeHeldUpInABurst() {
    LatePut worst = late("a:7400", 1, 0, 900);
    LatePut otherGroup = late("a:7400", 2, 100, 800);
    LatePut laterInTheBurst = late("a:7400", 1, 3_000, 700);
    LatePut otherNode = late("b:7400", 3, 0, 600);
    LatePut nextBurst = late("a:7400", 1, 20_000, 500);

    assertThat(LatePut.worst(Stream.of(nextBurst, otherNode, laterInTheBurst, otherGroup, worst)))
        .containsExactly(worst, otherNode, nextBurst);
  }

  private static LatePut late(String node, int group, long dueMs, int waitMs) {
    List<SlowPut.Step> steps = List.of(new SlowPut.Step(0, SlowPut.Kind.SENT, node));
    LatePut.Message message = new LatePut.Message(waitMs, group, 1, steps, null);
    long dueUs = dueMs * 1000;
    return new LatePut(0, 0, dueUs, dueUs, dueUs + waitMs * 1000L, Answer.SAVED, message);
  }
}
