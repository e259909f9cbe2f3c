package org.evbuf.monitor;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Something that a shifter should know. In JSON it is just its text.
 *
 * @param key stays the same while the condition lasts, though the figures in the text change
 * @param advice what an operator should do about it. It may end in a colon and a whole command,
 *     which has no full stop so that it can be copied
 * @param weight how bad it is, beside other findings with this key
 * @param subjects the nodes, subdetectors or such that it blames
 * @param runs those that it is about, if any
 * @param stage the one that events wait for, or empty
 */
public record Finding(
    String key,
    @JsonValue String text,
    String advice,
    long weight,
    Severity severity,
    Set<String> subjects,
    List<Long> runs,
    String stage) {
  public enum Severity {
    /** It costs physics, or will if it goes on. */
    URGENT,
    /** It can stand for days. */
    WARNING,
    /** Nothing is wrong. */
    NOTE
  }

  /** The key of a full or an overloaded buffer. */
  static final String REFUSING = "refusing";

  /** The key of a cluster that can't be asked, so that nothing else is known of it. */
  static final String UNREACHABLE = "unreachable";

  /** The key of nodes that don't report. */
  static final String DOWN = "down";

  /** How the keys of puts that ended unsaved begin. */
  static final String FAILED = "failed";

  /** The key of those that end unserved, though their groups have owners. */
  static final String UNSERVED = FAILED + " unserved";

  /** The key of those that clients report once the outage that they failed in is over. */
  static final String FAILED_IN_OUTAGE = FAILED + " in an outage";

  static Finding of(Severity severity, String key, long weight, String text, String advice) {
    return new Finding(key, text, advice, weight, severity, Set.of(), List.of(), "");
  }

  static Finding acute(String key, long weight, String text, String advice) {
    return of(Severity.URGENT, key, weight, text, advice);
  }

  static Finding standing(String key, long weight, String text, String advice) {
    return of(Severity.WARNING, key, weight, text, advice);
  }

  boolean acute() {
    return severity == Severity.URGENT;
  }

  Finding adding(String words) {
    return new Finding(key, text + words, advice, weight, severity, subjects, runs, stage);
  }

  Finding about(Collection<?> blamed) {
    Set<String> names = blamed.stream().map(Object::toString).collect(Collectors.toSet());
    return new Finding(key, text, advice, weight, severity, names, runs, stage);
  }

  Finding at(List<Long> ofRuns, String inStage) {
    return new Finding(key, text, advice, weight, severity, subjects, ofRuns, inStage);
  }

  Summary.Ranked ranked() {
    int colon = advice.lastIndexOf(": evbuf ");
    return new Summary.Ranked(
        severity,
        text,
        colon < 0 ? advice : advice.substring(0, colon + 1),
        colon < 0 ? "" : advice.substring(colon + 1).strip(),
        runs,
        stage);
  }
}
