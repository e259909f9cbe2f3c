package org.evbuf.monitor;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Something that is wrong. In JSON it is just its text.
 *
 * @param key stays the same while the condition lasts, though the figures in the text change
 * @param advice what an operator should do about it
 * @param weight how bad it is, beside other findings with this key
 * @param acute it costs physics, or will if it goes on. The others can stand for days.
 * @param subjects the nodes, subdetectors or such that it blames
 */
public record Finding(
    String key,
    @JsonValue String text,
    String advice,
    long weight,
    boolean acute,
    Set<String> subjects) {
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

  static Finding acute(String key, long weight, String text, String advice) {
    return new Finding(key, text, advice, weight, true, Set.of());
  }

  static Finding standing(String key, long weight, String text, String advice) {
    return new Finding(key, text, advice, weight, false, Set.of());
  }

  Finding adding(String words) {
    return new Finding(key, text + words, advice, weight, acute, subjects);
  }

  Finding about(Collection<?> blamed) {
    Set<String> names = blamed.stream().map(Object::toString).collect(Collectors.toSet());
    return new Finding(key, text, advice, weight, acute, names);
  }
}
