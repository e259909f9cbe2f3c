package org.evbuf.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.evbuf.bench.record.ClaimRecord;
import org.evbuf.bench.record.ClaimRecord.Ending;
import org.evbuf.bench.record.ClockCheck;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.Conditions;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.Milestones;
import org.evbuf.bench.record.Reading;
import org.evbuf.bench.record.Reading.Seen;
import org.evbuf.bench.record.ReadoutLog;
import org.evbuf.bench.record.ReadoutRecord.Send;
import org.evbuf.bench.record.Resolution;
import org.evbuf.bench.record.RunLog;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.Tally;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.WorkloadReader;
import org.evbuf.monitor.TurnTimes;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;

/**
 * A made-up history of a run with two subdetectors and a lease of 1 s. A test tells the story of
 * one event, with times in milliseconds from its trigger; all other events go as they should.
 */
final class Script {
  private final Plan plan;
  private final RunPlan run;
  private final List<RunLog> logs = new ArrayList<>();
  private final List<Tally> tallies = new ArrayList<>();
  private final List<ReadoutLog> readouts = new ArrayList<>();
  private final List<Held> claims = new ArrayList<>();
  private final Answer[] answers = {Answer.SAVED, Answer.SAVED};
  private final int[] answeredMs = {10, 10};
  private final int index;
  private int fillPermille;
  private ShareRecord.Ending ending = ShareRecord.Ending.BY_ITSELF;
  private IntFunction<ShareRecord.Clock> clocks = share -> ShareRecord.Clock.ALONE;

  /** One share, with every time recorded. */
  static Script exact(String runFields) {
    return new Script(1, "'rate_hz': 10" + runFields);
  }

  /** Two shares and so many events that an ordinary claim of the story's is one bit. */
  static Script coarse() {
    return new Script(2, "'rate_hz': 10000");
  }

  private Script(int shares, String runFields) {
    String json =
        "{'name': 's', 'seconds': 10, 'workers': {'lease_ms': 1000}, 'runs': [{'subdetectors': 2, 'readouts': 2, "
            + runFields
            + "}]}";
    plan = new Plan(WorkloadReader.parse(json.replace('\'', '"')));
    run = plan.runs().get(0);
    for (int share = 0; share < shares; share++) {
      logs.add(new RunLog(plan, run, shares));
      tallies.add(new Tally(plan, shares));
    }
    readouts.addAll(List.of(logs.get(0).addReadout(0), logs.get(shares - 1).addReadout(1)));
    Resolution resolution = new Resolution(plan, run, shares);
    index =
        IntStream.range(0, run.events())
            .filter(i -> shares == 1 || !resolution.detailed(i))
            .findFirst()
            .orElseThrow();
  }

  private long us(long ms) {
    return run.trigger().dueUs(index) + ms * 1000;
  }

  /** The subdetector whose fragment the story's event never gets. */
  int neverSent() {
    return run.missingSubdetector(index);
  }

  void put(int subdetector, Answer answer, int atMs) {
    answers[subdetector] = answer;
    answeredMs[subdetector] = atMs;
  }

  void repeat(Send send, Answer answer, int atMs) {
    readouts.get(0).repeatAnswered(index, send, answer, us(atMs));
  }

  void scan(int beganMs, int endedMs, Seen first, Seen second) {
    logs.get(0)
        .add(
            new Reading(
                index, false, us(beganMs), us(endedMs), new byte[] {first.code(), second.code()}));
  }

  void close(int atMs) {
    logs.get(0).closeSent(us(atMs));
  }

  void endIn(ShareRecord.Ending how) {
    ending = how;
  }

  void endAtFill(int permille) {
    fillPermille = permille;
  }

  void clockError(int ms) {
    clocks = share -> new ShareRecord.Clock(ms * 1000L, List.of());
  }

  void clockChecks(IntFunction<List<ClockCheck>> byShare) {
    clocks = share -> new ShareRecord.Clock(0, byShare.apply(share));
  }

  /** A filter's claim, which arrives 5 ms after it is sent. Claims go to the shares in turn. */
  Held claim(long token, int sentMs) {
    return add(Queue.READY, token, sentMs);
  }

  Held archive(long token, int sentMs) {
    return add(Queue.KEPT, token, sentMs);
  }

  private Held add(Queue queue, long token, int sentMs) {
    Held held = new Held(queue, token, us(sentMs), logs.get(claims.size() % logs.size()));
    held.attempt += (int) claims.stream().filter(other -> other.queue == queue).count();
    claims.add(held);
    return held;
  }

  /** A claim under construction. */
  final class Held {
    private final Queue queue;
    private final long token;
    private final long sentUs;
    private final RunLog log;
    private int attempt = 1;
    private boolean quarantined;
    private boolean intact = true;
    private int[] missing = {};
    private long leaseFromUs;
    private long lastAcceptedUs = ClaimRecord.NEVER;
    private Ending ending = Ending.NOTHING;
    private long endUs;
    private long endTookUs = 5000;
    private Answer endAnswer = Answer.UNKNOWN;

    private Held(Queue queue, long token, long sentUs, RunLog log) {
      this.queue = queue;
      this.token = token;
      this.sentUs = sentUs;
      this.log = log;
      leaseFromUs = sentUs;
    }

    Held attempt(int number) {
      attempt = number;
      return this;
    }

    Held quarantined() {
      quarantined = true;
      return this;
    }

    Held missing(int... subdetectors) {
      missing = subdetectors;
      return this;
    }

    Held reads(Seen first, Seen second) {
      intact = false;
      log.add(
          new Reading(
              index, true, sentUs, sentUs + 5000, new byte[] {first.code(), second.code()}));
      return this;
    }

    Held renewed(int atMs) {
      leaseFromUs = us(atMs);
      lastAcceptedUs = leaseFromUs;
      return this;
    }

    Held ends(Ending how, int atMs, Answer answer) {
      ending = how;
      endUs = us(atMs);
      endAnswer = answer;
      lastAcceptedUs = answer == Answer.OK ? endUs : lastAcceptedUs;
      return this;
    }

    Held answeredAt(int atMs) {
      endTookUs = us(atMs) - endUs;
      return this;
    }

    Held deleted(int atMs) {
      return ends(Ending.DELETE, atMs, Answer.OK);
    }

    Held kept(int atMs) {
      return ends(Ending.KEEP, atMs, Answer.OK);
    }

    private void record() {
      log.add(
          new ClaimRecord(
              index,
              queue,
              token,
              attempt,
              quarantined,
              missing,
              sentUs,
              sentUs + 5000,
              leaseFromUs,
              lastAcceptedUs,
              intact,
              ending,
              endUs,
              endUs + endTookUs,
              endAnswer));
    }
  }

  History history() {
    for (int event = 0; event < run.events(); event++) {
      putAll(event);
      if (event != index) {
        claimAsItShould(event);
      }
    }
    claims.forEach(Held::record);
    ClusterFigures cluster =
        new ClusterFigures(
            fillPermille,
            null,
            null,
            null,
            false,
            0,
            new ClusterFigures.Delays(
                List.of(), List.of(), new TurnTimes(0, 0, 0), Map.of(), Conditions.UNKNOWN),
            Milestones.UNKNOWN,
            List.of(),
            ClusterFigures.Work.NONE);
    return new History(
        IntStream.range(0, logs.size())
            .mapToObj(
                share ->
                    new ShareRecord(
                        plan.workload(),
                        new Share(share, logs.size()),
                        0,
                        clocks.apply(share),
                        30_000_000,
                        ending,
                        List.of(logs.get(share).toHistory()),
                        tallies.get(share).toTotals(List.of()),
                        new UsageLog("", List.of()),
                        new UsageLog("", List.of()),
                        share == 0 ? cluster : null))
            .toList(),
        List.of());
  }

  private void putAll(int event) {
    long dueUs = run.trigger().dueUs(event);
    for (int subdetector = 0; subdetector < 2; subdetector++) {
      if (run.missingSubdetector(event) != subdetector) {
        Answer answer = event == index ? answers[subdetector] : Answer.SAVED;
        long answeredUs = event == index ? us(answeredMs[subdetector]) : dueUs + 10_000;
        readouts.get(subdetector).sent(1, dueUs);
        readouts.get(subdetector).answered(event, 1, answer, answeredUs);
        tallies.get(0).firstPutAnswered(dueUs, answeredUs, 1, answer, 0);
      }
    }
  }

  private void claimAsItShould(int event) {
    int neverSent = run.missingSubdetector(event);
    long atUs = run.trigger().dueUs(event) + (neverSent < 0 ? 30_000 : 20_000_000);
    logs.get(0).closeSent(20_000_000);
    logs.get(event % logs.size())
        .add(
            new ClaimRecord(
                event,
                Queue.READY,
                1,
                1,
                false,
                neverSent < 0 ? new int[0] : new int[] {neverSent},
                atUs,
                atUs,
                atUs,
                atUs,
                true,
                Ending.DELETE,
                atUs,
                atUs,
                Answer.OK));
  }
}
