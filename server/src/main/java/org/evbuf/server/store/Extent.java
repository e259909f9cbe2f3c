package org.evbuf.server.store;

/** Checkpoint bytes on disk. */
public record Extent(long position, int length, int crc) {}
