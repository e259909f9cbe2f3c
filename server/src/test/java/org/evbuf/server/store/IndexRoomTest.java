package org.evbuf.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class IndexRoomTest {
  private static final long LIMIT_BYTES = 1 << 30;

  @Test
  void manyGroupsCanUseMostOfTheHeapThatIsSetAside() {
    assertThat(usableBy(24)).isGreaterThan(LIMIT_BYTES * 9 / 10);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/state-is-copied-whole.md",
      withExceptions = AssertionError.class)
  void soCanOneGroup() {
    assertThat(usableBy(1)).isGreaterThan(LIMIT_BYTES * 9 / 10);
  }

  private static long usableBy(int equalGroups) {
    IndexRoom room = new IndexRoom();
    room.survey(LIMIT_BYTES, LIMIT_BYTES / 4, LIMIT_BYTES / 4 / equalGroups);
    return room.usableBytes();
  }
}
