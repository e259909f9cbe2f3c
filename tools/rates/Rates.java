import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Source;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.WorkerLoop;
import org.evbuf.protocol.Queue;

/** The Java side of tools/library-rates, which describes the commands. */
final class Rates {
  /** What a library's writer keeps in flight. */
  private static final int WINDOW_BYTES = 16 << 20;

  private static final int WINDOW_FRAGMENTS = 4096;

  public static void main(String[] none) throws InterruptedException {
    try (EvbufClient client = EvbufClient.connect(System.getenv("EVBUF_CONNECT"))) {
      for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
        String command = in.next();
        int run = in.nextInt();
        System.out.println(
            command.equals("put")
                ? put(client, run, in.nextInt(), in.nextInt(), in.nextInt())
                : work(client, command.equals("source"), in.nextInt(), in.nextInt(), in.nextInt()));
      }
    }
  }

  /** Each fragment gets an array of its own, as it must stay unchanged until it is answered. */
  private static double put(EvbufClient client, int run, int events, int fragments, int bytes)
      throws InterruptedException {
    int window = Math.min(WINDOW_FRAGMENTS, WINDOW_BYTES / bytes);
    Semaphore room = new Semaphore(window);
    byte[] value = new byte[bytes];
    for (long event = 0; event < events; event++) {
      for (int subdetector = 0; subdetector < fragments; subdetector++) {
        room.acquire();
        save(client, run, event, subdetector, value.clone(), room);
      }
    }
    room.acquire(window);
    return 0;
  }

  private static void save(
      EvbufClient client, int run, long event, int subdetector, byte[] value, Semaphore room) {
    client.put(
        run,
        event,
        subdetector,
        value,
        result -> {
          if (result.saved()) {
            room.release();
          } else {
            save(client, run, event, subdetector, value, room);
          }
        });
  }

  private static double work(
      EvbufClient client, boolean asks, int events, int fragments, int handlerMs)
      throws InterruptedException {
    CountDownLatch left = new CountDownLatch(events);
    LongAdder busyNanos = new LongAdder();
    WorkerLoop.Handler handler =
        claim -> {
          long start = System.nanoTime();
          claim.fragments().join().get(fragments - 1);
          if (handlerMs > 0) {
            Thread.sleep(handlerMs);
          }
          busyNanos.add(System.nanoTime() - start);
          left.countDown();
          return Verdict.DELETE;
        };
    WorkOptions options = WorkOptions.of(Queue.READY, 32);
    if (asks) {
      try (Source source = client.source(options)) {
        List<Thread> takers =
            Stream.generate(() -> new Thread(() -> take(source, handler)))
                .limit(handlerMs > 0 ? options.slots() : 1)
                .toList();
        takers.forEach(Thread::start);
        left.await();
        source.stop();
        for (Thread taker : takers) {
          taker.join();
        }
      }
    } else {
      try (WorkerLoop loop = client.work(options, handler)) {
        left.await();
      }
    }
    return busyNanos.sum() / 1e9;
  }

  private static void take(Source source, WorkerLoop.Handler handler) {
    try {
      for (var claim = source.next(); claim.isPresent(); claim = source.next()) {
        source.done(claim.get(), handler.handle(claim.get()));
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
