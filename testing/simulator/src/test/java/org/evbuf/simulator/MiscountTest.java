package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.RunSummary.UnclosedWriter;
import org.evbuf.protocol.WriterNews;
import org.evbuf.simulator.PlantedBugTest.Patch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Plants a slip in each count of bytes, which the node's own invariant must stop it for. */
@Tag("slow")
class MiscountTest {
  private static final int MOST_SEEDS = 100;

  @SuppressWarnings("ImmutableEnumChecker") // A class and strings.
  enum Slip {
    GRANTING_CREDIT_FOR_GOOD(
        "granted bytes are miscounted",
        "admission.Intake",
        "endGrant",
        "if (granted.remove($1) != null) return;"),
    ENDING_AN_OWED_EVENT_TWICE(
        Overload.class,
        "owed bytes are miscounted",
        "admission.OwedBytes",
        "end",
        "heldBytes -= $1.heldBytes;"),
    RELEASING_A_PUT_TWICE(
        "waiting puts are miscounted",
        "admission.Admission",
        "release",
        "$1.session.waitingPutBytes -= $1.bytes;"),
    FORGETTING_A_PUT_TWICE(
        "a group's puts are miscounted", "admission.PutQueue", "forget", "bytes -= $1.bytes;"),
    ENDING_A_DELIVERY_TWICE(
        "deliveries are miscounted", "admission.WorkerQueue", "end", "deliveryBytes -= $1.bytes;"),
    NOT_COUNTING_THE_REST_OF_A_PUT(
        "the rests of puts are miscounted", "admission.PutRests", "count", "if ($1 > 0) return;"),
    NOT_COUNTING_A_LATE_COPY(
        "payloads are miscounted", "events.Payloads", "lack", "lackingBytes -= Math.max(0, $3);"),
    KEEPING_A_MENDED_COPY_DAMAGED(
        "lacking payloads are miscounted",
        "events.DamagedCopies",
        "release",
        "bytes += $1.length($2);"),
    LEAVING_A_BUILT_EVENT_FILLING(
        "a run's payloads are miscounted",
        "events.Run",
        "count",
        "if ($2 < 0 && $1.state == org.evbuf.server.events.EventState.FILLING) fillingBytes += $1.payloadBytes();"),
    NOT_COUNTING_A_BOOKING(
        "booked results are miscounted", "events.ResultRoom", "count", "if ($2 > 0) return;"),
    GROWING_A_GRANT(
        "a grant exceeds the room that was set aside",
        "replica.Reservations",
        "shrink",
        "$2 = $2.plus($2);"),
    NOT_RECOUNTING_THE_ROOM(
        "the room set aside is miscounted",
        "replica.RoomLedger",
        "recount",
        "if ($0 != null) return;"),
    COUNTING_A_MERGED_RULING("rulings are miscounted", "rulings.Rulings", "apply", "spanCount++;"),
    SAVING_RULINGS_UNCOUNTED(
        "rulings outgrew their room in a checkpoint",
        "rulings.RuledSpans",
        "size",
        "if (!byFirst.isEmpty()) return byFirst.size() - 1;"),
    NOT_COUNTING_AN_EDIT(
        "recent edits are miscounted",
        "controller.MapMachine",
        "remember",
        "recentBytes -= $1.length;"),
    COUNTING_A_SUMMARY_AGAIN(
        "runs' summaries are miscounted",
        "controller.RunSummaries",
        "set",
        "if (runs.containsKey(Long.valueOf($1.run()))) runBytes += $1.snapshotBytes();"),
    KEEPING_THE_BYTES_OF_A_WRITER(
        ClosingWriter.class,
        "unclosed writers are miscounted",
        "controller.UnclosedWriters",
        "remove",
        "$1.remove(Long.valueOf($2));");

    private final Class<? extends Runnable> work;
    private final String invariant;
    private final Patch patch;

    Slip(String invariant, String type, String method, String code) {
      this(Seeds.class, invariant, type, method, code);
    }

    Slip(
        Class<? extends Runnable> work, String invariant, String type, String method, String code) {
      this.work = work;
      this.invariant = invariant;
      patch = new Patch(type, method, code);
    }
  }

  public static final class Seeds implements Runnable {
    @Override
    public void run() {
      for (long seed = 0; seed < MOST_SEEDS; seed++) {
        Trial.run(seed, null);
      }
    }
  }

  public static final class Overload implements Runnable {
    @Override
    public void run() {
      new OverloadScenarioTest().withDenseNumbers();
    }
  }

  public static final class ClosingWriter implements Runnable {
    @Override
    public void run() {
      Scenario scenario = new Scenario(3, RunSettings.of(1));
      Optional<UnclosedWriter> open = Optional.of(new UnclosedWriter("gateway", Optional.empty()));
      for (Optional<UnclosedWriter> state : List.of(open, Optional.<UnclosedWriter>empty())) {
        scenario
            .readout
            .unchecked()
            .relay()
            .report(new WriterNews(Scenario.RUN, 1, 1, state, state.isPresent()));
        scenario.pass(3_000);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(Slip.class)
  void stopsTheNode(Slip slip) throws Exception {
    Class<?> planted = PlantedBugTest.plant(List.of(slip.patch)).loadClass(slip.work.getName());
    Runnable work = (Runnable) planted.getConstructor().newInstance();

    assertThatThrownBy(work::run).hasMessageContaining("broken invariant: " + slip.invariant);
  }
}
