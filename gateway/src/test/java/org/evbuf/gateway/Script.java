package org.evbuf.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Relay;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;

/** A client whose calls end when and how a test says, for orders that a cluster can't be told. */
final class Script {
  record Call(String method, Object[] arguments, CompletableFuture<Object> result) {}

  private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();

  EvbufClient client() {
    return recording(EvbufClient.class, null);
  }

  Claim claimOf(long event) {
    return claimOf(event, 1, true);
  }

  Claim claimOf(long event, int subdetectors, boolean inline) {
    int[] none = {};
    return recording(
        Claim.class,
        new Grant(
            1,
            event,
            9,
            1,
            1,
            subdetectors,
            Incomplete.NO,
            none,
            none,
            false,
            Optional.empty(),
            List.of(),
            false,
            0,
            inline,
            1));
  }

  Call next(String method) throws InterruptedException {
    Call call = calls.poll(60, SECONDS);
    assertThat(call).as("a call of " + method).isNotNull();
    assertThat(call.method()).isEqualTo(method);
    return call;
  }

  /** The calls not yet taken by {@link #next}. */
  List<Call> untaken() {
    return List.copyOf(calls);
  }

  private <T> T recording(Class<T> type, Grant grant) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getName().equals("grant")) {
                return grant;
              } else if (method.getName().equals("relay")) {
                return recording(Relay.class, null);
              } else if (method.getName().equals("giveUpStopped")) {
                return null;
              }
              Call call = new Call(method.getName(), arguments, new CompletableFuture<>());
              if (arguments != null
                  && arguments[arguments.length - 1] instanceof Consumer<?> callback) {
                answerThrough(callback, call);
              }
              calls.add(call);
              return call.result();
            }));
  }

  @SuppressWarnings({
    "unchecked",
    "FutureReturnValueIgnored"
  }) // Tests complete it with what it takes.
  private static void answerThrough(Consumer<?> callback, Call call) {
    call.result().thenAccept((Consumer<Object>) callback);
  }
}
