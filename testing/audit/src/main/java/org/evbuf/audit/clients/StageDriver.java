package org.evbuf.audit.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.Claimed;
import org.evbuf.audit.history.History;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Offer;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Queue;

/** A worker's calls in runs with stages. They throw {@link ClientDriver.Refused} if they fail. */
interface StageDriver {
  int BATCH = 8;
  int LEASE_MS = 1500;
  int WAIT_MS = 300;

  List<Claimed> claim(int stage, long firstRun, long lastRun);

  void act(Action action, String result);

  record OverJava(EvbufClient client, History clock) implements StageDriver {
    @Override
    public List<Claimed> claim(int stage, long firstRun, long lastRun) {
      ClaimOptions queue =
          stage == FeatureEntry.ARCHIVE
              ? ClaimOptions.of(Queue.KEPT)
              : ClaimOptions.of(Queue.READY).withStage(FeatureEntry.STAGES.get(stage));
      ClaimOptions options =
          queue
              .withRuns(firstRun, lastRun)
              .withMax(BATCH)
              .withLease(Duration.ofMillis(LEASE_MS))
              .withWait(Duration.ofMillis(WAIT_MS))
              .withManualRenewal();
      long startUs = clock.nowUs();
      var claims = JavaDriver.await(client.claim(options));
      Interval when = clock.since(startUs);
      return claims.stream()
          .map(
              claim ->
                  claimed(
                      when,
                      stage,
                      JavaDriver.offer(claim),
                      claim.grant().result(),
                      Arrays.stream(claim.grant().freed()).boxed().toList()))
          .toList();
    }

    @Override
    public void act(Action action, String result) {
      var outcome =
          JavaDriver.await(client.act(action, result.getBytes(UTF_8), action.token() % 8 == 0));
      if (!outcome.ok()) {
        throw new ClientDriver.Refused(outcome.answer());
      }
    }
  }

  record OverGateway(GatewayDriver gateway, History clock) implements StageDriver {
    @Override
    public List<Claimed> claim(int stage, long firstRun, long lastRun) {
      String queue =
          stage == FeatureEntry.ARCHIVE ? "KEPT" : "STAGE " + FeatureEntry.STAGES.get(stage);
      Object[] words =
          "COUNT %d LEASE %d WAIT %d RUN %d-%d %s"
              .formatted(BATCH, LEASE_MS, WAIT_MS, firstRun, lastRun, queue)
              .split(" ", -1);
      long startUs = clock.nowUs();
      List<?> replies = GatewayDriver.list(gateway.call("EV.CLAIM", words));
      Interval when = clock.since(startUs);
      List<Claimed> claims = new ArrayList<>();
      for (Object reply : replies) {
        Map<String, Object> fields = GatewayDriver.fields(reply);
        List<?> freed = (List<?>) fields.getOrDefault("freed", List.of());
        claims.add(
            claimed(
                when,
                stage,
                GatewayDriver.offer(reply),
                (byte[]) fields.getOrDefault("result", new byte[0]),
                freed.stream().map(each -> (int) GatewayDriver.number(each)).toList()));
      }
      return claims;
    }

    @Override
    public void act(Action action, String result) {
      List<Object> words = new ArrayList<>(List.of(action.run(), action.event(), action.token()));
      if (action.kind() != Kind.DELETE) {
        words.addAll(List.of(action.stream(), result));
      }
      gateway.call("EV." + action.kind(), words.toArray());
    }
  }

  private static Claimed claimed(
      Interval when, int stage, Offer offer, byte[] result, List<Integer> freed) {
    List<String> streams =
        offer.stream().isEmpty() ? List.of() : List.of(offer.stream().split(",", -1));
    return new Claimed(
        when,
        offer.event(),
        stage,
        offer.token(),
        streams,
        new String(result, UTF_8),
        freed,
        offer.values());
  }
}
