package org.evbuf.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.wire.AtMost;

/**
 * An event that is still in the buffer, as its owner lists it.
 *
 * @param ageMs how long it has been filling or, after that, how long ago it joined its queue
 * @param missing expected subdetectors without a fragment
 * @param leftOut subdetectors without a fragment that an operator had taken out
 * @param holder its claim, if it has one
 * @param type its trigger type, or empty in a run without types
 */
public record HeldEvent(
    long event, long ageMs, int[] missing, int[] leftOut, Optional<Holder> holder, String type) {
  /**
   * A claim.
   *
   * @param name the worker's, or empty if the owner has loaded the claim from a checkpoint
   * @param queue {@code KEPT} if the worker is an archiver
   */
  public record Holder(
      long worker,
      String name,
      Queue queue,
      long token,
      int attempt,
      int renewals,
      long leaseLeftMs) {}

  /**
   * Which events a list has, and in which order.
   *
   * @param types if there are any, the newest complete events are those of these trigger types
   */
  public record Listing(
      Kind kind,
      @AtMost(value = Limits.MAX_TYPES, each = Limits.MAX_TEXT_BYTES) List<String> types) {
    public static final Listing OLDEST_FILLING = new Listing(Kind.OLDEST_FILLING, List.of());
    public static final Listing OLDEST_CLAIMED = new Listing(Kind.OLDEST_CLAIMED, List.of());
    public static final Listing NEWEST_COMPLETE = new Listing(Kind.NEWEST_COMPLETE, List.of());

    public enum Kind {
      OLDEST_FILLING,
      OLDEST_CLAIMED,
      /** Those with every expected fragment, the highest number first. */
      NEWEST_COMPLETE
    }

    public Listing {
      types = TriggerType.choice(types);
    }

    public Comparator<HeldEvent> order() {
      Comparator<HeldEvent> byNumber =
          Comparator.comparing(HeldEvent::event, Long::compareUnsigned);
      return kind == Kind.NEWEST_COMPLETE
          ? byNumber.reversed()
          : Comparator.comparingLong(HeldEvent::ageMs).reversed().thenComparing(byNumber);
    }
  }
}
