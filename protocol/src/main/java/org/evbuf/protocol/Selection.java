package org.evbuf.protocol;

import java.util.Arrays;
import org.evbuf.protocol.wire.AtMost;
import org.jspecify.annotations.Nullable;

/** Which of an event's fragments to read: all, or those of the listed subdetectors. */
public record Selection(boolean all, @AtMost(Limits.MAX_SUBDETECTORS) int[] subdetectors) {
  public static final Selection ALL = new Selection(true, new int[0]);
  public static final Selection NONE = new Selection(false, new int[0]);

  public Selection {
    if (subdetectors.length > Limits.MAX_SUBDETECTORS) {
      throw new IllegalArgumentException(
          "a selection lists " + subdetectors.length + " subdetectors");
    }
    subdetectors = subdetectors.clone();
    Arrays.sort(subdetectors);
  }

  public static Selection of(int... subdetectors) {
    return new Selection(false, subdetectors);
  }

  public boolean includes(int subdetector) {
    return all || Arrays.binarySearch(subdetectors, subdetector) >= 0;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Selection that
        && all == that.all
        && Arrays.equals(subdetectors, that.subdetectors);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(subdetectors) + Boolean.hashCode(all);
  }
}
