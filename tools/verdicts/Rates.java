import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Outcome;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Selection;

/** The Java side of tools/verdict-rates, which describes the commands. */
final class Rates {
  public static void main(String[] none) {
    try (EvbufClient client = EvbufClient.connect(System.getenv("EVBUF_CONNECT"))) {
      for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
        String command = in.next();
        int run = in.nextInt();
        System.out.println(
            command.equals("close")
                ? timed(() -> client.admin().closeBlock(run, 0).join())
                : decide(client, command, run, in.nextInt(), in.nextInt(), in.nextInt()));
      }
    }
  }

  private static double decide(
      EvbufClient client, String command, int run, int events, int batch, int resultBytes) {
    boolean passes = command.equals("pass");
    ClaimOptions options =
        ClaimOptions.of(Queue.READY)
            .withRun(run)
            .withStage(passes ? "first" : "second")
            .withMax(batch)
            .withSelection(Selection.NONE);
    byte[] result = new byte[resultBytes];
    Function<Claim, CompletableFuture<Outcome>> verdict =
        claim -> passes ? claim.pass("", result) : claim.keep(List.of("calib"), result);
    double seconds = 0;
    for (int left = events; left > 0; ) {
      List<Claim> claims = client.claim(options).join();
      left -= claims.size();
      seconds += timed(() -> claims.stream().map(verdict).toList().forEach(Rates::check));
    }
    return seconds;
  }

  private static void check(CompletableFuture<Outcome> outcome) {
    if (!outcome.join().ok()) {
      throw new IllegalStateException(outcome.join().toString());
    }
  }

  private static double timed(Runnable calls) {
    long start = System.nanoTime();
    calls.run();
    return (System.nanoTime() - start) / 1e9;
  }
}
