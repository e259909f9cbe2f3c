package org.evbuf.server.rulings;

import java.util.List;
import org.evbuf.server.support.CoverageMark;

/** A slot's stand-in. It takes the next ranges while it is in better condition than their home. */
final class StandIn extends Candidate {
  /**
   * A wider span is for scattered numbers, and stays at home: one bad moment must not send a slot
   * away for the rest of its run.
   */
  private static final int MAX_AWAY_ROUNDS = 256;

  private final Judge judge;
  private final int home;
  private final int referee;
  private long pingAtMs = Long.MIN_VALUE;

  StandIn(RulingHost host, Contacts contacts, Rulings.Slot slot, Seat.Panel panel, Judge judge) {
    super(host, contacts, slot, Part.STAND_IN, MAX_AWAY_ROUNDS / 2);
    this.judge = judge;
    home = panel.home();
    referee = panel.referee();
  }

  @Override
  Holder holderOf(long round) {
    Ruling own = judge.stored(slot).at(round);
    if (own == Ruling.AWAY) {
      return Holder.HERE;
    }
    return own == Ruling.HOME || heard.at(round) == Ruling.HOME ? Holder.ELSEWHERE : Holder.UNKNOWN;
  }

  @Override
  boolean pursue(Want want) {
    RuledSpans stored = judge.stored(slot);
    if (stored.gaps(want.rounds).isEmpty()) {
      tell(Part.HOME, home, stored, want.rounds);
      return true;
    }
    noteStall(want, home);
    if (contacts.heardSince(home, want.sinceMs) || contacts.isSilent(home)) {
      choose(want);
    }
    if (!contacts.heardSince(home, want.sinceMs) && host.nowMs() >= pingAtMs) {
      pingAtMs = host.nowMs() + Contacts.RESEND_MS;
      send(Part.HOME, home, new RulingMessage.Ping());
    }
    return false;
  }

  private void choose(Want want) {
    boolean takes =
        want.rounds.count() <= MAX_AWAY_ROUNDS
            && host.condition().betterThan(contacts.conditionOf(home))
            && host.takesEventsOf(slot.run());
    if (takes && heard.gaps(want.rounds).isEmpty()) {
      followReferee(want);
      return;
    }
    if (takes && want.takeSend(host.nowMs())) {
      ask(Part.REFEREE, referee, want);
    }
    boolean awaitsReferee =
        takes && !contacts.isSilent(referee) && host.nowMs() - want.sinceMs < Contacts.SILENT_MS;
    if (!awaitsReferee && !contacts.isSilent(home)) {
      judge.rule(slot, new RuledSpan(want.rounds, Ruling.HOME), want.urgent());
    }
  }

  /** The only way to an AWAY here. So it shows that both judges have ruled so. */
  private void followReferee(Want want) {
    for (RuledSpan span : heard.overlapping(want.rounds)) {
      if (span.ruling() == Ruling.AWAY) {
        (contacts.isSilent(home) ? CoverageMark.AWAY_FROM_SILENT : CoverageMark.AWAY_FROM_UNFIT)
            .reached();
      }
      judge.rule(
          slot, new RuledSpan(span.rounds().within(want.rounds), span.ruling()), want.urgent());
    }
  }

  @Override
  void onAsk(RulingMessage.Sender from, RulingMessage.Ask ask) {
    want(ask.rounds(), ask.urgent());
  }

  @Override
  void onTold(RulingMessage.Sender from, List<RuledSpan> spans) {
    if (from.group() == referee) {
      remember(spans);
    } else {
      pingAtMs = Long.MIN_VALUE;
    }
  }
}
