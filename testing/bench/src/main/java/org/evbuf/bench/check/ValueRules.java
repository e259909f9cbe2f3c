package org.evbuf.bench.check;

import static org.evbuf.bench.check.Violations.seconds;

import org.evbuf.bench.check.Violations.Kind;
import org.evbuf.bench.record.Reading;
import org.evbuf.bench.record.Reading.Seen;
import org.evbuf.bench.record.ReadoutRecord;
import org.evbuf.bench.record.ReadoutRecord.OddAnswer;
import org.evbuf.bench.record.RunHistory;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.checker.HistoryClock;
import org.evbuf.checker.PutOutcome;
import org.evbuf.checker.Rules;
import org.evbuf.protocol.Answer;

/** The rules for what reads return and what puts are answered: violations 1 and 2. */
final class ValueRules {
  private final JoinedRun run;
  private final RunPlan plan;
  private final HistoryClock clock;
  private final Rules rules;
  private final Violations found;

  ValueRules(JoinedRun run, HistoryClock clock, Violations found) {
    this.run = run;
    this.plan = run.plan();
    this.clock = clock;
    this.rules = new Rules(clock);
    this.found = found;
  }

  void check() {
    for (RunHistory share : run.shares()) {
      share.strays().forEach(sentence -> found.add(Kind.VALUE, sentence));
      share.readings().forEach(this::checkReading);
    }
    for (ReadoutRecord readout : run.readouts()) {
      readout.oddAnswers().forEach(odd -> checkAnswer(plan.subdetectorOf(readout.readout()), odd));
    }
  }

  private void checkReading(Reading reading) {
    for (int at = 0; at < reading.seen().length; at++) {
      int index = reading.first() + at / plan.subdetectors();
      int subdetector = at % plan.subdetectors();
      Answer put = run.answer(index, subdetector);
      switch (Seen.of(reading.seen()[at])) {
        case NOT_ASKED -> {}
        case ABSENT -> checkAbsent(reading, index, subdetector);
        case INTACT -> {
          if (!Rules.mayShow(run.outcome(index, subdetector))) {
            found.add(
                Kind.VALUE,
                plan,
                index,
                "showed subdetector %d at %.3f s, though its put %s",
                subdetector,
                seconds(reading.endedUs()),
                put == null ? "was never sent" : "got " + put);
          }
        }
        case RIVAL ->
            found.add(
                Kind.VALUE,
                plan,
                index,
                "showed a second value for subdetector %d at %.3f s, that of a conflicting put",
                subdetector,
                seconds(reading.endedUs()));
        case CHANGED ->
            found.add(
                put == Answer.SAVED ? Kind.LOST : Kind.VALUE,
                plan,
                index,
                "had changed bytes for subdetector %d in a read at %.3f s",
                subdetector,
                seconds(reading.endedUs()));
      }
    }
  }

  private void checkAbsent(Reading reading, int index, int subdetector) {
    long savedByUs =
        run.outcome(index, subdetector) == PutOutcome.SAVED
            ? run.savedByUs(index, subdetector)
            : HistoryClock.NEVER;
    boolean mayBeDeleted = !clock.surelyBefore(reading.endedUs(), run.deleteSentUs(index));
    if (!rules.readMayLack(savedByUs, reading.beganUs(), mayBeDeleted)) {
      found.add(
          Kind.LOST,
          plan,
          index,
          "lacked subdetector %d in a read from %.3f to %.3f s, though it was saved by %.3f s",
          subdetector,
          seconds(reading.beganUs()),
          seconds(reading.endedUs()),
          seconds(savedByUs));
    } else if (reading.underClaim()) {
      found.add(
          Kind.CLAIM,
          plan,
          index,
          "came without subdetector %d at %.3f s, which its claim did not call missing",
          subdetector,
          seconds(reading.endedUs()));
    }
  }

  private void checkAnswer(int subdetector, OddAnswer odd) {
    if ((odd.answer() == Answer.FINISHED || odd.answer() == Answer.TOO_LATE)
        && rules.mayBeForgotten(
            plan.settings(), run.deleteSentUs(odd.index()), odd.arrivedUs(), false)) {
      return;
    }
    String send =
        switch (odd.send()) {
          case FIRST -> "the first put";
          case RETRY -> "an identical retry";
          case CONFLICT -> "a conflicting put";
        };
    found.add(
        Kind.VALUE,
        plan,
        odd.index(),
        "answered %s of subdetector %d with %s at %.3f s",
        send,
        subdetector,
        odd.answer(),
        seconds(odd.arrivedUs()));
  }
}
