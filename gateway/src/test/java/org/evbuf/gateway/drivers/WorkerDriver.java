package org.evbuf.gateway.drivers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Outcome;
import org.evbuf.client.Source;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.WorkerLoop;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;

/** Drives a worker loop for {@code WorkerScenariosTest}, which describes its steps. */
public final class WorkerDriver implements WorkerLoop.Listener {
  private final CompletableFuture<Void> go = new CompletableFuture<>();
  private final String callbackSteps;

  private WorkerDriver(String callbackSteps) {
    this.callbackSteps = callbackSteps;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    WorkerDriver driver = new WorkerDriver(arguments[4]);
    WorkOptions options =
        WorkOptions.of(Queue.READY, Integer.parseInt(arguments[1]))
            .withRun(Long.parseLong(arguments[0]))
            .withLease(Duration.ofMillis(Long.parseLong(arguments[2])))
            .withLongestHold(Duration.ofMillis(Long.parseLong(arguments[3])))
            .withListener(driver);
    String threads = System.getenv("SOURCE_THREADS");
    try (EvbufClient client = EvbufClient.connect(Drivers.options())) {
      if (threads == null) {
        try (WorkerLoop loop = client.work(options, driver::handle)) {
          driver.obey(() -> loop.stop().getNow(null));
        }
        return;
      }
      try (Source source = client.source(options)) {
        List<Thread> takers =
            Stream.generate(() -> new Thread(() -> driver.take(source)))
                .limit(Integer.parseInt(threads))
                .toList();
        takers.forEach(Thread::start);
        driver.obey(source::stop);
        source.stop();
        for (Thread taker : takers) {
          taker.join();
        }
      }
    }
  }

  private void obey(Runnable stop) throws IOException {
    Drivers.forEachCommand(
        words -> {
          if (words[0].equals("stop")) {
            stop.run();
            System.out.println("stopping");
          } else {
            go.complete(null);
          }
        });
  }

  private void take(Source source) {
    try {
      for (Optional<Claim> claim = source.next(); claim.isPresent(); claim = source.next()) {
        Verdict verdict = handle(claim.get());
        if (verdict.kind() != null) {
          source.done(claim.get(), verdict);
        }
      }
    } catch (EvbufException refusal) {
      System.out.println("refused " + refusal.answer());
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void onOutcome(Claim claim, Action.Kind kind, Outcome outcome, long sentNanos) {
    if (kind != Action.Kind.RENEW) {
      System.out.println("outcome " + claim.event() + " " + outcome.answer());
      perform(callbackSteps);
    }
  }

  @Override
  public void onHandlerFailure(Claim claim, Throwable failure) {
    System.out.println("error " + claim.event());
  }

  private Verdict handle(Claim claim) {
    System.out.println("begin " + claim.event());
    return perform(new String(claim.fragments().join().get(0).value(), UTF_8));
  }

  private Verdict perform(String steps) {
    try {
      for (String step : steps.strip().split(" ", -1)) {
        String[] words = step.split("=", -1);
        int amount = words.length > 1 ? Integer.parseInt(words[1]) : 0;
        switch (words[0]) {
          case "sleep" -> Thread.sleep(amount);
          case "wait" -> go.join();
          case "stall" -> stall(amount);
          case "die" -> Runtime.getRuntime().halt(139);
          case "throw" -> throw new IllegalStateException("no luck");
          case "keep" -> {
            return Verdict.keep(List.of("physics"), new byte[amount]);
          }
          case "none" -> {
            return Verdict.NONE;
          }
          default -> {}
        }
      }
      return Verdict.DELETE;
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void stall(int ms) throws IOException, InterruptedException {
    String script = "kill -STOP $PPID; sleep " + ms / 1000.0 + "; kill -CONT $PPID";
    new ProcessBuilder("sh", "-c", script).start().waitFor();
  }
}
