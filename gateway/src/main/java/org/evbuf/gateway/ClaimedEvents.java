package org.evbuf.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.FragmentPage;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Selection;
import org.jspecify.annotations.Nullable;

/**
 * Builds the reply to a claim. Any event that can't be handed to the worker is given back. It keeps
 * grants and not claims, which would hold fragments that the gateway has no memory for.
 */
final class ClaimedEvents {
  /** Roughly what a claim costs on the heap beyond its lists and its result. */
  static final int CLAIM_BYTES = 512;

  private static final int TYPE_WORD_BYTES = 24;

  private final EvbufClient client;
  private final MemoryBudget memory;
  private final Selection selection;
  private final BiConsumer<Action.Kind, Grant> putBack;
  private final List<Grant> grants = new ArrayList<>();
  private final List<PagedResult.Section> sections = new ArrayList<>();
  private @Nullable Throwable failure;

  ClaimedEvents(
      EvbufClient client,
      MemoryBudget memory,
      Selection selection,
      BiConsumer<Action.Kind, Grant> putBack) {
    this.putBack = putBack;
    this.client = client;
    this.memory = memory;
    this.selection = selection;
  }

  /**
   * Most events came with their fragments. Of any other only a page is read now, to see that it can
   * be.
   */
  CompletableFuture<ClaimedEvents> gather(List<Claim> claims) {
    CompletableFuture<?> gathered = completedFuture(null);
    // Those first, or their fragments would wait uncounted behind a read.
    Comparator<Claim> inlineFirst = Comparator.comparing(claim -> !claim.grant().inline());
    for (Claim claim : claims.stream().sorted(inlineFirst).toList()) {
      gathered = gathered.thenCompose(previous -> add(claim));
    }
    return gathered.thenApply(all -> this);
  }

  /** Takes over the events of a later batch, so that one reply carries both. */
  void append(ClaimedEvents later) {
    grants.addAll(later.grants);
    sections.addAll(later.sections);
  }

  static long bytesOf(Grant grant) {
    long absent = (long) grant.missing().length + grant.leftOut().length + grant.freed().length;
    int typeBytes =
        grant.triggerType().map(type -> TYPE_WORD_BYTES * type.words().size()).orElse(0);
    return CLAIM_BYTES + typeBytes + Integer.BYTES * absent + grant.result().length;
  }

  /** Why not, if there were events and none could be read. */
  @Nullable Throwable failure() {
    return grants.isEmpty() ? failure : null;
  }

  /** The array of claims after this opening, or else the {@link #failure}. */
  Result reply(Result opening) {
    Throwable unreadable = failure();
    return unreadable != null
        ? Result.of(unreadable)
        : new PagedResult(
            out -> {
              opening.writeTo(out);
              out.array(grants.size());
            },
            sections,
            () -> grants.forEach(grant -> putBack.accept(Action.Kind.GIVE_BACK, grant)));
  }

  private CompletableFuture<?> add(Claim claim) {
    Grant grant = claim.grant();
    EventFragments fragments =
        new EventFragments(
            memory,
            first -> client.readPage(grant.run(), grant.event(), grant.token(), selection, first));
    if (!fragments.offerClaim(bytesOf(grant))) {
      failure = MemoryBudget.full();
      putBack.accept(Action.Kind.GIVE_BACK, grant);
      return completedFuture(null);
    }
    CompletableFuture<Integer> count =
        grant.inline()
            ? claim
                .fragments()
                .thenApply(
                    all -> {
                      fragments.offer(new FragmentPage(all, false));
                      return all.size();
                    })
            : fragments.gather(0).thenApply(page -> selectedIn(grant));
    return count
        .thenAccept(
            selected -> {
              grants.add(grant);
              sections.add(new PagedResult.Section(out -> write(out, grant), selected, fragments));
            })
        .exceptionally(
            unreadable -> {
              failure = unreadable;
              fragments.discard();
              // A damaged event must back off, or it would stay at the front of its queue for good.
              boolean damaged = EvbufException.of(unreadable).answer() == Answer.DAMAGED;
              putBack.accept(damaged ? Action.Kind.RELEASE : Action.Kind.GIVE_BACK, grant);
              return null;
            });
  }

  private int selectedIn(Grant grant) {
    IntStream absent =
        Stream.of(grant.missing(), grant.leftOut(), grant.freed()).flatMapToInt(Arrays::stream);
    return (int)
        (IntStream.range(0, grant.subdetectors())
                .filter(grant::readsOut)
                .filter(selection::includes)
                .count()
            - absent.filter(selection::includes).count());
  }

  /** Writes a claim's map up to its last key, whose value is the fragments. */
  private static void write(RespWriter out, Grant grant) {
    int[] freed = grant.freed();
    out.map(
        11
            + Integer.signum(grant.result().length)
            + Integer.signum(freed.length)
            + Integer.signum(grant.type().length()));
    out.text("run").integer(grant.run());
    out.text("event").event(grant.event());

    out.text("token").id(grant.token());
    out.text("attempt").integer(grant.attempt());
    out.text("incomplete").text(grant.incomplete().name());
    out.text("missing").integers(grant.missing());
    out.text("left-out").integers(grant.leftOut());
    if (freed.length > 0) {
      out.text("freed").integers(freed);
    }
    out.text("quarantined").integer(grant.quarantined() ? 1 : 0);
    out.text("stream").text(grant.stream());
    BookkeepingCommands.writeIfAny(out, grant.type());
    if (grant.result().length > 0) {
      out.text("result").bytes(grant.result());
    }
    out.text("failed-workers").array(grant.failedWorkers().size());
    grant.failedWorkers().forEach(out::id);
    out.text("fragments");
  }
}
