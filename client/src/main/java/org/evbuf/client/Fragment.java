package org.evbuf.client;

/** One subdetector's data for one event, checked against the hash that its readout gave it. */
public record Fragment(long event, int subdetector, byte[] value) {}
