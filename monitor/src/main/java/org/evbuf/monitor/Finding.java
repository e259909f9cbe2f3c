package org.evbuf.monitor;

import com.fasterxml.jackson.annotation.JsonValue;

/**
 * Something that is wrong. In JSON it is just its text.
 *
 * @param key stays the same while the condition lasts, though the figures in the text change
 * @param advice what an operator should do about it
 * @param weight how bad it is, beside other findings with this key
 * @param acute it costs physics, or will if it goes on. The others can stand for days.
 */
public record Finding(
    String key, @JsonValue String text, String advice, long weight, boolean acute) {
  /** The key of a full or an overloaded buffer. */
  static final String REFUSING = "refusing";

  /** The key of a cluster that can't be asked, so that nothing else is known of it. */
  static final String UNREACHABLE = "unreachable";

  /** The key of the nodes that are down. */
  static final String DOWN = "down";

  /** The key of puts that end unserved, though their groups have owners. */
  static final String UNSERVED = "unserved";

  static Finding acute(String key, long weight, String text, String advice) {
    return new Finding(key, text, advice, weight, true);
  }

  static Finding standing(String key, long weight, String text, String advice) {
    return new Finding(key, text, advice, weight, false);
  }
}
