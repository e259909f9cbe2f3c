package org.evbuf.audit.check;

/**
 * A broken promise.
 *
 * @param rule what is wrong, in the same words each time
 * @param evidence the entries that show it
 */
public record Violation(Promise promise, String rule, String evidence) {
  @Override
  public String toString() {
    return promise + ": " + rule + ": " + evidence;
  }
}
