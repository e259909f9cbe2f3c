package org.evbuf.server.rulings;

/** One ruling on each range of a span. */
public record RuledSpan(Rounds rounds, Ruling ruling) {}
