package org.evbuf.simulator.world;

import com.google.errorprone.annotations.FormatMethod;

/** Something that must never happen did. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The buffer's five main promises, and the rules that they rest on. */
  public enum Rule {
    SAVED_ONCE_ACKNOWLEDGED,
    READS_SEE_ALL_SAVED,
    ONE_FENCED_CLAIM,
    EVERY_EVENT_FINISHES,
    REFUSED_NOT_DROPPED,
    /** One owner a term, replicas that agree, the disk's contract, full copies and space again. */
    INTERNAL
  }

  private final Rule rule;

  @FormatMethod
  public Violation(Rule rule, String format, Object... arguments) {
    super(rule + ": " + format.formatted(arguments));
    this.rule = rule;
  }

  public Rule rule() {
    return rule;
  }
}
