package org.evbuf.protocol;

import java.util.List;

/**
 * The filter stages that a run's events go through, and when each may be claimed.
 *
 * @param names in their order. A run that names none has one filter stage
 * @param held a bit for each stage that gives out no claims
 * @param claimAfterMs how long an event that has been built waits before it can be claimed
 */
public record Stages(List<String> names, int held, int claimAfterMs) {
  public static final Stages DEFAULT = new Stages(List.of(), 0, 0);

  public Stages {
    names = List.copyOf(names);
  }
}
