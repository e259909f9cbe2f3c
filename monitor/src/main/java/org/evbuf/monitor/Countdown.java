package org.evbuf.monitor;

import java.util.Comparator;
import java.util.List;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Ledger;

/** How long the room will last, as the end of a finding's figures. */
final class Countdown {
  private Countdown() {}

  /**
   * To the busy signal, or to the first refusal if the trigger doesn't heed that. It is told only
   * with events that outnumber those of any other kind.
   */
  static String of(Summary.Facts facts, long events) {
    Ledger ledger = facts.ledger();
    long most =
        Math.max(ledger.filling(), Math.max(ledger.ready(), ledger.kept() + ledger.quarantined()));
    boolean busy = facts.busy().cause() == BusySignal.Cause.FULL;
    long seconds = busy ? facts.fill().secondsUntilFull() : facts.fill().secondsUntilBusy();
    return seconds > 0 && (events >= most || 2 * events > ledger.held())
        ? (busy ? ", full" : ", the trigger stops") + " in " + Words.about(seconds)
        : "";
  }

  /**
   * The buffer's time, or less if the run with most events has a share. That has filled to its
   * level since the run's oldest event came.
   */
  static long withinShare(List<Summary.Run> runs, long bufferSeconds) {
    Summary.Run run =
        runs.stream().max(Comparator.comparingLong(each -> each.ledger().held())).orElse(null);
    Summary.Share share = run == null ? null : run.share();
    if (run == null || share == null || share.fillPermille() == 0 || bufferSeconds < 0) {
      return bufferSeconds;
    }
    long fillingMs =
        run.backlogs().stream()
            .mapToLong(Summary.Backlog::oldestMs)
            .reduce(run.stuck().oldestMs(), Math::max);
    long left = share.busy() ? 0 : Math.max(0, BusySignal.RISE_PERMILLE - share.fillPermille());
    return Math.min(bufferSeconds, left * fillingMs / share.fillPermille() / 1000);
  }
}
