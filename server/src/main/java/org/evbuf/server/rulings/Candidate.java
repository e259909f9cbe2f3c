package org.evbuf.server.rulings;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** One of the two groups that may hold a slot's ranges. It decides which rulings to seek. */
abstract class Candidate extends Party {
  /** Other groups' rulings. */
  final RuledSpans heard = new RuledSpans();

  /** When puts were last held up by a silent or slow group other than this one. */
  long lastStallMs = Long.MIN_VALUE / 2;

  private final SpanWidth width;
  private long lastSavedRound = -1;

  Candidate(RulingHost host, Contacts contacts, Rulings.Slot slot, Part part, long maxWidth) {
    super(host, contacts, slot, part);
    width = new SpanWidth(maxWidth);
  }

  abstract Holder holderOf(long round);

  /** What was heard can be asked for again, so all is forgotten when there is too much. */
  final void remember(List<RuledSpan> spans) {
    if (heard.size() > MAX_TOLD_SPANS + 2 * host.maxSpans()) {
      heard.clear();
    }
    spans.forEach(heard::fill);
  }

  /** A put waits to learn the holder of this round's range. */
  final void seek(long round) {
    wantOf(round)
        .ifPresentOrElse(
            Want::hurry, () -> want(Rounds.around(round, width.onAsk(host.nowMs()) - 1), true));
  }

  /** Asks ahead once half of the last span is used, and says whether it has. */
  final boolean onSaved(long round) {
    if (round == lastSavedRound) {
      return false;
    }
    lastSavedRound = round;
    long halfway = Rounds.after(round, (width.rounds() + 1) / 2).last();
    boolean asks = isUnsought(round + 1) || isUnsought(halfway);
    if (asks) {
      want(Rounds.after(round, width.onAsk(host.nowMs())), false);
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
