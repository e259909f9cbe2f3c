package org.evbuf.gateway;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.evbuf.client.Admin;
import org.evbuf.client.Sample;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.SpanLedger;

/** Where a run's events are, and what an operator or a monitor does about them. */
final class BookkeepingCommands {
  private static final int DEFAULT_LISTED = 10;

  private BookkeepingCommands() {}

  static CompletableFuture<Result> ledger(Session session, long run, Arguments arguments) {
    long firstEvent = arguments.event("first-event");
    long lastEvent = arguments.event("last-event");
    arguments.end();
    Request count = new Request.CountSpan(0, run, firstEvent, lastEvent);
    Optional<Result> denial = session.denialOf(() -> "EV.LEDGER for part of a run", count::allows);
    if (denial.isPresent()) {
      return CompletableFuture.completedFuture(denial.get());
    }
    return ReadAccount.run(
        session,
        reads ->
            reads.ledger(run, firstEvent, lastEvent).thenApply(span -> out -> write(out, span)));
  }

  static CompletableFuture<Result> gaps(Session session, Arguments arguments) {
    long run = arguments.run();
    long firstEvent = arguments.event("first-event");
    long lastEvent = arguments.event("last-event");
    arguments.end();
    return ReadAccount.run(
        session,
        reads ->
            reads.gaps(run, firstEvent, lastEvent).thenApply(gaps -> out -> writeGaps(out, gaps)));
  }

  private static void writeGaps(RespWriter out, List<Gap> gaps) {
    out.array(gaps.size());
    for (Gap gap : gaps) {
      out.map(3);
      out.text("group").integer(gap.group());
      out.text("salvaged-ms").integer(gap.salvagedMs());
      out.text("first-event").event(gap.firstEvent());
    }
  }

  static CompletableFuture<Result> oldest(Session session, Arguments arguments) {
    long run = arguments.run();
    String kind = arguments.keyword();
    int count = arguments.remaining() > 0 ? arguments.count("count") : DEFAULT_LISTED;
    arguments.end();
    HeldEvent.Listing listing =
        switch (kind) {
          case "FILLING" -> HeldEvent.Listing.OLDEST_FILLING;
          case "CLAIMED" -> HeldEvent.Listing.OLDEST_CLAIMED;
          default -> throw arguments.unknownKeyword(kind);
        };
    return ReadAccount.run(
        session,
        reads ->
            reads
                .list(run, listing, count)
                .thenApply(events -> arrayOf(events, BookkeepingCommands::write)));
  }

  static CompletableFuture<Result> takeBack(Admin admin, Arguments arguments) {
    long run = arguments.run();
    long event = arguments.event("event");
    arguments.end();
    return admin
        .takeBack(run, event)
        .thenApply(holder -> out -> out.integer(holder.isPresent() ? 1 : 0));
  }

  static CompletableFuture<Result> sample(Session session, Arguments arguments) {
    long run = arguments.run();
    int count = 1;
    List<String> types = List.of();
    Selection selection = Selection.ALL;
    while (arguments.remaining() > 0) {
      String keyword = arguments.keyword();
      switch (keyword) {
        case "COUNT" -> count = arguments.count(keyword);
        case "TYPE" -> types = arguments.types();
        case "WITH" -> selection = arguments.selection();
        default -> throw arguments.unknownKeyword(keyword);
      }
    }
    int most = count;
    List<String> wanted = types;
    Selection selected = selection;
    return ReadAccount.run(
        session,
        reads ->
            reads
                .sample(run, most, selected, wanted)
                .thenApply(samples -> arrayOf(samples, BookkeepingCommands::write)));
  }

  private static <T> Result arrayOf(List<T> items, BiConsumer<RespWriter, T> write) {
    return out -> {
      out.array(items.size());
      items.forEach(item -> write.accept(out, item));
    };
  }

  private static void write(RespWriter out, SpanLedger span) {
    out.map(9);
    out.text("begun").integer(span.begun());
    out.text("filling").integer(span.filling());
    out.text("ready").integer(span.ready());
    out.text("claimed").integer(span.claimed());
    out.text("kept").integer(span.kept());
    out.text("quarantined").integer(span.quarantined());
    out.text("finished").integer(span.finished());
    out.text("uncertain").integer(span.uncertain());
    out.text("finished-through");
    span.finishedThrough().ifPresentOrElse(out::event, out::nil);
  }

  private static void write(RespWriter out, HeldEvent event) {
    out.map((event.holder().isPresent() ? 9 : 3) + (event.type().isEmpty() ? 0 : 1));
    out.text("event").event(event.event());
    writeIfAny(out, event.type());
    out.text("age-ms").integer(event.ageMs());
    out.text("missing").integers(event.missing());
    event
        .holder()
        .ifPresent(
            holder -> {
              out.text("worker").id(holder.worker());
              out.text("archiver").integer(holder.queue() == Queue.KEPT ? 1 : 0);
              out.text("attempt").integer(holder.attempt());
              out.text("renewals").integer(holder.renewals());
              out.text("lease-left-ms").integer(holder.leaseLeftMs());
              out.text("name").text(holder.name());
            });
  }

  private static void write(RespWriter out, Sample sample) {
    out.map(sample.type().isEmpty() ? 3 : 4);
    out.text("event").event(sample.event());
    writeIfAny(out, sample.type());
    out.text("truncated").integer(sample.truncated() ? 1 : 0);
    out.text("fragments").map(sample.fragments().size());
    sample
        .fragments()
        .forEach(fragment -> out.integer(fragment.subdetector()).bytes(fragment.value()));
  }

  /** An event's trigger type, as one more entry of its map. */
  static void writeIfAny(RespWriter out, String type) {
    if (!type.isEmpty()) {
      out.text("type").text(type);
    }
  }
}
