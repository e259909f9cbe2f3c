package org.evbuf.protocol;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * One event of a claim.
 *
 * @param token positive; it rises with each claim of the event, and no two claims share one
 * @param attempt 1 for the event's first claim by a filter, and for its first by an archiver
 * @param filterAttempts how many times filters have claimed it
 * @param subdetectors how many the run has
 * @param missing expected subdetectors without a fragment
 * @param leftOut subdetectors without a fragment that an operator had taken out
 * @param decision for a kept event, what its keep said, if anything
 * @param failedWorkers the last few filters that released it or let its lease run out
 * @param suspect whether it may kill its filter: claims of it have failed twice or more, and the
 *     last ran out
 * @param ageMs how long it has been in its queue
 * @param inline whether the reply carries its selected fragments; if not (they are too large, or
 *     being repaired), read them with the token
 * @param rows how many rows of the reply's fragments are this event's
 * @param partial for a kept event that is in a {@link PartialStream}
 * @param runIdentity tells its run from others of that number; see {@link Provenance}
 * @param triggerType none in a run without types
 */
public record Grant(
    long run,
    long event,
    long token,
    int attempt,
    int filterAttempts,
    int subdetectors,
    Incomplete incomplete,
    int[] missing,
    int[] leftOut,
    boolean quarantined,
    Optional<Decision> decision,
    List<Long> failedWorkers,
    boolean suspect,
    long ageMs,
    boolean inline,
    int rows,
    Optional<Partial> partial,
    long runIdentity,
    Optional<TriggerType> triggerType) {
  /**
   * What its files go without.
   *
   * @param freed the bits of the subdetectors whose fragments its keep freed
   * @param streams those of its streams that need only some fragments
   */
  public record Partial(byte[] freed, List<PartialStream> streams) {}

  /** Of an event that is in no partial stream, and whose run has no identity or types. */
  public Grant(
      long run,
      long event,
      long token,
      int attempt,
      int filterAttempts,
      int subdetectors,
      Incomplete incomplete,
      int[] missing,
      int[] leftOut,
      boolean quarantined,
      Optional<Decision> decision,
      List<Long> failedWorkers,
      boolean suspect,
      long ageMs,
      boolean inline,
      int rows) {
    this(
        run,
        event,
        token,
        attempt,
        filterAttempts,
        subdetectors,
        incomplete,
        missing,
        leftOut,
        quarantined,
        decision,
        failedWorkers,
        suspect,
        ageMs,
        inline,
        rows,
        Optional.empty(),
        Provenance.NO_IDENTITY,
        Optional.empty());
  }

  /** The name of its trigger type, or empty in a run without types. */
  public String type() {
    return triggerType.isPresent() ? triggerType.get().name() : "";
  }

  /** Whether a whole event of its type has a fragment of this one of the run's subdetectors. */
  public boolean readsOut(int subdetector) {
    return triggerType.isEmpty() || triggerType.get().includes(subdetector);
  }

  /** The subdetectors whose fragments were freed at its keep, as none of its streams needs them. */
  public int[] freed() {
    return partial.isEmpty() ? new int[0] : BitSet.valueOf(partial.get().freed).stream().toArray();
  }

  /** A kept event's stream, or empty. Several have commas between them. */
  public String stream() {
    return decision.isPresent() ? decision.get().stream() : "";
  }

  public List<String> streams() {
    return decision.map(Decision::streams).orElse(List.of());
  }

  /** The result that a kept event's filter gave, or no bytes. */
  public byte[] result() {
    return decision.isPresent() ? decision.get().result() : Decision.NO_RESULT;
  }

  /** The same grant, for a reply that carries no fragments. */
  public Grant withoutFragments() {
    return new Grant(
        run,
        event,
        token,
        attempt,
        filterAttempts,
        subdetectors,
        incomplete,
        missing,
        leftOut,
        quarantined,
        decision,
        failedWorkers,
        suspect,
        ageMs,
        false,
        0,
        partial,
        runIdentity,
        triggerType);
  }
}
