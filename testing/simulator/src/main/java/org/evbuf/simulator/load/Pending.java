package org.evbuf.simulator.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;

/**
 * A call's result to come. Unlike a future, it lets what its callbacks throw end the simulation.
 */
public final class Pending<T> {
  private final List<Runnable> callbacks = new ArrayList<>();
  private @Nullable Answer answer;
  private @Nullable T value;

  Pending() {}

  public boolean ended() {
    return answer != null;
  }

  public Answer answer() {
    return Objects.requireNonNull(answer, "the call is under way");
  }

  public T value() {
    return Objects.requireNonNull(value, () -> "the call ended in " + answer);
  }

  public Pending<T> onEnd(Consumer<Answer> callback) {
    callbacks.add(() -> callback.accept(answer()));
    return this;
  }

  public Pending<T> onValue(Consumer<T> callback) {
    return onEnd(
        ending -> {
          if (value != null) {
            callback.accept(value);
          }
        });
  }

  void end(Answer ending, @Nullable T result) {
    answer = ending;
    value = result;
    callbacks.forEach(Runnable::run);
  }
}
