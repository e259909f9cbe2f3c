package org.evbuf.server.rulings;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.Reply;
import org.evbuf.server.support.CoverageMark;

/** A slot's stand-in. It takes the ranges that would fare better with it than with their home. */
final class StandIn extends Candidate {
  /**
   * A wider span may be for scattered numbers, and leaves only a home that is stopped: one slow
   * moment must not send a slot away for the rest of its run.
   */
  private static final int MAX_LENT_ROUNDS = 256;

  private static final int MAX_FORECASTS = 8;

  private final Judge judge;
  private final Placement placement;
  private final int home;
  private final int own;
  private final int referee;

  /** By round, what readouts expect. A home asks again and again, and they must hear only once. */
  private final NavigableMap<Long, Boolean> toldAway = new TreeMap<>();

  private long pingAtMs = Long.MIN_VALUE;

  StandIn(
      RulingHost host,
      Contacts contacts,
      Placement placement,
      Seat.Panel panel,
      Judge judge,
      RulingLead lead) {
    super(host, contacts, new Rulings.Slot(placement.run(), panel.slot()), Part.STAND_IN, lead);
    this.judge = judge;
    this.placement = placement;
    home = panel.home();
    own = panel.standIn();
    referee = panel.referee();
  }

  @Override
  Holder holderOf(long round) {
    Ruling stored = judge.stored(slot).at(round);
    if (stored == Ruling.AWAY) {
      return Holder.HERE;
    }
    return stored == Ruling.HOME || heard.at(round) == Ruling.HOME
        ? Holder.ELSEWHERE
        : Holder.UNKNOWN;
  }

  @Override
  long roundsHeldFrom(long round) {
    return judge.stored(slot).roundsFrom(round, Ruling.AWAY);
  }

  @Override
  boolean isAlone() {
    return contacts.isLongSilent(home) && contacts.isLongSilent(referee);
  }

  @Override
  Rounds spanFor(Rounds wanted) {
    return judge.spanFor(slot, wanted);
  }

  @Override
  boolean pursue(Want want) {
    RuledSpans stored = judge.stored(slot);
    if (stored.gaps(want.rounds).isEmpty()) {
      tell(Part.HOME, home, stored, want.rounds);
      forecast(want, stored.at(want.rounds.first()) == Ruling.AWAY);
      return true;
    }
    noteStall(want, home);
    if (judge.redeemPledges(slot, want.rounds)) {
      return false;
    }
    if (contacts.heardSince(home, want.sinceMs) || contacts.isSilent(home)) {
      choose(want);
    }
    if (!contacts.heardSince(home, want.sinceMs) && host.nowMs() >= pingAtMs) {
      pingAtMs = host.nowMs() + Contacts.RESEND_MS;
      send(Part.HOME, home, new RulingMessage.Ping());
    }
    return false;
  }

  /** Readouts send a range where the one before went, unless they hear otherwise in time. */
  private void forecast(Want want, boolean away) {
    long first = want.rounds.first();
    Boolean told = toldAway.put(first, away);
    if (toldAway.size() > MAX_FORECASTS) {
      toldAway.pollFirstEntry();
    }
    boolean presumedAway =
        told != null
            ? told
            : holderOf(first - 1) == Holder.HERE
                || wantOf(first - 1).filter(earlier -> earlier.agreed).isPresent();
    if (away != presumedAway) {
      long range = placement.rangeOfSlot(slot.slot(), first);
      host.announce(new Reply.Forecast(away ? own : home, slot.run(), slot.slot(), range));
    }
  }

  private void choose(Want want) {
    // A lost HOME may be in use. A lost AWAY is not, since its guests were lost with it.
    boolean takes =
        !host.mayHaveLostRulings(slot.run()) && agrees(want) && host.takesEventsOf(slot.run());
    forecast(want, takes);
    if (takes && heard.gaps(want.rounds).isEmpty()) {
      followReferee(want);
      return;
    }
    if (takes && want.takeSend(host.nowMs())) {
      ask(Part.REFEREE, referee, want);
    }
    int patienceMs = contacts.prospectOf(home).patienceMs();
    boolean awaitsReferee =
        takes
            && !contacts.isUnansweredFor(referee, patienceMs)
            && host.nowMs() - want.sinceMs < patienceMs;
    if (!awaitsReferee && !contacts.isSilent(home)) {
      want.declined = true;
      judge.rule(slot, new RuledSpan(want.rounds, Ruling.HOME), want.urgent());
    }
  }

  /** It stays with a yes, which itself makes its prospect worse. */
  private boolean agrees(Want want) {
    Prospect ofHome = want.weigh(contacts.prospectOf(home));
    boolean open = !want.declined && want.rounds.last() - want.rounds.first() < MAX_LENT_ROUNDS;
    long range = placement.rangeOfSlot(slot.slot(), want.rounds.first());
    if (!want.agreed
        && (open || ofHome.condition() == Condition.STOPPED)
        && host.prospect().later(host.guestsMs()).takes(range, ofHome)) {
      want.agreed = true;
      host.awaitGuest();
    }
    return want.agreed;
  }

  /** The only way to a pledge, and so to an AWAY. That shows that both judges have ruled so. */
  private void followReferee(Want want) {
    for (RuledSpan span : heard.overlapping(want.rounds)) {
      if (span.ruling() == Ruling.AWAY) {
        (contacts.isSilent(home) ? CoverageMark.AWAY_FROM_SILENT : CoverageMark.AWAY_FROM_UNFIT)
            .reached();
      }
      Ruling own = span.ruling() == Ruling.AWAY ? Ruling.PLEDGE : Ruling.HOME;
      judge.rule(slot, new RuledSpan(span.rounds().within(want.rounds), own), want.urgent());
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
