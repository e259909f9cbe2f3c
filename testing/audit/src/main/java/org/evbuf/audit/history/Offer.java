package org.evbuf.audit.history;

import java.util.List;
import org.evbuf.protocol.Incomplete;

/** What a claim's reply says of one event. */
public record Offer(
    Event event,
    long token,
    int attempt,
    Incomplete incomplete,
    List<Integer> missing,
    boolean quarantined,
    String stream,
    List<Value> values) {}
