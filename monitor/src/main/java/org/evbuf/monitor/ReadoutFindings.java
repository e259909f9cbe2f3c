package org.evbuf.monitor;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.evbuf.monitor.Finding.acute;
import static org.evbuf.monitor.Finding.standing;
import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.duration;
import static org.evbuf.monitor.Words.named;
import static org.evbuf.monitor.Words.verb;

import java.math.BigInteger;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.evbuf.monitor.Readout.State;
import org.evbuf.monitor.Summary.Gap;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.NodeReport;

/** Which readouts are late or stop a full buffer. Each method adds what it finds. */
final class ReadoutFindings {
  /** Longer than the rounds of resends that an event needs in a full buffer. */
  private static final long STOPPED_AFTER_MS = 3_000;

  private static final int MOST_COMMANDS = 8;

  private final Summary.Facts facts;
  private final RoomFindings room;
  private final List<Finding> found;

  ReadoutFindings(Summary.Facts facts, RoomFindings room, List<Finding> found) {
    this.facts = facts;
    this.room = room;
    this.found = found;
  }

  /**
   * Whether the run has stopped, or waits for a silent readout, in a buffer that is full of
   * half-built events. While other events fill it, the farm or the archive can make room, and
   * nothing need be given up. A group without an owner may have the lowest event, for which the
   * readouts rightly wait.
   */
  boolean isHeldUp(Summary.Run run) {
    Summary.Holdup holdup = run.holdup();
    return holdup != null
        && (holdup.sinceCompleteMs() >= STOPPED_AFTER_MS
            || !ofSilent(run, holdup.unoffered()).isEmpty())
        && facts.groups().allOwned()
        && !room.explainsWait(run)
        && 2 * facts.ledger().filling() >= facts.ledger().held();
  }

  void holdup(Summary.Run run) {
    Summary.Holdup holdup = run.holdup();
    if (holdup == null || !isHeldUp(run)) {
      return;
    }
    List<String> oneByOne = names(holdingBack(run, holdup));
    if (!oneByOne.isEmpty()) {
      heldBack(run, holdup, oneByOne);
    } else if (!owingResends(run, holdup).isEmpty()) {
      awaitsResend(run, holdup);
    } else if (!holdup.unoffered().isEmpty()) {
      unoffered(run, holdup);
    } else if (holdup.offeredBytes() > 0) {
      awaitsRoom(run, holdup);
    } else {
      add(
          run,
          List.of(),
          "run " + run.run() + " waits for resends, or briefly for a left-out subdetector",
          "Nothing need be given up while readouts resend what was refused, and the sooner the better. If they drop it, evbuf run oldest "
              + run.run()
              + " lists the events to mark.");
    }
  }

  /** The silent readouts of what the event lacks, if they all stopped at a refusal. */
  private static List<Readout> owingResends(Summary.Run run, Summary.Holdup holdup) {
    List<Readout> silent = readouts(run, subdetectors(holdup.unoffered()), State.SILENT);
    return silent.stream().allMatch(Readout::owesResend) ? silent : List.of();
  }

  /** No node can tell a readout that waits to resend from one that has died meanwhile. */
  private void awaitsResend(Summary.Run run, Summary.Holdup holdup) {
    List<Readout> owing = owingResends(run, holdup);
    List<Gap> gaps =
        holdup.unoffered().stream().map(gap -> widenedIfSilent(run, holdup, gap)).toList();
    String text =
        String.format(
            "%s: %s %s refused, and %s not resent for %s",
            lacks(run, holdup),
            named("readout", names(owing)),
            verb(owing.size(), "was", "were"),
            verb(owing.size(), "has", "have"),
            duration(owing.stream().mapToLong(Readout::silentMs).min().orElseThrow()));
    String advice =
        "If the readout still runs, give nothing up, and have it resend sooner. Only if it has died, go on without it: "
            + command(run, gaps);
    found.add(
        acute("holdup " + run.run(), run.ledger().filling(), text, advice)
            .about(blamed(run, subdetectors(gaps))));
  }

  /** The lowest event may be left from an old gap, while a dead readout's fill the buffer. */
  private void unoffered(Summary.Run run, Summary.Holdup holdup) {
    List<Gap> later =
        ofSilent(run, holdup.suspects()).stream()
            .filter(gap -> !subdetectors(holdup.unoffered()).contains(gap.subdetector()))
            .toList();
    List<Gap> gaps =
        Stream.concat(
                holdup.unoffered().stream(), later.stream().map(gap -> sinceSilence(run, gap)))
            .map(gap -> widenedIfSilent(run, holdup, gap))
            .toList();
    String text = lacks(run, holdup) + ", which nobody offers";
    if (later.isEmpty()) {
      add(run, gaps, text, goOnWithout(run, gaps));
    } else {
      add(
          run,
          gaps,
          text + ", and later ones lack " + run.named(subdetectors(later)),
          goOnWithout(run, ofSilent(run, gaps)));
    }
  }

  /** Suspects come from a sample, which may lack the first events that a silent readout missed. */
  private static Gap sinceSilence(Summary.Run run, Gap gap) {
    BigInteger sampled = new BigInteger(gap.firstEvent());
    BigInteger first =
        firstMissed(run, List.of(gap.subdetector())).map(sampled::min).orElse(sampled);
    return new Gap(gap.subdetector(), first.toString(), gap.lastEvent());
  }

  private static Optional<BigInteger> firstMissed(Summary.Run run, List<Integer> subdetectors) {
    return readouts(run, subdetectors, State.SILENT).stream()
        .map(each -> new BigInteger(each.lastEvent()).add(BigInteger.ONE))
        .min(Comparator.naturalOrder());
  }

  /** A leave-out is spelt out only where a readout is known to be silent. */
  static String mendSilence(Summary.Run run, List<Integer> subdetectors) {
    List<Integer> sure =
        subdetectors.stream().filter(each -> firstMissed(run, List.of(each)).isPresent()).toList();
    return firstMissed(run, sure)
        .map(
            first ->
                "Restart the silent readout, or go on without it: evbuf run leave-out %s %s --from %s"
                    .formatted(run.run(), Words.commas(sure), first))
        .orElse(
            "Start any readout that evbuf readouts %s lacks. If one stays away, use evbuf run leave-out %s %s, from the event that evbuf run oldest %s lists first."
                .formatted(run.run(), run.run(), Words.commas(subdetectors), run.run()));
  }

  /** The subdetectors and their silent readouts, whose names the history must keep. */
  static List<String> blamed(Summary.Run run, List<Integer> subdetectors) {
    return Stream.concat(
            subdetectors.stream().map(Object::toString),
            names(readouts(run, subdetectors, State.SILENT)).stream()
                .map(name -> "readout " + name))
        .toList();
  }

  /** With one subdetector, a silent readout leaves no half-built events to tell of it. */
  void silentAlone(Summary.Run run) {
    String culprit = culprit(run, List.of(0));
    if (run.subdetectors() == 1
        && !culprit.isEmpty()
        && run.readouts().stream().anyMatch(each -> each.fragmentsPerSecond() > 0)) {
      found.add(
          standing(
                  "silent readout " + run.run(),
                  0,
                  culprit + " of run " + run.run(),
                  "Restart the silent readout, unless it was meant to stop.")
              .about(blamed(run, List.of(0))));
    }
  }

  /** No readout has gone on without the last to stop, so none of those is silent. */
  void lastToStop(Summary.Run run) {
    List<Readout> others =
        run.readouts().stream()
            .filter(each -> each.state() != State.SILENT && each.state() != State.REPLACED)
            .toList();
    if (run.readouts().stream().anyMatch(each -> each.state() == State.SILENT)
        && facts.busy().cause() == BusySignal.Cause.NONE
        && !others.isEmpty()
        && others.stream().allMatch(each -> each.state() == State.QUIET)) {
      String text =
          String.format(
              "%s of run %s stopped too, %s ago, so none is sending",
              named("readout", names(others)),
              run.run(),
              duration(others.stream().mapToLong(Readout::silentMs).min().orElseThrow()));
      found.add(
          standing(
                  "quiet " + run.run(),
                  0,
                  text,
                  "If the trigger still runs, restart what has stopped.")
              .about(names(others)));
    }
  }

  private void awaitsRoom(Summary.Run run, Summary.Holdup holdup) {
    List<Gap> suspects = holdup.suspects();
    String text =
        String.format(
            "event %s of run %s waits for %s of room",
            holdup.event(), run.run(), Words.bytes((double) holdup.offeredBytes()));
    if (!suspects.isEmpty()) {
      text += ", and later ones lack " + run.named(subdetectors(suspects));
    }
    // A live readout has yet to offer its later fragments too, so a suspect alone is no proof.
    List<Gap> sure = ofSilent(run, suspects);
    add(
        run,
        suspects,
        text,
        unlessRoomIsComing(sure.isEmpty() ? makeRoom(run, holdup) : goOnWithout(run, sure)));
  }

  /**
   * An event gets room without an offer of what is left out, and then waits for that too. So a
   * leave-out lets such a readout's fragments in one by one.
   */
  private void heldBack(Summary.Run run, Summary.Holdup holdup, List<String> readouts) {
    String text =
        String.format(
            "%s, which %s %s to hold back until another of its fragments is saved",
            lacks(run, holdup), named("readout", readouts), verb(readouts.size(), "seems", "seem"));
    String advice =
        facts.controller().isEmpty()
            ? makeRoom(run, holdup)
            : "Have readouts send all their fragments of an event at once. For now, this lets them in one by one, and gives up only those that don't follow within 2 s: "
                + command(run, holdup.unoffered());
    add(run, holdup.unoffered(), text, unlessRoomIsComing(advice));
  }

  /**
   * The readouts that are refused a fragment of the event, have sent nothing later, and serve a
   * subdetector that it lacks. In its first event, one may serve any that no other is known to.
   */
  private static List<Readout> holdingBack(Summary.Run run, Summary.Holdup holdup) {
    List<Integer> lacking = subdetectors(holdup.unoffered());
    if (!readouts(run, lacking, State.SILENT).isEmpty()) {
      return List.of();
    }
    Set<Integer> served =
        run.readouts().stream().flatMap(each -> each.subdetectors().stream()).collect(toSet());
    return run.readouts().stream()
        .filter(each -> each.state() == State.REFUSED && each.lastEvent().equals(holdup.event()))
        .filter(
            each ->
                !Collections.disjoint(each.subdetectors(), lacking)
                    || (each.saved() < each.subdetectors().size() && !served.containsAll(lacking)))
        .toList();
  }

  /** However few the built events are, it is they that have had the reserve. */
  private String unlessRoomIsComing(String advice) {
    long built = facts.ledger().held() - facts.ledger().filling();
    return built == 0
        ? advice
        : "Give nothing up yet. Get the "
            + count(built, "built event")
            + " filtered or archived, which makes room.";
  }

  private String goOnWithout(Summary.Run run, List<Gap> gaps) {
    return "Have the readout send what is missing, or go on without that"
        + (facts.controller().isEmpty() ? ": " : " (drop --through if it stays away): ")
        + command(run, gaps);
  }

  /** Adds a holdup, with the readouts that are to blame for the gaps. */
  private void add(Summary.Run run, List<Gap> gaps, String text, String advice) {
    List<Integer> subdetectors = subdetectors(gaps);
    String culprit = refusedElsewhere(run, subdetectors);
    String first = culprit.isEmpty() ? "" : "See to that other run first. ";
    culprit = culprit.isEmpty() ? culprit(run, subdetectors) : culprit;
    found.add(
        acute(
                "holdup " + run.run(),
                run.ledger().filling(),
                text + (culprit.isEmpty() ? "" : " (" + culprit + ")"),
                first + advice)
            .about(blamed(run, subdetectors)));
  }

  private static String lacks(Summary.Run run, Summary.Holdup holdup) {
    return String.format(
        "event %s of run %s lacks %s",
        holdup.event(), run.run(), run.named(subdetectors(holdup.unoffered())));
  }

  private static List<Integer> subdetectors(List<Gap> gaps) {
    return gaps.stream().map(Gap::subdetector).toList();
  }

  private static String highestHalfBuilt(Summary.Holdup holdup) {
    return holdup.suspects().stream()
        .map(Gap::lastEvent)
        .max(Comparator.comparing(BigInteger::new))
        .orElse(holdup.event());
  }

  /**
   * A gap ends at the subdetector's lowest offer, but a silent readout's goes on past its
   * siblings'.
   */
  private static Gap widenedIfSilent(Summary.Run run, Summary.Holdup holdup, Gap gap) {
    BigInteger last = new BigInteger(highestHalfBuilt(holdup)).max(new BigInteger(gap.lastEvent()));
    return ofSilent(run, List.of(gap)).isEmpty()
        ? gap
        : new Gap(gap.subdetector(), gap.firstEvent(), last.toString());
  }

  /** The highest half-built event is the one whose room is needed last. */
  private static String makeRoom(Summary.Run run, Summary.Holdup holdup) {
    String highest = highestHalfBuilt(holdup);
    return String.format(
        "The event needs more than the reserve has left. Add nodes, or let half-built events go on incomplete until it fits: evbuf mark-incomplete %s %s %s",
        run.run(), highest, highest);
  }

  private static List<Gap> ofSilent(Summary.Run run, List<Gap> gaps) {
    return gaps.stream()
        .filter(gap -> !readouts(run, List.of(gap.subdetector()), State.SILENT).isEmpty())
        .toList();
  }

  /** It ends its advice, without a full stop, so that it can be copied. */
  private String command(Summary.Run run, List<Gap> gaps) {
    Map<List<String>, String> bySpan =
        gaps.stream()
            .collect(
                groupingBy(
                    gap -> List.of(gap.firstEvent(), gap.lastEvent()),
                    LinkedHashMap::new,
                    mapping(gap -> Integer.toString(gap.subdetector()), joining(","))));
    return bySpan.keySet().stream()
        .limit(MOST_COMMANDS)
        .map(
            span ->
                facts.controller().isEmpty()
                    ? "evbuf mark-incomplete %s %s %s"
                        .formatted(run.run(), span.get(0), span.get(1))
                    : "evbuf run leave-out %s %s --from %s --through %s"
                        .formatted(run.run(), bySpan.get(span), span.get(0), span.get(1)))
        .collect(joining(" && "));
  }

  /** A readout that another run holds up may never have been seen in this one. */
  private String refusedElsewhere(Summary.Run run, List<Integer> subdetectors) {
    List<String> silent = names(readouts(run, subdetectors, State.SILENT));
    List<String> known = names(run.readouts());
    for (Summary.Run other : facts.runs()) {
      List<String> absent =
          names(readouts(other, subdetectors, State.REFUSED)).stream()
              .filter(name -> silent.isEmpty() ? !known.contains(name) : silent.contains(name))
              .toList();
      if (!absent.isEmpty()) {
        return named("readout", absent)
            + verb(absent.size(), " is", " are")
            + " refused in run "
            + other.run();
      }
    }
    return "";
  }

  /** Which readouts of these subdetectors are silent, or nothing if none is. */
  static String culprit(Summary.Run run, List<Integer> subdetectors) {
    List<Readout> silent =
        readouts(run, subdetectors, State.SILENT).stream()
            .sorted(Comparator.comparingLong(Readout::silentMs).reversed())
            .toList();
    return silent.isEmpty()
        ? ""
        : named("readout", names(silent))
            + verb(silent.size(), " fell silent", " fell silent, the first")
            + " after event "
            + silent.get(0).lastEvent();
  }

  /** The readouts to blame for puts that take too long, which are none if a node is slow. */
  static List<String> lateByThemselves(Summary.Facts facts) {
    return facts.waits().slowestPutMs() >= NodeReport.Gauges.SLOW_PUT_MS
        ? List.of()
        : facts.runs().stream().flatMap(run -> names(lateOf(run)).stream()).distinct().toList();
  }

  private static List<Readout> lateOf(Summary.Run run) {
    return run.readouts().stream()
        .filter(each -> each.state() == State.LATE && each.fragmentsPerSecond() > 0)
        .sorted(Comparator.comparingInt(Readout::lagMs).reversed())
        .toList();
  }

  void late(Summary.Run run) {
    List<Readout> late = lateOf(run);
    if (!late.isEmpty()) {
      String text =
          String.format(
              "%s of run %s %s %s late",
              named("readout", names(late)),
              run.run(),
              verb(late.size(), "is", "are up to"),
              duration(late.get(0).lagMs()));
      String advice =
          "Check the late readout and its network. To list them all: evbuf readouts " + run.run();
      found.add(
          standing("late readout " + run.run(), late.size(), text, advice).about(names(late)));
    }
  }

  private static List<Readout> readouts(Summary.Run run, List<Integer> subdetectors, State state) {
    return run.readouts().stream()
        .filter(
            each ->
                each.state() == state && !Collections.disjoint(each.subdetectors(), subdetectors))
        .toList();
  }

  private static List<String> names(List<Readout> readouts) {
    return readouts.stream().map(Readout::name).toList();
  }
}
