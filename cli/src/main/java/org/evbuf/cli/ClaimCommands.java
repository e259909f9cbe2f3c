package org.evbuf.cli;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Outcome;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Selection;
import org.jspecify.annotations.Nullable;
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

    @Option(
        names = "--stage",
        paramLabel = "NAME",
        description = "Claim in this filter stage. Default: each run's first.")
    String stage = "";

    @Mixin final TypeChoice types = new TypeChoice();

    @Option(
        names = "--run",
        paramLabel = "RUNS",
        description = "Take only this run's events, or those of a range such as 100-199.")
    @Nullable String runs;

    @Option(
        names = "--event",
        paramLabel = "EVENT",
        converter = Values.Event.class,
        description = "Take this event of the one --run, if it is waiting now.")
    @Nullable Long event;

    @Override
    int run(EvbufClient client) {
      ClaimOptions options =
          ClaimOptions.of(kept ? Queue.KEPT : Queue.READY)
              .withStage(stage)
              .withTypes(types.names())
              .withLease(lease)
              .withWait(wait)
              .withSelection(Selection.NONE)
              .withManualRenewal();
      Runs only = runs == null ? null : Runs.parse(runs);
      if (only != null && only.first() == only.last()) {
        types.checkAgainst(client, only.first());
      }
      List<org.evbuf.client.Claim> claims;
      if (event == null) {
        claims =
            client
                .claim(only == null ? options : options.withRuns(only.first(), only.last()))
                .join();
      } else if (only == null || only.first() != only.last()) {
        throw new IllegalArgumentException("--event needs --run with one run");
      } else {
        claims = client.claim(only.first(), event, options).join().stream().toList();
      }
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
      String type,
      long token,
      int attempt,
      List<Integer> missing,
      List<Integer> leftOut,
      Incomplete incomplete,
      int subdetectors,
      boolean quarantined,
      String stream,
      List<Long> failedWorkers,
      String result) {
    static Claimed of(Grant grant) {
      return new Claimed(
          grant.run(),
          Values.unsigned(grant.event()),
          grant.type(),
          grant.token(),
          grant.attempt(),
          Arrays.stream(grant.missing()).boxed().toList(),
          Arrays.stream(grant.leftOut()).boxed().toList(),
          grant.incomplete(),
          grant.subdetectors(),
          grant.quarantined(),
          grant.stream(),
          grant.failedWorkers(),
          HexFormat.of().formatHex(grant.result()));
    }

    String text() {
      return "run %d event %s token %d attempt %d".formatted(run, event, token, attempt)
          + (type.isEmpty() ? "" : " type " + type)
          + (incomplete == Incomplete.NO ? "" : " incomplete " + Values.word(incomplete))
          + list(" missing ", missing)
          + list(" left-out ", leftOut)
          + (stream.isEmpty() ? "" : " stream " + stream)
          + (result.isEmpty() ? "" : " result " + result)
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

    byte[] result() throws IOException {
      return Decision.NO_RESULT;
    }

    @Override
    final int run(EvbufClient client) throws IOException {
      Outcome outcome =
          client
              .act(new Action(kind, claim.run, claim.event, claim.token, stream()), result(), false)
              .join();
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

  abstract static class HandOn extends Act {
    @Option(
        names = "--result",
        paramLabel = "FILE",
        description = "Save this file's bytes, up to 16 KiB, with the event.")
    @Nullable Path result;

    HandOn(Action.Kind kind) {
      super(kind);
    }

    @Override
    byte[] result() throws IOException {
      if (result == null) {
        return Decision.NO_RESULT;
      }
      try (InputStream in = Files.newInputStream(result)) {
        byte[] bytes = in.readNBytes(Limits.MAX_RESULT_BYTES);
        if (in.read() >= 0) {
          throw new IllegalArgumentException(
              result + " is larger than a result's " + Limits.MAX_RESULT_BYTES + " bytes");
        }
        return bytes;
      }
    }
  }

  @Command(name = "keep", description = "Pass a claimed event on to the archivers.")
  static final class Keep extends HandOn {
    @Option(
        names = "--stream",
        paramLabel = "NAME",
        description =
            "A stream to file it under: letters, digits, dots, - and _. Repeat it for several.")
    List<String> streams = new ArrayList<>();

    Keep() {
      super(Action.Kind.KEEP);
    }

    @Override
    String stream() {
      return String.join(",", streams);
    }
  }

  @Command(name = "pass", description = "Send a claimed event on to a later filter stage.")
  static final class Pass extends HandOn {
    @Option(names = "--stage", paramLabel = "NAME", description = "The stage. Default: the next.")
    String stage = "";

    Pass() {
      super(Action.Kind.PASS);
    }

    @Override
    String stream() {
      return stage;
    }
  }
}
