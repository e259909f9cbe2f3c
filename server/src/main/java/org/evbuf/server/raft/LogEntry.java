package org.evbuf.server.raft;

import org.evbuf.protocol.Membership;
import org.jspecify.annotations.Nullable;

/** What Raft needs to know of an entry. Its contents are the host's business. */
public interface LogEntry {
  long term();

  /** See {@link Digests}. */
  long digest();

  @Nullable RollCall rollCall();

  /** The membership that the entry sets, if it sets one. */
  @Nullable Membership membership();

  int bytes();

  /** Its size without payloads, which is all of it if it has none. */
  int bareBytes();

  /** The entry is durable once the disk's sequence has reached this. */
  long sequence();
}
