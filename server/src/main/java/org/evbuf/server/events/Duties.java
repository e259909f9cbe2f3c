package org.evbuf.server.events;

import java.util.Optional;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.wire.Codec;

/**
 * One group's place among a run's {@link Judges}. Those that are not slots are groups' numbers.
 *
 * @param standIn with {@code referee}, the judges of its own slot
 * @param guestSlot the slot for which it stands in
 * @param refereedSlot the slot whose referee it is
 * @param generation its own when the run opened. It judges in no other
 */
public record Duties(
    int standIn,
    int referee,
    int guestSlot,
    int guestsHome,
    int guestsReferee,
    int refereedSlot,
    long generation) {
  /** In a run without judges. */
  public static final Duties NONE = new Duties(0, 0, -1, 0, 0, -1, 0);

  static final int BYTES = Codec.of(Duties.class).size(NONE);

  static Optional<Duties> of(Judges judges, int[] groups, int slot) {
    if (!judges.exist()) {
      return Optional.empty();
    }
    Judges.Table table = judges.unpack(groups.length);
    int guestSlot = table.guestOf(slot);
    return Optional.of(
        new Duties(
            groups[table.standIns()[slot]],
            groups[table.referees()[slot]],
            guestSlot,
            groups[guestSlot],
            groups[table.referees()[guestSlot]],
            table.refereedBy(slot),
            table.generations().getOrDefault(groups[slot], 0L)));
  }
}
