package org.evbuf.server.events;

import static org.evbuf.protocol.RunSettings.SHRUNKEN_RETRY_WINDOW_MS;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.LongToIntFunction;
import org.evbuf.protocol.RunSettings;

/**
 * Decides when an owner ends the retry window of deleted events, and when it merges their numbers.
 */
final class RetryWindow {
  /**
   * From this fill on, well below the busy signal's, finished numbers and blocks' ledgers give way
   * if they crowd events out.
   */
  static final int CROWDED_PERMILLE = 750;

  /**
   * The heap that a run's finished numbers may always take in each of a node's two dozen groups.
   */
  private static final long MAX_FINISHED_BYTES = 256 << 10;

  private final EventIndex index;
  private final int stepEvents;
  private boolean roomForNumbers;
  private LongToIntFunction sharePermille = run -> 0;

  RetryWindow(EventIndex index, int stepEvents) {
    this.index = index;
    this.stepEvents = stepEvents;
  }

  /** The time is on the clock of {@link Event#sinceMs}. */
  void addDue(long nowMs, long budgetBytes, List<Command> commands) {
    long shedThroughOrder = shedThroughOrder(nowMs, budgetBytes);
    for (Run run :
        shedThroughOrder > 0 ? index.active.inUse() : index.active.withTimersDue(nowMs)) {
      forget(run, nowMs, mayShrink(run) ? shedThroughOrder : 0, commands);
    }
  }

  void followRoomForNumbers(boolean enough, LongToIntFunction sharePermille) {
    roomForNumbers = enough;
    this.sharePermille = sharePermille;
  }

  /**
   * A span may shut new events out for good. So there is none unless the numbers themselves help to
   * fill a node or a share. The fill is that of the group's fullest replica.
   */
  void addMerges(int fillPermille, List<Command> commands) {
    boolean fillANode = fillPermille >= CROWDED_PERMILLE && !roomForNumbers;
    for (Run run : index.active.withTimersDue(Long.MIN_VALUE)) {
      if (mayMerge(run) && (fillANode || fillItsShare(run))) {
        run.shares().forEach(share -> merge(share, commands));
      }
    }
  }

  private boolean fillItsShare(Run run) {
    return sharePermille.applyAsInt(run.number) >= CROWDED_PERMILLE
        && 4 * run.finishedBytes() >= run.payloadBytes + Footprint.of(run).heldBytes();
  }

  /**
   * The order of the last deleted event that must go early, or 0. The oldest go first, of whichever
   * run may shrink its window, and a fiftieth more than must, so that one entry lasts a while.
   */
  private long shedThroughOrder(long nowMs, long budgetBytes) {
    long goneBytes = new Queries(index).footprint().goneBytes();
    if (goneBytes <= budgetBytes) {
      return 0;
    }
    PriorityQueue<Event> oldest =
        new PriorityQueue<>(Comparator.comparingLong(event -> event.order));
    index.active.inUse().stream()
        .filter(RetryWindow::mayShrink)
        .map(run -> run.gone.first)
        .filter(Objects::nonNull)
        .forEach(oldest::add);
    if (oldest.isEmpty() || !wellPast(oldest.element(), nowMs, SHRUNKEN_RETRY_WINDOW_MS)) {
      return 0;
    }
    long order = 0;
    for (int events = 0;
        events < stepEvents
            && goneBytes > 0.98 * budgetBytes
            && !oldest.isEmpty()
            && nowMs - oldest.element().sinceMs > SHRUNKEN_RETRY_WINDOW_MS;
        events++) {
      Event event = oldest.remove();
      goneBytes -= Footprint.ofGoneEvent(event.cellCount);
      order = event.order;
      if (event.next != null) {
        oldest.add(event.next);
      }
    }
    return order;
  }

  private static boolean mayShrink(Run run) {
    RunSettings settings = run.config().settings();
    return settings.shortestRetryWindowMs() < settings.retryWindowMs();
  }

  private void forget(Run run, long nowMs, long shedThroughOrder, List<Command> commands) {
    int windowMs = run.config().settings().retryWindowMs();
    Event event = run.gone.first;
    if (event == null || (event.order > shedThroughOrder && !wellPast(event, nowMs, windowMs))) {
      return;
    }
    for (int events = 1;
        event.next != null
            && events < stepEvents
            && (event.next.order <= shedThroughOrder || nowMs - event.next.sinceMs > windowMs);
        events++) {
      event = event.next;
    }
    commands.add(new Command.Forget(run.number, event.order));
  }

  /** Waiting a little past a window lets one entry cover many events. */
  private static boolean wellPast(Event event, long nowMs, int windowMs) {
    return nowMs - event.sinceMs > windowMs + windowMs / 50L;
  }

  static boolean mayMerge(Run run) {
    return mergeableBytes(run) > 0;
  }

  static long mergeableBytes(Run run) {
    return Math.max(0, run.finishedBytes() - MAX_FINISHED_BYTES);
  }

  private void merge(Share share, List<Command> commands) {
    if (!mayMerge(share.run) || share.finished.additions() < share.mergeAfterAdditions) {
      return;
    }
    List<Command.Ordinals> spans = SpanMerger.choose(share, stepEvents);
    if (spans.isEmpty()) {
      // Looking is costly, and only further finished events can change what it finds.
      share.mergeAfterAdditions = share.finished.additions() + share.finished.events() / 16 + 1;
    } else {
      commands.add(new Command.MergeFinished(share.id, spans));
    }
  }
}
