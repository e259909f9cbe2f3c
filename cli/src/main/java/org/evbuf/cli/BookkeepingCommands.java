package org.evbuf.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Sample;
import org.evbuf.protocol.ClientName;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.SpanLedger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where a run's events are, and what an operator or a monitor does about them. */
final class BookkeepingCommands {
  private BookkeepingCommands() {}

  @Command(
      name = "ledger",
      description = "Count a span's events, and say up to which number all are finished.")
  static final class Count extends ClientCommand {
    @Mixin final Keys.OfRun key = new Keys.OfRun();

    @Option(
        names = "--from",
        paramLabel = "EVENT",
        converter = Values.Event.class,
        description = "The first event. Default: 0.")
    long first;

    @Option(
        names = "--to",
        paramLabel = "EVENT",
        converter = Values.Event.class,
        description = "The last event, which is included. Default: no end.")
    long last = -1;

    @Option(
        names = "--block",
        paramLabel = "N",
        converter = Values.Event.class,
        description =
            "Give this block's account, with its missing and incomplete events and its streams.")
    @Nullable Long block;

    record Counted(
        long begun,
        long filling,
        long ready,
        long claimed,
        long kept,
        long quarantined,
        long finished,
        long uncertain,
        @Nullable BigInteger finishedThrough,
        List<GapView> gaps) {}

    private int printBlock(EvbufClient client, long number) {
      if (first != 0 || last != -1) {
        throw new IllegalArgumentException("--block can't go with --from or --to");
      }
      Map<String, Object> fields = client.admin().blockLedger(key.run, number).join().fields();
      output.print(
          fields.entrySet().stream()
              .map(
                  field -> "%-18s %s".formatted(field.getKey().replace('_', ' '), field.getValue()))
              .collect(Collectors.joining("\n")),
          fields);
      return Exit.OK;
    }

    @Override
    int run(EvbufClient client) {
      if (block != null) {
        return printBlock(client, block);
      }
      SpanLedger span = client.admin().ledger(key.run, first, last).join();
      Counted counted =
          new Counted(
              span.begun(),
              span.filling(),
              span.ready(),
              span.claimed(),
              span.kept(),
              span.quarantined(),
              span.finished(),
              span.uncertain(),
              span.finishedThrough().map(Values::unsigned).orElse(null),
              GapView.of(client.admin().gaps(key.run, first, last).join(), first, last));
      Table table =
          new Table("begun", String.valueOf(span.begun()))
              .row("= filling", span.filling())
              .row("+ ready", span.ready())
              .row("+ claimed", span.claimed())
              .row("+ kept", span.kept())
              .row("+ quarantined", span.quarantined())
              .row("+ finished", span.finished());
      String doubt =
          span.uncertain() == 0
              ? ""
              : "\nup to "
                  + span.uncertain()
                  + " more were begun and finished, too long ago to tell";
      String through =
          counted.finishedThrough == null
              ? ""
              : "\nall that began are finished up to event " + counted.finishedThrough;
      output.print(table + doubt + through + GapView.text(counted.gaps), counted);
      return Exit.OK;
    }
  }

  @Command(
      name = "oldest",
      description =
          "List the oldest filling and claimed events, with what they lack or who holds them.")
  static final class Oldest extends ClientCommand {
    @Mixin final Keys.OfRun key = new Keys.OfRun();

    @Option(
        names = "--count",
        paramLabel = "N",
        description = "The most of each kind, up to 256. Default: ${DEFAULT-VALUE}.")
    int count = 10;

    record Filling(BigInteger event, String type, long ageMs, List<Integer> missing) {}

    record Claimed(
        BigInteger event, String type, long ageMs, @JsonUnwrapped HeldEvent.Holder holder) {}

    record Listed(List<Filling> filling, List<Claimed> claimed) {}

    @Override
    int run(EvbufClient client) {
      Listed listed =
          new Listed(
              client.admin().oldestFilling(key.run, count).join().stream()
                  .map(
                      each ->
                          new Filling(
                              Values.unsigned(each.event()),
                              each.type(),
                              each.ageMs(),
                              Arrays.stream(each.missing()).boxed().toList()))
                  .toList(),
              client.admin().oldestClaimed(key.run, count).join().stream()
                  .map(
                      each ->
                          new Claimed(
                              Values.unsigned(each.event()),
                              each.type(),
                              each.ageMs(),
                              each.holder().orElseThrow()))
                  .toList());
      Table filling = new Table("FILLING", "AGE", "LACKS");
      listed.filling.forEach(
          each ->
              filling.row(
                  withType(each.event, each.type),
                  seconds(each.ageMs),
                  each.missing.stream().map(String::valueOf).collect(Collectors.joining(","))));
      Table claimed = new Table("CLAIMED", "AGE", "BY", "ATTEMPT", "RENEWALS", "LEASE LEFT");
      listed.claimed.forEach(
          each ->
              claimed.row(
                  withType(each.event, each.type),
                  seconds(each.ageMs),
                  nameOf(each.holder),
                  each.holder.attempt(),
                  each.holder.renewals(),
                  seconds(each.holder.leaseLeftMs())));
      output.print(
          (listed.filling.isEmpty() ? "no event is filling" : filling)
              + "\n\n"
              + (listed.claimed.isEmpty() ? "no event is claimed" : claimed),
          listed);
      return Exit.OK;
    }

    private static String withType(BigInteger event, String type) {
      return type.isEmpty() ? event.toString() : event + " (" + type + ")";
    }

    private static String seconds(long ms) {
      return "%.1fs".formatted(ms / 1000.0);
    }
  }

  @Command(
      name = "take-back",
      description = "End whatever claim an event has, and put it back in its queue.")
  static final class TakeBack extends ClientCommand {
    @Mixin final Keys.OfEvent key = new Keys.OfEvent();

    @Override
    int run(EvbufClient client) {
      Optional<HeldEvent.Holder> holder = client.admin().takeBack(key.run, key.event).join();
      if (holder.isEmpty()) {
        return nothing("the event is not claimed");
      }
      output.print("the claim of " + nameOf(holder.get()) + " has ended", holder.get());
      return Exit.OK;
    }
  }

  @Command(
      name = "sample",
      description =
          "List or save the fragments of the newest complete events, without claiming them.")
  static final class TakeSample extends ClientCommand {
    @Mixin final Keys.OfRun key = new Keys.OfRun();
    @Mixin final FragmentListing listing = new FragmentListing();
    @Mixin final TypeChoice types = new TypeChoice();

    @Option(
        names = "--count",
        paramLabel = "N",
        description = "The most events, up to 64. Default: ${DEFAULT-VALUE}.")
    int count = 1;

    @Override
    int run(EvbufClient client) throws IOException {
      List<Sample> samples =
          client.sample(key.run, count, listing.selection(), types.names()).join();
      if (samples.isEmpty()) {
        return nothing(
            "the buffer holds no complete event of the run"
                + (types.names().isEmpty() ? "" : " and type"));
      }
      for (Sample sample : samples) {
        listing.print(output, key.run, sample.type(), sample.fragments());
        if (sample.truncated()) {
          Output.note(
              "event "
                  + Values.unsigned(sample.event())
                  + " has more fragments than a sample holds: scan it");
        }
      }
      return Exit.OK;
    }
  }

  private static String nameOf(HeldEvent.Holder holder) {
    return (holder.queue() == Queue.READY ? "filter " : "archiver ")
        + ClientName.orNumber(holder.name(), holder.worker());
  }
}
