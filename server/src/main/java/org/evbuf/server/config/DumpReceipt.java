package org.evbuf.server.config;

import java.util.List;

/**
 * Says that the events of these replicas, whose logs have ended, are safe in archive files. The
 * files may not last, so it holds only for the node's next start.
 */
public record DumpReceipt(List<Replica> replicas) {
  public static final DumpReceipt NONE = new DumpReceipt(List.of());

  /** {@code fingerprint} is a hash of all the fragments that it has a copy of. */
  public record Replica(int group, long fingerprint) {}
}
