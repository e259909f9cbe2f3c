package org.evbuf.checker;

/** How two claims of one event can contradict each other. */
public enum Breach {
  TOKEN_DID_NOT_RISE("the tokens didn't rise"),
  STALE_TOKEN_ACCEPTED("a call was accepted with a stale token"),
  FINISHED_TWICE("two filters deleted or kept it"),
  CLAIMED_AFTER_DELETE("it was claimed again after its deletion"),
  FILTERED_AFTER_KEEP("a filter got it after it was kept");

  private final String description;

  Breach(String description) {
    this.description = description;
  }

  public String description() {
    return description;
  }
}
