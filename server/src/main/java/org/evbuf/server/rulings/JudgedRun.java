package org.evbuf.server.rulings;

import java.util.Optional;
import org.evbuf.protocol.Placement;
import org.jspecify.annotations.Nullable;

/** A group's three parts in one run, each for another slot. */
final class JudgedRun {
  final Seat seat;
  final Home home;
  private final RulingHost host;
  private final Contacts contacts;
  private final Judge judge;
  private final StandIn standIn;
  private final Referee refereeToHome;
  private final Referee refereeToStandIn;

  JudgedRun(RulingHost host, Contacts contacts, Seat seat, RulingLead lead, Runnable onRuled) {
    this.host = host;
    this.seat = seat;
    this.contacts = contacts;
    long run = seat.placement().run();
    judge = new Judge(host, seat.generation(), onRuled);
    home = new Home(host, contacts, new Rulings.Slot(run, seat.own().slot()), seat.own(), lead);
    standIn = new StandIn(host, contacts, seat.placement(), seat.guest(), judge, lead);
    Rulings.Slot refereed = new Rulings.Slot(run, seat.refereedSlot());
    refereeToHome = new Referee(host, contacts, refereed, judge, Part.HOME);
    refereeToStandIn = new Referee(host, contacts, refereed, judge, Part.STAND_IN);
  }

  /** Null if the group is neither the event's home nor its stand-in. */
  @Nullable Candidate candidateFor(long event) {
    int slot = seat.placement().slotOf(event);
    return slot == seat.own().slot() ? home : slot == seat.guest().slot() ? standIn : null;
  }

  long roundOf(long event) {
    return seat.placement().roundOf(event);
  }

  long roundsWithout(Ruling ruling, long event, long lastEvent) {
    Placement placement = seat.placement();
    int slot = placement.slotOf(event);
    long first = roundOf(event);
    long last = placement.lastRoundOf(slot, lastEvent);
    boolean judgesSlot = slot == seat.refereedSlot() || slot == seat.guest().slot();
    if (!judgesSlot || !hasAllRulings() || last < first) {
      return 0;
    }
    return judge
        .stored(new Rulings.Slot(placement.run(), slot))
        .overlapping(new Rounds(first, last))
        .stream()
        .filter(span -> span.ruling() == ruling)
        .findFirst()
        .map(span -> Math.max(0, span.rounds().first() - first))
        .orElse(last - first + 1);
  }

  private boolean hasAllRulings() {
    return !judge.isSilenced() && !host.mayHaveLostRulings(seat.placement().run());
  }

  void onMessage(RulingMessage message, boolean passedOn) {
    Party party =
        switch (message.to()) {
          case HOME -> home;
          case STAND_IN -> standIn;
          case REFEREE -> message.from().part() == Part.HOME ? refereeToHome : refereeToStandIn;
        };
    if (party.slot.equals(message.slot()) && answersAs(message.to())) {
      contacts.hear(message, passedOn);
      party.onMessage(message.from(), message.body());
    }
  }

  /**
   * A judge that can't rule answers nothing, so that the others soon stop waiting for it. Either
   * ruling of a referee's might contradict one that it has lost.
   */
  private boolean answersAs(Part part) {
    return switch (part) {
      case HOME -> true;
      case STAND_IN -> !judge.isSilenced();
      case REFEREE -> hasAllRulings();
    };
  }

  /** Says whether the group has asked for more. */
  boolean onSaved(long event, RunPaces.Pace pace, long nowMs) {
    Candidate candidate = candidateFor(event);
    long round = roundOf(event);
    return candidate != null
        && pace.cannotWait(seat.placement().rangeOfSlot(candidate.slot.slot(), round + 1), nowMs)
        && candidate.onSaved(round);
  }

  /** The stand-in asks only while the slot is with it, since its home may then be dead. */
  void askForNearRanges(RunPaces.Pace pace, long nowMs) {
    nearRounds(home, pace, nowMs).ifPresent(home::expect);
    nearRounds(standIn, pace, nowMs)
        .filter(rounds -> standIn.holderOf(rounds.first() - 1) == Holder.HERE)
        .ifPresent(standIn::expect);
  }

  /**
   * Two at most. Where rounds are quicker, the {@link Series} of the slot itself shows the pace.
   */
  private Optional<Rounds> nearRounds(Candidate candidate, RunPaces.Pace pace, long nowMs) {
    Placement placement = seat.placement();
    int slot = candidate.slot.slot();
    long round = Long.divideUnsigned(pace.highestRange(), placement.slots());
    if (placement.rangeOfSlot(slot, round) - pace.highestRange() <= 0) {
      round++;
    }
    if (!pace.isNear(placement.rangeOfSlot(slot, round), nowMs)) {
      return Optional.empty();
    }
    boolean both = pace.isNear(placement.rangeOfSlot(slot, round + 1), nowMs);
    return Optional.of(new Rounds(round, both ? round + 1 : round));
  }

  long lastStallMs() {
    return Math.max(home.lastStallMs, standIn.lastStallMs);
  }

  void step() {
    home.seekScattered();
    standIn.seekScattered();
    home.step();
    standIn.step();
    refereeToHome.step();
    refereeToStandIn.step();
  }
}
