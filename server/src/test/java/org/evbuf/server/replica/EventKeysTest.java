package org.evbuf.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.evbuf.server.events.Command;
import org.junit.jupiter.api.Test;

class EventKeysTest {
  @Test
  void itAgreesWithASet() {
    EventKeys keys = new EventKeys();
    Set<Command.Key> model = new HashSet<>();
    Random random = new Random(1);
    for (int step = 0; step < 20_000; step++) {
      Command.Key key = new Command.Key(random.nextInt(2), 21L * (random.nextInt(8) - 3));
      assertThat(keys.contains(key.run(), key.event())).isEqualTo(model.contains(key));
      if (random.nextBoolean()) {
        assertThat(keys.add(key.run(), key.event())).isEqualTo(model.add(key));
      } else if (model.remove(key)) {
        keys.remove(key.run(), key.event());
      }
    }
  }
}
