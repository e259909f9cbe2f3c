package org.evbuf.server.rulings;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** One of the two groups that may hold a slot's ranges. It decides which rulings to seek. */
abstract class Candidate extends Party {
  /** A span lasts for so long beyond the lead, so a group asks a few times a second at most. */
  private static final int SPAN_MS = 2 * RunPaces.ASK_MS;

  /** Other groups' rulings. */
  final RuledSpans heard = new RuledSpans();

  /** When puts were last held up by a silent or slow group other than this one. */
  long lastStallMs = Long.MIN_VALUE / 2;

  private final RulingLead lead;
  private final SlotSeries series = new SlotSeries();
  private final ScatteredRounds scattered = new ScatteredRounds();
  private long lastSavedRound = -1;

  Candidate(RulingHost host, Contacts contacts, Rulings.Slot slot, Part part, RulingLead lead) {
    super(host, contacts, slot, part);
    this.lead = lead;
  }

  abstract Holder holderOf(long round);

  abstract long roundsHeldFrom(long round);

  /** Whether both the slot's other groups have long been silent, so that no ruling will come. */
  abstract boolean isAlone();

  @Override
  final void onRuled(Want want) {
    lead.onRuled(host.nowMs() - want.sinceMs, host.nowMs());
  }

  private int reachMs() {
    return lead.ms(host.nowMs()) + SPAN_MS;
  }

  /** What was heard can be asked for again, so all is forgotten when there is too much. */
  final void remember(List<RuledSpan> spans) {
    if (heard.size() > MAX_TOLD_SPANS + 2 * host.maxSpans()) {
      heard.clear();
    }
    spans.forEach(heard::fill);
  }

  /** A put waits to learn the holder of this round's range. */
  final void seek(long round) {
    Optional<Want> sought = wantOf(round);
    if (sought.isPresent()) {
      sought.get().hurry();
    } else if (!isUnsought(round - 1) || scattered.maySeekAlone(host.nowMs())) {
      want(Rounds.around(round, series.add(round, host.nowMs()).roundsIn(reachMs())), true);
    } else {
      scattered.add(round);
    }
  }

  /** Seeks one ruling for all the scattered rounds that wait, unless one such is under way. */
  final void seekScattered() {
    Rounds span = scattered.take(last -> wantOf(last).isPresent(), host.nowMs());
    if (span != null) {
      want(span, true);
    }
  }

  /** Asks ahead if the round's series is within the lead of a gap, and says whether it has. */
  final boolean onSaved(long round) {
    if (round == lastSavedRound) {
      return false;
    }
    lastSavedRound = round;
    if (series.hasJustPassed(round, reachMs())) {
      return false;
    }
    boolean foretold = series.foretells(round, reachMs());
    Series own = series.add(round, host.nowMs());
    Rounds near = Rounds.after(round, Math.max(1, own.roundsIn(lead.ms(host.nowMs()))));
    boolean asks = foretold && (isUnsought(near.first()) || isUnsought(near.last()));
    if (asks) {
      want(Rounds.after(round, Math.max(1, own.roundsIn(reachMs()))), false);
    }
    return asks;
  }

  /** These rounds' ranges are about to come. */
  final void expect(Rounds near) {
    LongStream.rangeClosed(near.first(), near.last())
        .filter(this::isUnsought)
        .findFirst()
        .ifPresent(first -> want(new Rounds(first, near.last()), false));
  }

  /** Call while a ruling is lacking, with the slot's other candidate. */
  final void noteStall(Want want, int otherGroup) {
    if (want.urgent()
        && (contacts.isSilent(otherGroup) || host.nowMs() - want.sinceMs >= Contacts.SILENT_MS)) {
      lastStallMs = host.nowMs();
    }
  }

  private boolean isUnsought(long round) {
    return holderOf(round) == Holder.UNKNOWN && wantOf(round).isEmpty();
  }

  final Optional<Want> wantOf(long round) {
    return wants.stream().filter(want -> want.rounds.contains(round)).findFirst();
  }

  /** Asks a judge for the part of the span that begins with the first round not yet heard of. */
  final void ask(Part judge, int group, Want want) {
    Rounds rest = new Rounds(heard.gaps(want.rounds).get(0).first(), want.rounds.last());
    send(judge, group, new RulingMessage.Ask(rest, want.urgent()));
  }
}
