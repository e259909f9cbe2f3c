package org.evbuf.server.request;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/** A table of handlers by the kind of request. Each also gets a context of type {@code C}. */
final class Routes<C> {
  interface Handler<C, R> {
    void handle(C context, R request, Consumer<Reply> caller);
  }

  private final Map<Class<?>, Handler<C, Request>> handlers = new HashMap<>();

  /** A sealed kind stands for all that it permits. */
  <R extends Request> void on(Class<R> kind, Handler<C, R> handler) {
    add(kind, (context, request, caller) -> handler.handle(context, kind.cast(request), caller));
  }

  /** For a request that is answered at once. */
  <R extends Request> void answer(Class<R> kind, BiFunction<C, R, Reply> answer) {
    on(kind, (context, request, caller) -> caller.accept(answer.apply(context, request)));
  }

  void addAll(Routes<C> others) {
    handlers.putAll(others.handlers);
  }

  private void add(Class<?> kind, Handler<C, Request> handler) {
    if (kind.isSealed()) {
      for (Class<?> permitted : kind.getPermittedSubclasses()) {
        add(permitted, handler);
      }
    } else {
      handlers.put(kind, handler);
    }
  }

  boolean has(Request request) {
    return handlers.containsKey(request.getClass());
  }

  void handle(C context, Request request, Consumer<Reply> caller) {
    Objects.requireNonNull(handlers.get(request.getClass())).handle(context, request, caller);
  }
}
