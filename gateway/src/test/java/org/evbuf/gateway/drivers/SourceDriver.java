package org.evbuf.gateway.drivers;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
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

/** Drives a source for {@code SourceScenariosTest}, which describes its commands. */
public final class SourceDriver {
  private interface Task {
    void run(int number) throws InterruptedException;
  }

  private static final class Printer implements WorkerLoop.Listener {
    @Override
    public void onOutcome(Claim claim, Action.Kind kind, Outcome outcome, long sentNanos) {
      if (kind != Action.Kind.RENEW && kind != Action.Kind.GIVE_BACK) {
        System.out.println("outcome " + claim.event() + " " + outcome.answer());
      }
    }
  }

  private final Source source;
  private final List<Claim> taken = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();

  private SourceDriver(Source source) {
    this.source = source;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    WorkOptions options =
        WorkOptions.of(Queue.READY, Integer.parseInt(arguments[1]))
            .withRun(Long.parseLong(arguments[0]))
            .withLease(Duration.ofMillis(Long.parseLong(arguments[2])))
            .withLongestHold(Duration.ofMillis(Long.parseLong(arguments[3])))
            .withListener(new Printer());
    try (EvbufClient client = EvbufClient.connect(Drivers.options())) {
      SourceDriver driver = new SourceDriver(client.source(options));
      Drivers.forEachCommand(driver::obey);
      driver.source.close();
      for (Thread thread : driver.threads) {
        thread.join();
      }
    }
  }

  private void obey(String[] words) {
    switch (words[0]) {
      case "next" -> start(this::ask, Integer.parseInt(words[1]));
      case "roam" -> start(this::roam, Integer.parseInt(words[1]));
      case "done" -> finish(0);
      default -> source.stop();
    }
  }

  private void start(Task task, int number) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.run(number);
              } catch (InterruptedException e) {
                throw new IllegalStateException(e);
              }
            });
    threads.add(thread);
    thread.start();
  }

  private boolean take(int waitMs) throws InterruptedException {
    Optional<Claim> claim = source.next(Duration.ofMillis(waitMs));
    if (claim.isPresent()) {
      synchronized (taken) {
        System.out.println("begin " + claim.get().event());
        taken.add(claim.get());
      }
    }
    return claim.isPresent();
  }

  private void ask(int waitMs) throws InterruptedException {
    try {
      if (!take(waitMs)) {
        System.out.println("none");
      }
    } catch (EvbufException refusal) {
      System.out.println("refused " + refusal.answer());
    }
  }

  private void finish(int choice) {
    Claim claim;
    synchronized (taken) {
      if (taken.isEmpty()) {
        return;
      }
      claim = taken.remove(choice % taken.size());
    }
    System.out.println("end " + claim.event());
    for (int i = 0; i < 2; i++) {
      try {
        source.done(claim, Verdict.DELETE);
        System.out.println("accepted " + claim.event());
      } catch (IllegalArgumentException repeated) {
        // The scenario counts the accepted ones.
      }
    }
  }

  private void roam(int seed) throws InterruptedException {
    Random draws = new Random(seed);
    while (!source.stopping()) {
      int draw = draws.nextInt(400);
      if (draw == 0) {
        synchronized (taken) {
          Thread.sleep(150);
        }
      } else if (draw < 200) {
        take(draw % 10);
      } else {
        finish(draw);
      }
    }
    finish(0);
    source.close();
  }
}
