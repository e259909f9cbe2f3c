package org.evbuf.server.rulings;

import org.jspecify.annotations.Nullable;

/** A group's three parts in one run, each for another slot. */
final class JudgedRun {
  final Seat seat;
  final Home home;
  private final Contacts contacts;
  private final Judge judge;
  private final StandIn standIn;
  private final Referee refereeToHome;
  private final Referee refereeToStandIn;

  JudgedRun(RulingHost host, Contacts contacts, Seat seat, Runnable onRuled) {
    this.seat = seat;
    this.contacts = contacts;
    long run = seat.placement().run();
    judge = new Judge(host, seat.generation(), onRuled);
    home = new Home(host, contacts, new Rulings.Slot(run, seat.own().slot()), seat.own());
    standIn =
        new StandIn(
            host, contacts, new Rulings.Slot(run, seat.guest().slot()), seat.guest(), judge);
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

  /** A silenced judge answers nothing, so that the others soon stop waiting for it. */
  void onMessage(RulingMessage message) {
    Party party =
        switch (message.to()) {
          case HOME -> home;
          case STAND_IN -> standIn;
          case REFEREE -> message.from().part() == Part.HOME ? refereeToHome : refereeToStandIn;
        };
    if (party.slot.equals(message.slot()) && (message.to() == Part.HOME || !judge.isSilenced())) {
      contacts.hear(message.from());
      party.onMessage(message.from(), message.body());
    }
  }

  void step() {
    home.step();
    standIn.step();
    refereeToHome.step();
    refereeToStandIn.step();
  }
}
