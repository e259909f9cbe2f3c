package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.TriggerTypes;
import org.junit.jupiter.api.Test;

class OwedTypesTest {
  private static final int PHYSICS = 1;
  private static final int CALIB = 2;
  private static final int BYTES = 1000;

  private final OwedBytes owed = new OwedBytes(4, TriggerTypes.parse("physics=0-3", "calib=0-1"));

  private void arrive(long event, int type, int... subdetectors) {
    for (int subdetector : subdetectors) {
      byte[] table = new byte[FragmentTable.ROW_BYTES];
      FragmentTable.setRow(
          table, 0, event, subdetector, type, BYTES - Limits.PUT_OVERHEAD_BYTES, 0);
      if (!owed.isTaken(event)) {
        owed.take(1, event, type, false);
      }
      owed.count(new FragmentTable(table), 0, true, 1_000, 1_000);
    }
  }

  @Test
  void anEventOwesOnlyTheFragmentsOfItsType() {
    arrive(0, PHYSICS, 0, 1, 2, 3);
    assertThat(owed.ofOneEvent(PHYSICS)).isEqualTo(4 * BYTES);
    assertThat(owed.ofOneEvent(CALIB)).isEqualTo(2 * BYTES);

    arrive(1, CALIB, 0);
    assertThat(owed.total()).isEqualTo(BYTES);

    arrive(1, CALIB, 1);
    assertThat(owed.total()).isZero();
    assertThat(owed.isTaken(1)).isFalse();
  }
}
