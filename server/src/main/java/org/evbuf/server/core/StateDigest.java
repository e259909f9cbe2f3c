package org.evbuf.server.core;

/**
 * A hash of all that a replica's entries up to {@code index} decide. Every replica gets the same.
 */
public record StateDigest(int group, long index, long digest) {}
