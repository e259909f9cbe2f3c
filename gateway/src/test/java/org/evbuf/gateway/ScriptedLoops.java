package org.evbuf.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** A stand-in for a gateway, whose worker loops bring news and end on cue. They count from 1. */
final class ScriptedLoops implements AutoCloseable {
  private static final String NO_TROUBLE = "*3\r\n$0\r\n\r\n";
  private static final String NONE = "*0\r\n";
  private static final String HANG_UP = "";

  private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final BlockingQueue<String> news = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  private final AtomicInteger loops = new AtomicInteger();

  private volatile long claimsTakeMs;
  private volatile boolean paused;

  ScriptedLoops() throws IOException {
    new Thread(this::serveNext).start();
  }

  Map<String, String> environment() {
    return Map.of("EVBUF_GATEWAY", "127.0.0.1:" + listener.getLocalPort());
  }

  /** Grants events 1, 2 and so on of run 1, each with its number as its token. */
  void grant(String... fragments) {
    news.add(
        IntStream.range(0, fragments.length)
            .mapToObj(i -> claim(i + 1, fragments[i]))
            .collect(joining("", NO_TROUBLE + NONE + "*" + fragments.length + "\r\n", "")));
  }

  void answer(long token, String outcome) {
    news.add(NO_TROUBLE + "*2\r\n:" + token + "\r\n" + outcome + "\r\n" + NONE);
  }

  /** From now on, claims take so long to arrive, a byte at a time. */
  void slowDown(Duration time) {
    claimsTakeMs = time.toMillis();
  }

  /** It answers nothing until its close. */
  void pause() {
    paused = true;
  }

  void endLoop() {
    news.add(HANG_UP);
  }

  /** Waits for this command, and gives those that came since the last wait. */
  List<String> hearUntil(String command) throws InterruptedException {
    List<String> before = new ArrayList<>();
    long deadlineNs = System.nanoTime() + SECONDS.toNanos(60);
    while (!before.contains(command) && System.nanoTime() - deadlineNs < 0) {
      String next = heard.poll(1, SECONDS);
      if (next != null) {
        before.add(next);
      }
    }
    assertThat(before).contains(command);
    return before;
  }

  List<String> hearFor(Duration time) throws InterruptedException {
    heard.clear();
    Thread.sleep(time.toMillis());
    return List.copyOf(heard);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private static String claim(int event, String fragment) {
    return ("*22 $3 run :1 $5 event $%2$d %1$d $5 token :%1$d $7 attempt :1 $10 incomplete $2 NO"
                + " $7 missing *0 $8 left-out *0 $11 quarantined :0 $6 stream $0 "
                + " $14 failed-workers *0 $9 fragments *2 :0 $%3$d ")
            .formatted(event, Integer.toString(event).length(), fragment.length())
            .replace(" ", "\r\n")
        + fragment
        + "\r\n";
  }

  private void serveNext() {
    try (Socket socket = listener.accept();
        Wire wire = new Wire(socket)) {
      new Thread(this::serveNext).start();
      String reply = replyTo((List<?>) wire.read());
      while (!reply.equals(HANG_UP)) {
        send(wire, reply);
        reply = replyTo((List<?>) wire.read());
      }
    } catch (IOException | InterruptedException ended) {
      // The worker has hung up, or the test is over.
    }
  }

  private void send(Wire wire, String reply) throws IOException, InterruptedException {
    while (paused && !listener.isClosed()) {
      Thread.sleep(10);
    }
    if (claimsTakeMs == 0 || !reply.contains("fragments")) {
      wire.write(reply);
      return;
    }
    for (int at = 0; at < reply.length(); at++) {
      wire.write(reply.substring(at, at + 1));
      Thread.sleep(claimsTakeMs / reply.length());
    }
  }

  private String replyTo(List<?> words) throws InterruptedException {
    heard.add(words.stream().map(Object::toString).collect(joining(" ")));
    return switch (words.get(0).toString()) {
      case "EV.WORK" -> "*2\r\n:" + loops.incrementAndGet() + "\r\n:100\r\n";
      case "EV.NEXT" -> {
        String next = news.poll(500, MILLISECONDS);
        yield next == null ? NO_TROUBLE + NONE + NONE : next;
      }
      default -> "+OK\r\n";
    };
  }
}
