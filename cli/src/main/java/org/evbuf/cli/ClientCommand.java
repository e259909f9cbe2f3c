package org.evbuf.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.PartialLedger;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command that asks a cluster something and prints the result, or the refusal. */
abstract class ClientCommand implements Callable<Integer> {
  @Mixin final Connection connection = new Connection();
  @Mixin final Output output = new Output();

  /** The JSON of a call that has no result but its answer. */
  record Answered(Answer answer) {}

  record Refusal(
      Answer answer,
      String message,
      String advice,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PartialLedger partialLedger) {}

  /** What the command has changed so far. */
  private String done = "";

  /** Returns the exit code. A refusal is thrown, bare or inside a future's wrapper. */
  abstract int run(EvbufClient client) throws IOException, InterruptedException;

  EvbufClient connect() throws IOException {
    return connection.open();
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (EvbufClient client = connect()) {
      return run(client);
    } catch (EvbufException | CompletionException failure) {
      EvbufException refusal = EvbufException.of(failure);
      refusal = done.isEmpty() ? refusal : refusal.after(done);
      printIfJson(refusal);
      throw refusal;
    }
  }

  final void printIfJson(EvbufException refusal) {
    if (output.json) {
      Answer answer = refusal.answer();
      output.print(
          "",
          new Refusal(
              answer, refusal.detail(), answer.advice(), refusal.partialLedger().orElse(null)));
    }
  }

  /**
   * Notes that a step has acted. A later refusal becomes {@code UNKNOWN}, and says what was done.
   */
  final void hasDone(String what) {
    done = what;
  }

  /** Prints the answer if it is the one that was wanted. */
  final int expect(Answer wanted, Answer answer, String message) {
    if (answer != wanted) {
      throw new EvbufException(answer, message);
    }
    output.print(answer, new Answered(answer));
    return Exit.OK;
  }

  /** Says that the call worked and found nothing. */
  final int nothing(String message) {
    Output.note(message);
    if (output.json) {
      output.print("", Map.of("message", message));
    }
    return Exit.NOTHING;
  }
}
