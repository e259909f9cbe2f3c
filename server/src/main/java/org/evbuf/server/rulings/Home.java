package org.evbuf.server.rulings;

import java.util.List;

/** A slot's home. It logs nothing of rulings, so its ranges can go elsewhere while it is dead. */
final class Home extends Candidate {
  private final Seat.Panel panel;

  Home(RulingHost host, Contacts contacts, Rulings.Slot slot, Seat.Panel panel, RulingLead lead) {
    super(host, contacts, slot, Part.HOME, lead);
    this.panel = panel;
  }

  @Override
  Holder holderOf(long round) {
    Ruling ruling = heard.at(round);
    return ruling == null ? Holder.UNKNOWN : ruling == Ruling.HOME ? Holder.HERE : Holder.ELSEWHERE;
  }

  @Override
  long roundsHeldFrom(long round) {
    return heard.roundsFrom(round, Ruling.HOME);
  }

  @Override
  boolean isAlone() {
    return contacts.isLongSilent(panel.standIn()) && contacts.isLongSilent(panel.referee());
  }

  @Override
  boolean pursue(Want want) {
    if (heard.gaps(want.rounds).isEmpty()) {
      return true;
    }
    noteStall(want, panel.standIn());
    if (want.takeSend(host.nowMs())) {
      Prospect own = want.weigh(host.prospect());
      if (contacts.isUnansweredFor(panel.standIn(), own.patienceMs())
          || host.nowMs() - want.sinceMs >= patienceMs(want, own)) {
        ask(Part.REFEREE, panel.referee(), want);
      }
      ask(Part.STAND_IN, panel.standIn(), want);
    }
    return false;
  }

  /**
   * How long the stand-in alone is asked. One judge is enough, and the referee's HOME would leave
   * the stand-in no choice.
   */
  private static int patienceMs(Want want, Prospect own) {
    if (own.condition() != Condition.FIT) {
      return own.patienceMs();
    }
    return want.urgent() ? 0 : Contacts.RESEND_MS;
  }

  /** Finds the judges' owners and opens links to them, so that no put waits for that. */
  void pingJudges() {
    send(Part.STAND_IN, panel.standIn(), new RulingMessage.Ping());
    send(Part.REFEREE, panel.referee(), new RulingMessage.Ping());
  }

  @Override
  void onAsk(RulingMessage.Sender from, RulingMessage.Ask ask) {}

  /** The referee's AWAY decides nothing. The stand-in's comes only after it. */
  @Override
  void onTold(RulingMessage.Sender from, List<RuledSpan> spans) {
    if (from.group() == panel.standIn()) {
      remember(spans);
    } else if (from.group() == panel.referee()) {
      remember(spans.stream().filter(span -> span.ruling() == Ruling.HOME).toList());
    }
  }
}
