package org.evbuf.monitor;

import com.fasterxml.jackson.annotation.JsonValue;

/**
 * Something that is wrong. In JSON it is just its text.
 *
 * @param key stays the same while the condition lasts, though the figures in the text change
 * @param weight how bad it is, beside other findings with this key
 */
public record Finding(String key, @JsonValue String text, long weight) {
  /** The key of a full or an overloaded buffer. */
  static final String REFUSING = "refusing";

  /** The key of a cluster that can't be asked, so that nothing else is known of it. */
  static final String UNREACHABLE = "unreachable";
}
