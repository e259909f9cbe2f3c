package org.evbuf.server.config;

import java.util.List;

/**
 * Says that the events of these replicas are safe in archive files. It frees a replica only once
 * that is set aside, and only if it holds just what it held then. So a stale receipt does no harm.
 */
public record DumpReceipt(List<Replica> replicas) {
  public static final DumpReceipt NONE = new DumpReceipt(List.of());

  /** {@code fingerprint} is a hash of all the fragments that it has a copy of. */
  public record Replica(int group, long fingerprint) {}
}
