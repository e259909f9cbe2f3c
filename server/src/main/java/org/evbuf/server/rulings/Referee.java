package org.evbuf.server.rulings;

import java.util.List;

/** A slot's referee, toward one of the other two groups. It rules for whichever asks first. */
final class Referee extends Party {
  private final Judge judge;
  private final Part asker;
  private int askersGroup;

  Referee(RulingHost host, Contacts contacts, Rulings.Slot slot, Judge judge, Part asker) {
    super(host, contacts, slot, Part.REFEREE);
    this.judge = judge;
    this.asker = asker;
  }

  @Override
  Rounds spanFor(Rounds wanted) {
    return judge.spanFor(slot, wanted);
  }

  @Override
  boolean pursue(Want want) {
    RuledSpans stored = judge.stored(slot);
    boolean ruled = stored.gaps(want.rounds).isEmpty();
    if (ruled) {
      tell(asker, askersGroup, stored, want.rounds);
    } else {
      Ruling ruling = asker == Part.HOME ? Ruling.HOME : Ruling.AWAY;
      judge.rule(slot, new RuledSpan(want.rounds, ruling), want.urgent());
    }
    return ruled;
  }

  @Override
  void onAsk(RulingMessage.Sender from, RulingMessage.Ask ask) {
    askersGroup = from.group();
    want(ask.rounds(), ask.urgent());
  }

  @Override
  void onTold(RulingMessage.Sender from, List<RuledSpan> spans) {}
}
