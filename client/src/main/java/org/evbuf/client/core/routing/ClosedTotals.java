package org.evbuf.client.core.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.evbuf.client.core.rpc.Futures;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.SlotTotal;

/**
 * What has begun in some slots of a closed run with judges. A group that keeps only its totals
 * can't tell the ranges of its slot's other group from numbers that never came. The sum of the two
 * groups' totals can.
 */
public final class ClosedTotals {
  private final RunPlacement run;
  private final Map<Integer, Reply.Totals> byGroup;

  private ClosedTotals(RunPlacement run, Map<Integer, Reply.Totals> byGroup) {
    this.run = run;
    this.byGroup = byGroup;
  }

  /** Asks the groups of the span's slots. It never fails, and waits for none that is stopped. */
  public static CompletableFuture<ClosedTotals> ask(
      Router router, RunPlacement run, long firstEvent, long lastEvent, long deadlineMs) {
    Map<Integer, Reply.Totals> byGroup = new HashMap<>();
    return Futures.all(
            run.sharesOf(firstEvent, lastEvent).keySet().stream()
                .map(
                    group ->
                        PromptQuestion.ask(
                                router,
                                new Request.CountTotals(group, run.run().run()),
                                Reply.Totals.class,
                                deadlineMs)
                            .thenApply(
                                reply -> {
                                  reply.ifPresent(totals -> byGroup.put(group, totals));
                                  return group;
                                })))
        .thenApply(asked -> new ClosedTotals(run, byGroup));
  }

  /** Whether the totals show that the event has begun. */
  public boolean includes(long event) {
    return totalOf(run.placement().slotOf(event))
        .filter(total -> total.isGapless(run.placement()))
        .filter(total -> total.numbersIn(run.placement(), event, event) > 0)
        .isPresent();
  }

  /** How many events of the span began, if all its groups have closed and no slot has a gap. */
  public OptionalLong begunIn(long firstEvent, long lastEvent) {
    Placement placement = run.placement();
    List<SlotTotal> totals =
        run.slotsOf(firstEvent, lastEvent).keySet().stream()
            .flatMap(slot -> totalOf(slot).stream())
            .toList();
    return run.sharesOf(firstEvent, lastEvent).keySet().stream().allMatch(this::hasClosed)
            && totals.stream().allMatch(total -> total.isGapless(placement))
        ? OptionalLong.of(
            totals.stream()
                .mapToLong(total -> total.numbersIn(placement, firstEvent, lastEvent))
                .sum())
        : OptionalLong.empty();
  }

  private boolean hasClosed(int group) {
    Reply.Totals totals = byGroup.get(group);
    return totals != null && totals.closed();
  }

  private Optional<SlotTotal> totalOf(int slot) {
    return Stream.of(run.groups()[slot], run.standIns()[slot])
        .distinct()
        .flatMap(group -> Stream.ofNullable(byGroup.get(group)))
        .flatMap(totals -> totals.slots().stream())
        .filter(total -> run.placement().slotOf(total.lowest()) == slot)
        .reduce(SlotTotal::plus);
  }
}
