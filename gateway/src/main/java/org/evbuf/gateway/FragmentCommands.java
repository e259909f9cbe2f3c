package org.evbuf.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.evbuf.client.Fragment;
import org.evbuf.client.Outage;
import org.evbuf.client.PutResult;
import org.evbuf.client.Relay;
import org.evbuf.client.Span;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Selection;
import org.jspecify.annotations.Nullable;

/** Puts, and reads by key. */
final class FragmentCommands {
  /** A fragment to put, with its value or only that value's digest. */
  private record Item(
      long event, int subdetector, String type, byte[] value, Command.@Nullable Digest digest) {
    static Item read(Arguments arguments) {
      Arguments.TypedEvent event = arguments.typedEvent();
      return new Item(
          event.number(),
          arguments.subdetector(),
          event.type(),
          arguments.bytes("bytes"),
          arguments.digestOfLast());
    }

    void put(Session session, long run, Consumer<PutResult> onResult) {
      Relay relay = session.client.relay();
      if (digest == null) {
        relay.put(session.name(), run, event, subdetector, type, value, onResult);
      } else {
        relay.putIfSaved(
            session.name(),
            run,
            event,
            subdetector,
            type,
            digest.length(),
            digest.hash(),
            onResult);
      }
    }

    void offer(Session session, long run, Consumer<PutResult> onResult) {
      Relay relay = session.client.relay();
      if (digest == null) {
        relay.offer(session.name(), run, event, subdetector, type, value, onResult);
      } else {
        relay.offerIfSaved(
            session.name(),
            run,
            event,
            subdetector,
            type,
            digest.length(),
            digest.hash(),
            onResult);
      }
    }
  }

  /** A Redis client may show one of a batch's errors as if it were the whole reply. */
  private static final String ONE_OF_SEVERAL = " (for this fragment of the batch alone)";

  private FragmentCommands() {}

  static CompletableFuture<Result> put(Session session, Arguments arguments) {
    long run = arguments.run();
    Item item = Item.read(arguments);
    arguments.end();
    spareMemory(session);
    CompletableFuture<Result> reply = new CompletableFuture<>();
    item.put(session, run, result -> reply.complete(resultOf(result, "")));
    return reply;
  }

  static CompletableFuture<Result> putMany(Session session, Arguments arguments) {
    long run = arguments.run();
    List<Item> fragments = new ArrayList<>(List.of(Item.read(arguments)));
    readRest(arguments, fragments);
    spareMemory(session);
    return answerEach(fragments, (item, onResult) -> item.put(session, run, onResult))
        .thenApply(results -> reply(results, results.length > 1 ? ONE_OF_SEVERAL : ""));
  }

  /** A writer's batch. What has no owner goes back to the writer, and so holds up no reply. */
  static CompletableFuture<Result> offer(Session session, Arguments arguments) {
    long run = arguments.run();
    int givenUp = arguments.count("given-up");
    int givenUpInDoubt = arguments.count("given-up-in-doubt");
    List<Item> fragments = new ArrayList<>();
    readRest(arguments, fragments);
    Relay relay = session.client.relay();
    if (givenUp > 0 || givenUpInDoubt > 0) {
      relay.countGivenUp(run, givenUp, givenUpInDoubt);
    }
    spareMemory(session);
    if (fragments.isEmpty()) {
      return CompletableFuture.completedFuture(out -> out.array(0));
    }
    CompletableFuture<PutResult[]> answered =
        answerEach(fragments, (item, onResult) -> item.offer(session, run, onResult));
    session.writer.onOffered();
    return answered.thenApply(
        results -> {
          session.writer.onAnswered(highestSaved(fragments, results));
          return reply(results, "");
        });
  }

  private static void readRest(Arguments arguments, List<Item> fragments) {
    while (arguments.remaining() > 0) {
      fragments.add(Item.read(arguments));
    }
  }

  /** Commands that wait for stopped groups must leave room for those of the other groups. */
  private static void spareMemory(Session session) {
    if (session.memory.isHalfUsed()) {
      session.client.relay().giveUpStopped();
    }
  }

  private static CompletableFuture<PutResult[]> answerEach(
      List<Item> fragments, BiConsumer<Item, Consumer<PutResult>> put) {
    PutResult[] results = new PutResult[fragments.size()];
    AtomicInteger unanswered = new AtomicInteger(results.length);
    CompletableFuture<PutResult[]> all = new CompletableFuture<>();
    for (int i = 0; i < results.length; i++) {
      int index = i;
      put.accept(
          fragments.get(i),
          result -> {
            results[index] = result;
            if (unanswered.decrementAndGet() == 0) {
              all.complete(results);
            }
          });
    }
    return all;
  }

  private static Optional<Long> highestSaved(List<Item> fragments, PutResult[] results) {
    Item highest = null;
    for (int i = 0; i < results.length; i++) {
      Item item = fragments.get(i);
      if (results[i].saved()
          && (highest == null || Long.compareUnsigned(item.event, highest.event) > 0)) {
        highest = item;
      }
    }
    return Optional.ofNullable(highest).map(Item::event);
  }

  private static Result reply(PutResult[] results, String ending) {
    for (PutResult result : results) {
      if (result.answer() != Answer.WRONG_CLUSTER) {
        return out -> writeAll(out, results, ending);
      }
    }
    return Result.of(Answer.WRONG_CLUSTER, results[0].message());
  }

  static CompletableFuture<Result> prepare(Session session, Arguments arguments) {
    long run = arguments.run();
    arguments.end();
    return session.client.prepare(run).thenApply(done -> Result.OK);
  }

  static CompletableFuture<Result> get(Session session, Arguments arguments) {
    long run = arguments.run();
    long event = arguments.event("event");
    int subdetector = arguments.subdetector();
    arguments.end();
    return EncodedResult.of(
        session,
        session
            .client
            .get(run, event, subdetector)
            .thenApply(value -> out -> value.ifPresentOrElse(out::bytes, out::nil)));
  }

  /** One page. The caller resumes by key, so the gateway holds no cursor. */
  static CompletableFuture<Result> scan(Session session, Arguments arguments) {
    long run = arguments.run();
    long firstEvent = arguments.event("first-event");
    long lastEvent = arguments.event("last-event");
    int firstSubdetector = 0;
    Selection selection = Selection.ALL;
    while (arguments.remaining() > 0) {
      String keyword = arguments.keyword();
      switch (keyword) {
        case "FROM" -> firstSubdetector = arguments.subdetector();
        case "WITH" -> selection = arguments.selection();
        default -> throw arguments.unknownKeyword(keyword);
      }
    }
    Span span = new Span(firstEvent, firstSubdetector, lastEvent, Limits.MAX_SUBDETECTORS - 1);
    Selection selected = selection;
    return ReadAccount.run(
        session,
        reads ->
            reads
                .firstPage(run, span, selected)
                .thenApply(page -> out -> writePage(out, span, page)));
  }

  private static void writeAll(RespWriter out, PutResult[] results, String ending) {
    out.array(results.length);
    for (PutResult result : results) {
      out.outcome(resultOf(result, ending));
    }
  }

  private static Result resultOf(PutResult result, String ending) {
    if (result.saved()) {
      return Result.SAVED;
    }
    String message = cause(result) + result.message();
    return Result.of(
        result.answer(), (message.isEmpty() ? result.answer().advice() : message) + ending);
  }

  /** The words after a refusal's name, by which programs tell its causes apart. */
  private static String cause(PutResult result) {
    Outage outage = result.outage();
    if (outage != null) {
      String other = outage.otherGroup() == 0 ? "" : "OR " + outage.otherGroup() + " ";
      return (outage.stopped() ? "STOPPED " : "OWNERLESS ") + outage.group() + " " + other;
    }
    return result.overloaded() ? MemoryBudget.OVERLOADED : "";
  }

  private static void writePage(RespWriter out, Span span, List<Fragment> page) {
    out.array(2);
    Fragment last = page.isEmpty() ? null : page.get(page.size() - 1);
    if (last != null && last.subdetector() < span.lastSubdetector()) {
      out.array(2).event(last.event()).integer(last.subdetector() + 1);
    } else if (last != null && last.event() != span.lastEvent()) {
      out.array(2).event(last.event() + 1).integer(0);
    } else {
      out.array(0);
    }
    out.array(page.size());
    for (Fragment fragment : page) {
      out.array(3).event(fragment.event()).integer(fragment.subdetector()).bytes(fragment.value());
    }
  }
}
