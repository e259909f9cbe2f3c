package org.evbuf.cli;

import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Outcome;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Selection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Claiming an event, and what its holder may do. */
final class ClaimCommands {
  private ClaimCommands() {}

  @Command(name = "claim", description = "Take a lease on one of the oldest claimable events.")
  static final class Claim extends ClientCommand {
    @Option(
        names = "--lease",
        paramLabel = "TIME",
        converter = Values.Time.class,
        description = "How long the claim lasts unless renewed, 100ms to 1h. Default: 30s.")
    Duration lease = Duration.ofSeconds(30);

    @Option(
        names = "--wait",
        paramLabel = "TIME",
        converter = Values.Time.class,
        description = "How long to wait for an event. Default: 5s.")
    Duration wait = Duration.ofSeconds(5);

    @Option(names = "--kept", description = "Claim a kept or quarantined event, as archivers do.")
    boolean kept;

    @Override
    int run(EvbufClient client) {
      ClaimOptions options =
          ClaimOptions.of(kept ? Queue.KEPT : Queue.READY)
              .withLease(lease)
              .withWait(wait)
              .withSelection(Selection.NONE)
              .withManualRenewal();
      var claims = client.claim(options).join();
      if (claims.isEmpty()) {
        return nothing("no " + (kept ? "kept " : "") + "event to claim");
      }
      Claimed claimed = Claimed.of(claims.get(0).grant());
      output.print(claimed.text(), claimed);
      return Exit.OK;
    }
  }

  record Claimed(
      long run,
      BigInteger event,
      long token,
      int attempt,
      List<Integer> missing,
      List<Integer> leftOut,
      Incomplete incomplete,
      int subdetectors,
      boolean quarantined,
      String stream,
      List<Long> failedWorkers) {
    static Claimed of(Grant grant) {
      return new Claimed(
          grant.run(),
          Values.unsigned(grant.event()),
          grant.token(),
          grant.attempt(),
          Arrays.stream(grant.missing()).boxed().toList(),
          Arrays.stream(grant.leftOut()).boxed().toList(),
          grant.incomplete(),
          grant.subdetectors(),
          grant.quarantined(),
          grant.stream(),
          grant.failedWorkers());
    }

    String text() {
      return "run %d event %s token %d attempt %d".formatted(run, event, token, attempt)
          + (incomplete == Incomplete.NO ? "" : " incomplete " + Values.word(incomplete))
          + list(" missing ", missing)
          + list(" left-out ", leftOut)
          + (stream.isEmpty() ? "" : " stream " + stream)
          + (quarantined ? " quarantined" : "")
          + (quarantined ? list(" failed-workers ", failedWorkers) : "");
    }

    private static String list(String label, List<? extends Number> numbers) {
      return numbers.isEmpty()
          ? ""
          : label + numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
  }

  @Command(name = "read", description = "List or save a claimed event's fragments.")
  static final class Read extends ClientCommand {
    @Mixin final Keys.OfClaim claim = new Keys.OfClaim();
    @Mixin final FragmentListing listing = new FragmentListing();

    @Override
    int run(EvbufClient client) throws IOException {
      var fragments = client.read(claim.run, claim.event, claim.token, listing.selection());
      listing.print(output, claim.run, fragments.join());
      return Exit.OK;
    }
  }

  abstract static class Act extends ClientCommand {
    @Mixin final Keys.OfClaim claim = new Keys.OfClaim();
    private final Action.Kind kind;

    Act(Action.Kind kind) {
      this.kind = kind;
    }

    String stream() {
      return "";
    }

    @Override
    final int run(EvbufClient client) {
      Outcome outcome =
          client.act(new Action(kind, claim.run, claim.event, claim.token, stream())).join();
      return expect(Answer.OK, outcome.answer(), outcome.message());
    }
  }

  @Command(name = "renew", description = "Restart a claim's lease.")
  static final class Renew extends Act {
    Renew() {
      super(Action.Kind.RENEW);
    }
  }

  @Command(name = "release", description = "Put a claimed event back in its queue.")
  static final class Release extends Act {
    Release() {
      super(Action.Kind.RELEASE);
    }
  }

  @Command(name = "delete", description = "Finish a claimed event and free its space.")
  static final class Delete extends Act {
    Delete() {
      super(Action.Kind.DELETE);
    }
  }

  @Command(name = "keep", description = "Pass a claimed event on to the archivers.")
  static final class Keep extends Act {
    @Option(
        names = "--stream",
        paramLabel = "NAME",
        description = "The stream to file it under: letters, digits, - and _.")
    String stream = "";

    Keep() {
      super(Action.Kind.KEEP);
    }

    @Override
    String stream() {
      return stream;
    }
  }
}
