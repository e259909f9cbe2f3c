package org.evbuf.client.core.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.core.rpc.Futures;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/**
 * Finds the groups that a call about a span needs. Of a slot's two, one will do if the other can
 * have none of the slot's ranges in the span. For several ranges it never waits for a stopped
 * group: it then names both, so that the call has time left for what the others know.
 */
public final class SpanHolders {
  /** Which of the span's events a call is about. */
  public enum Events {
    /** Those that have begun, so that a range which nobody has been given needs no group. */
    BEGUN,
    /** Also those that may yet begin. */
    ALL
  }

  private final Router router;
  private final RunPlacement run;
  private final int slot;
  private final long event;
  private final long lastEvent;
  private final long firstRound;
  private final long lastRound;
  private final long deadlineMs;

  /** For the slot of {@code event}. */
  private SpanHolders(
      Router router, RunPlacement run, long event, long lastEvent, long deadlineMs) {
    this.router = router;
    this.run = run;
    this.event = event;
    this.lastEvent = lastEvent;
    this.deadlineMs = deadlineMs;
    slot = run.placement().slotOf(event);
    firstRound = run.placement().roundOf(event);
    lastRound = run.placement().lastRoundOf(slot, lastEvent);
  }

  public static CompletableFuture<Set<Integer>> find(
      Router router,
      RunPlacement run,
      long firstEvent,
      long lastEvent,
      Events events,
      long deadlineMs) {
    if (!run.run().judges().exist() || (firstEvent == 0 && lastEvent == -1L)) {
      return completedFuture(run.sharesOf(firstEvent, lastEvent).keySet());
    }
    return Futures.all(
            run.slotsOf(firstEvent, lastEvent).values().stream()
                .map(
                    event ->
                        new SpanHolders(router, run, event, lastEvent, deadlineMs).search(events)))
        .thenCompose(
            bySlot -> {
              Set<Integer> groups = new LinkedHashSet<>();
              bySlot.forEach(groups::addAll);
              if (groups.size() == 1 || !run.placement().inOneRange(firstEvent, lastEvent)) {
                return completedFuture(groups);
              }
              // One group has all of it. If that is stopped, the other's part would only put a
              // mark in doubt.
              return HolderSearch.find(router, run, firstEvent, lastEvent, deadlineMs)
                  .thenApply(found -> found.isPresent() ? Set.of(found.getAsInt()) : groups);
            });
  }

  private CompletableFuture<List<Integer>> search(Events events) {
    int likely = router.holders.likelyGroup(run, slot, event);
    int other = run.otherOf(likely, event);
    return roundsHeld(likely, firstRound)
        .thenCompose(
            ofLikely ->
                isAll(ofLikely)
                    ? completedFuture(List.of(likely))
                    : roundsHeld(other, firstRound)
                        .thenCompose(
                            ofOther -> {
                              if (isAll(ofOther)) {
                                return completedFuture(List.of(other));
                              } else if (ofLikely.isPresent() == ofOther.isPresent()) {
                                return completedFuture(both());
                              }
                              long held = ofLikely.or(() -> ofOther).orElseThrow();
                              return doWith(
                                  ofLikely.isPresent() ? likely : other, firstRound + held, events);
                            }));
  }

  private boolean isAll(Optional<Long> rounds) {
    return rounds.orElse(0L) > lastRound - firstRound;
  }

  /**
   * Tries to show that the slot's other group, which is stopped, has no range from this round on.
   * The judges and the serving group take turns, each for as many rounds as it can answer for.
   */
  private CompletableFuture<List<Integer>> doWith(int serving, long round, Events events) {
    if (round > lastRound) {
      return completedFuture(List.of(serving));
    }
    return (events == Events.BEGUN ? roundsNotGivenAway(serving, round) : completedFuture(0L))
        .thenCompose(
            ungiven ->
                round + ungiven > lastRound
                    ? completedFuture(List.of(serving))
                    : roundsHeld(serving, round + ungiven)
                        .thenApply(held -> ungiven + held.orElse(0L))
                        .thenCompose(
                            shown ->
                                shown == 0
                                    ? completedFuture(both())
                                    : doWith(serving, round + shown, events)));
  }

  /** A stand-in needs the referee's ruling, and a home that of either judge. */
  private CompletableFuture<Long> roundsNotGivenAway(int serving, long round) {
    boolean toStandIn = serving == run.homeOf(event);
    CompletableFuture<Long> ofReferee = roundsUngiven(run.refereeOf(slot), round, toStandIn);
    return toStandIn
        ? ofReferee
        : ofReferee.thenCombine(roundsUngiven(serving, round, false), Math::min);
  }

  private CompletableFuture<Long> roundsUngiven(int judge, long round, boolean toStandIn) {
    return count(
            new Request.FindUngiven(judge, run.run().run(), eventIn(round), lastEvent, toStandIn))
        .thenApply(rounds -> rounds.orElse(0L));
  }

  private CompletableFuture<Optional<Long>> roundsHeld(int group, long round) {
    return count(new Request.FindHolder(group, run.run().run(), eventIn(round), lastEvent));
  }

  private CompletableFuture<Optional<Long>> count(Request.ToOwner question) {
    return PromptQuestion.ask(router, question, Reply.Count.class, deadlineMs)
        .thenApply(reply -> reply.map(Reply.Count::count));
  }

  private long eventIn(long round) {
    return round == firstRound ? event : run.placement().firstEventOf(slot, round);
  }

  private List<Integer> both() {
    return List.of(run.groups()[slot], run.standIns()[slot]);
  }
}
