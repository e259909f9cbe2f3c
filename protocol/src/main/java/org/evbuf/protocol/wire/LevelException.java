package org.evbuf.protocol.wire;

/** A value was to be written at a level that has no form for it. See {@link Since}. */
public final class LevelException extends RuntimeException {
  private static final long serialVersionUID = 1;

  LevelException(String what, int since, int level) {
    super("%s needs level %d, and can't be written at level %d".formatted(what, since, level));
  }
}
