package org.evbuf.monitor;

import java.util.List;

/**
 * A readout in one run, as the nodes that answered have seen it since they started.
 *
 * @param lastEvent the highest that it has sent; text, as JSON numbers can't hold 64 bits
 * @param silentMs since its last fragment came
 * @param lagMs how long after their events' first fragments its own have lately come, or how long
 *     its puts have waited for its own link, if that is longer
 * @param saved fragments
 * @param refused fragments that an owner has answered otherwise, counting each resend
 * @param owesResend its last event was refused for now, and it has yet to send that again
 */
public record Readout(
    String name,
    State state,
    List<Integer> subdetectors,
    double fragmentsPerSecond,
    double bytesPerSecond,
    String lastEvent,
    long silentMs,
    int lagMs,
    long saved,
    long refused,
    double refusedPerSecond,
    boolean owesResend) {

  /** In the order in which readouts are listed. */
  public enum State {
    /** The run's other readouts have gone on without it. */
    SILENT,
    /** It lags far behind most of them, or its own link holds its puts up. */
    LATE,
    /** Some of its fragments were just refused. */
    REFUSED,
    /** It has sent nothing lately, but no other has gone on without it. */
    QUIET,
    OK,
    /** It fell silent, and a new name has since taken its subdetectors up, as after a restart. */
    REPLACED
  }

  public static final List<String> HEADINGS =
      List.of(
          "READOUT",
          "STATE",
          "SUBDETECTOR",
          "FRAGMENTS/S",
          "RATE",
          "LAST EVENT",
          "HEARD",
          "LAG",
          "REFUSED");

  /** Its row under {@link #HEADINGS}. */
  public List<String> cells() {
    String first = subdetectors.isEmpty() ? "-" : subdetectors.get(0).toString();
    return List.of(
        Words.plain(name),
        Words.lower(state),
        subdetectors.size() > 1 ? first + " and " + (subdetectors.size() - 1) + " more" : first,
        Words.number(fragmentsPerSecond),
        Words.bytes(bytesPerSecond) + "/s",
        lastEvent,
        Words.duration(silentMs) + " ago",
        Words.duration(lagMs),
        Words.number((double) refused));
  }
}
