package org.evbuf.monitor;

/**
 * A filter whose claims keep ending unfinished.
 *
 * @param name its name, or else its number
 * @param claims how many such claims were seen lately, which is only a sample
 */
record Hoarder(long run, String name, long claims) {}
