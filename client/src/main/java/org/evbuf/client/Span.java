package org.evbuf.client;

import org.evbuf.protocol.Limits;

/** The keys of one run from a first (event, subdetector) to a last, both included. */
public record Span(long firstEvent, int firstSubdetector, long lastEvent, int lastSubdetector) {
  /** Every key of these events. */
  public static Span ofEvents(long firstEvent, long lastEvent) {
    return new Span(firstEvent, 0, lastEvent, Limits.MAX_SUBDETECTORS - 1);
  }
}
