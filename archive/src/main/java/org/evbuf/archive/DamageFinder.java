package org.evbuf.archive;

import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Selection;

/**
 * Finds the fragments for which an event's read gets {@code DAMAGED}, by reading each alone. That
 * takes a deadline for each such fragment, and blocks no thread.
 */
final class DamageFinder {
  /** To forget one only costs another search. */
  private static final int MOST_REMEMBERED = 100_000;

  private record Key(long run, long runIdentity, long event) {
    Key(Grant grant) {
      this(grant.run(), grant.runIdentity(), grant.event());
    }
  }

  private final EvbufClient client;
  private final PagePacer pacer;
  private final Set<Key> restStored = ConcurrentHashMap.newKeySet();

  DamageFinder(EvbufClient client, PagePacer pacer) {
    this.client = client;
    this.pacer = pacer;
  }

  static boolean showsDamage(Throwable failure) {
    Throwable cause = failure.getCause() instanceof EvbufException inner ? inner : failure;
    return cause instanceof EvbufException refusal && refusal.answer() == Answer.DAMAGED;
  }

  /** Whether this archiver has stored what it could read of the event, which keeps coming back. */
  boolean hasStoredRestOf(Grant event) {
    return restStored.contains(new Key(event));
  }

  /** It fails if any read does for another reason. */
  CompletableFuture<Damage> search(Claim claim) {
    Key key = new Key(claim.grant());
    BitSet found = new BitSet();
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<Void> last = start;
    for (int each = 0; each < claim.grant().subdetectors(); each++) {
      int subdetector = each;
      last = last.thenCompose(unused -> tryToRead(claim, subdetector, found));
    }
    start.complete(null);
    return last.thenApply(
        unused -> new Damage(found, () -> remember(key), () -> recheck(claim, found)));
  }

  /** All at once, so that no answer grows old while the others take their deadlines. */
  private CompletableFuture<Boolean> recheck(Claim claim, BitSet damaged) {
    return damaged.stream()
        .mapToObj(subdetector -> isDamaged(claim, subdetector))
        .reduce(
            CompletableFuture.completedFuture(true),
            (a, b) -> a.thenCombine(b, Boolean::logicalAnd));
  }

  private CompletableFuture<Void> tryToRead(Claim claim, int subdetector, BitSet found) {
    return isDamaged(claim, subdetector).thenAccept(damaged -> found.set(subdetector, damaged));
  }

  private CompletableFuture<Boolean> isDamaged(Claim claim, int subdetector) {
    Selection alone = Selection.of(subdetector);
    return pacer
        .inTurn(() -> client.readPage(claim.run(), claim.event(), claim.token(), alone, 0))
        .thenApply(page -> false)
        .exceptionallyCompose(
            failure -> {
              if (!showsDamage(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              // The client renews a claim for ten minutes, and a search may take longer.
              var unused = claim.renew();
              return CompletableFuture.completedFuture(true);
            });
  }

  private void remember(Key key) {
    if (restStored.size() >= MOST_REMEMBERED) {
      restStored.clear();
    }
    restStored.add(key);
  }
}
