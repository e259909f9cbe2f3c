package org.evbuf.audit.clients;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.Key;
import org.evbuf.audit.history.Offer;
import org.evbuf.audit.history.Value;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Fragment;
import org.evbuf.client.Outcome;
import org.evbuf.client.PutResult;
import org.evbuf.client.Scan;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Selection;

/**
 * The public Java client, which several drivers share.
 *
 * @param longestHold how long the client renews this driver's claims by itself
 * @param lastRun as in {@link Endpoints}
 */
record JavaDriver(EvbufClient client, long worker, Duration longestHold, OptionalLong lastRun)
    implements ClientDriver {
  /** Far past any deadline: every call is promised to end. */
  private static final long HUNG_S = 60;

  static <T> T await(CompletableFuture<T> call) {
    try {
      return call.orTimeout(HUNG_S, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof EvbufException refusal) {
        throw new Refused(refusal.answer());
      }
      throw e;
    }
  }

  @Override
  public List<Answer> put(List<PlannedFragment> pieces) {
    List<CompletableFuture<PutResult>> calls = new ArrayList<>();
    for (PlannedFragment piece : pieces) {
      Event event = piece.key().event();
      calls.add(client.put(event.run(), event.number(), piece.key().subdetector(), piece.bytes()));
    }
    return calls.stream().map(call -> await(call).answer()).toList();
  }

  @Override
  public Optional<Value> get(Key key) {
    return await(client.get(key.event().run(), key.event().number(), key.subdetector()))
        .map(bytes -> Value.of(key, bytes));
  }

  @Override
  public List<Value> scan(Event first, Event last) {
    Scan scan = client.scan(first.run(), first.number(), last.number());
    List<Value> values = new ArrayList<>();
    for (List<Fragment> page = nextPage(scan); !page.isEmpty(); page = nextPage(scan)) {
      values.addAll(values(first.run(), page));
    }
    return values;
  }

  /** A failed page is promised to resume without a gap. */
  private static List<Fragment> nextPage(Scan scan) {
    try {
      return await(scan.next());
    } catch (Refused once) {
      return await(scan.next());
    }
  }

  @Override
  public List<Offer> claim(Queue queue, int max, int leaseMs, int waitMs) {
    ClaimOptions options =
        ClaimOptions.of(queue)
            .withMax(max)
            .withLease(Duration.ofMillis(leaseMs))
            .withWait(Duration.ofMillis(waitMs))
            .withLongestHold(longestHold)
            .withWorker(worker);
    if (lastRun.isPresent()) {
      options = options.withRuns(0, lastRun.getAsLong());
    }
    return await(client.claim(options)).stream().map(JavaDriver::offer).toList();
  }

  static Offer offer(Claim claim) {
    Grant grant = claim.grant();
    return new Offer(
        new Event(grant.run(), grant.event()),
        grant.token(),
        grant.attempt(),
        grant.incomplete(),
        Arrays.stream(grant.missing()).boxed().toList(),
        grant.quarantined(),
        grant.stream(),
        values(grant.run(), await(claim.fragments())));
  }

  @Override
  public List<Value> read(Event event, long token) {
    return values(
        event.run(), await(client.read(event.run(), event.number(), token, Selection.ALL)));
  }

  @Override
  public void act(Action action) {
    Outcome outcome = await(client.act(action));
    if (!outcome.ok()) {
      throw new Refused(outcome.answer());
    }
  }

  @Override
  public void markIncomplete(Event first, Event last) {
    await(client.admin().markIncomplete(first.run(), first.number(), last.number()));
  }

  @Override
  public void closeRun(long run) {
    await(client.admin().closeRun(run));
  }

  @Override
  public void close() {}

  private static List<Value> values(long run, List<Fragment> fragments) {
    return fragments.stream()
        .map(f -> Value.of(new Event(run, f.event()).key(f.subdetector()), f.value()))
        .toList();
  }
}
