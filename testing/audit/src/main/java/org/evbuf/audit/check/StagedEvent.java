package org.evbuf.audit.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.Acted;
import org.evbuf.audit.history.FeatureEntry.Claimed;
import org.evbuf.audit.history.FeatureEntry.Filed;
import org.evbuf.audit.history.FeatureEntry.Sent;
import org.evbuf.audit.history.Value;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;

/** All that clients saw of one event of a run with stages. */
final class StagedEvent {
  /** A row of a stream's file. */
  record Copy(String stream, Filed.Row row) {}

  final Event event;
  final List<Sent> puts = new ArrayList<>();
  final List<Claimed> claims = new ArrayList<>();
  final List<Acted> acts = new ArrayList<>();
  final List<Copy> copies = new ArrayList<>();

  StagedEvent(Event event) {
    this.event = event;
  }

  Set<Value> saved() {
    return puts.stream()
        .filter(put -> put.answer() == Answer.SAVED)
        .map(Sent::value)
        .collect(Collectors.toSet());
  }

  /** Every send of the verdicts that were ever acknowledged. */
  Stream<Acted> won() {
    return acts.stream().filter(act -> got(act.token(), Answer.OK));
  }

  /** The same, and of those that were still in doubt when the audit ended. */
  Stream<Acted> mayHaveWon() {
    return acts.stream()
        .filter(act -> got(act.token(), Answer.OK) || !got(act.token(), Answer.STALE_TOKEN));
  }

  boolean got(long token, Answer answer) {
    return acts.stream().anyMatch(act -> act.token() == token && act.answer() == answer);
  }

  /** The first send of the keep that won. */
  Optional<Acted> keep() {
    return Stream.concat(won(), mayHaveWon()).filter(act -> act.kind() == Kind.KEEP).findFirst();
  }

  /** The streams of its files, or of the claim under which an archiver deleted it. */
  Set<String> archivedIn() {
    Stream<String> told =
        claims.stream()
            .filter(claim -> claim.stage() == FeatureEntry.ARCHIVE && got(claim.token(), Answer.OK))
            .flatMap(claim -> claim.streams().stream());
    return Stream.concat(told, copies.stream().map(Copy::stream)).collect(Collectors.toSet());
  }

  @Override
  public String toString() {
    return Stream.of(puts, claims, acts, copies)
        .flatMap(List::stream)
        .map(entry -> "\n    " + entry)
        .collect(Collectors.joining());
  }
}
